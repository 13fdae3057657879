"""Transactions over several tables, as blocks, query strings and pipelines; and temporary tables."""

import time

from .. import queries

ACCOUNTS = 12
OWED = "SELECT source AS id, sum(amount) AS total FROM transfers GROUP BY source"
#: The accounts whose balances are not what the log of transfers says, by its view and by itself.
UNBALANCED = """SELECT id FROM checking LEFT JOIN owed USING (id) WHERE balance <> -coalesce(total, 0) UNION ALL
    SELECT id FROM savings WHERE balance <> (SELECT coalesce(sum(amount), 0) FROM transfers WHERE target = id)"""
DEFINITIONS = [
    *(f"CREATE TABLE {name} (id int PRIMARY KEY, balance bigint)" for name in ("checking", "savings")),
    *(f"INSERT INTO {name} SELECT id, 0 FROM generate_series(1, {ACCOUNTS}) id" for name in ("checking", "savings")),
    "CREATE TABLE transfers (client text, number bigint, source int, target int, amount bigint)",
    f"CREATE MATERIALIZED VIEW owed AS {OWED}",
]


def outcomes(call, before, after):
    """The answers that a look may get, once the call is settled."""
    return [after] if call.ok else [before, after] if call.may_have_happened else [before]


def banker(client, number):
    """Moves an amount and logs that. Its transaction reads its own writes, and may then destroy all and fail."""
    random, made = client.random, vars(client).setdefault("transfers", 0)
    source, target, amount = random.randint(1, ACCOUNTS), random.randint(1, ACCOUNTS), random.randint(1, 999)
    mine = f"SELECT count(*) FROM transfers WHERE client = '{client.name}'"
    addition = "ON CONFLICT (id) DO UPDATE SET balance = savings.balance + excluded.balance"
    statements = [
        f"UPDATE checking SET balance = balance - {amount} WHERE id = {source}{random.choice(['', ' RETURNING *'])}",
        f"INSERT INTO savings VALUES ({target}, {amount}) {addition}",
        f"INSERT INTO transfers VALUES ('{client.name}', {number}, {source}, {target}, {amount})",
    ]
    random.shuffle(statements)
    how = random.choice(["string", "string", "failing string", "pipeline", "block", "savepoint", "rollback"])
    promise, is_undone = 87 if "string" in how else 34, how in ("failing string", "rollback")
    with client.call("transfer", how=how, promise=promise, expecting=["40001", *["22012"] * is_undone]) as call:
        if "string" in how:
            harm = random.choice(["TRUNCATE savings", "DELETE FROM checking", "DROP TABLE savings"])
            failure = [harm, f"SELECT 1 / (count(*) - count(*)) FROM transfers WHERE number = {number}"] * is_undone
            cursor = client.connection.execute("; ".join([*statements, *failure, mine]))
            call.own = cursor.set_result(-1).fetchone()[0]
        elif how == "pipeline":
            with client.connection.pipeline():
                for statement in statements:
                    client.connection.execute(statement)
        else:
            undone = ["SAVEPOINT s", "UPDATE savings SET balance = 1", "ROLLBACK TO s"] * (how == "savepoint")
            [[call.own]] = client.sql("BEGIN", statements[0], *undone, *statements[1:], mine)
            client.sql("ROLLBACK" if is_undone else "COMMIT")
    client.settle(call)
    if call.own is not None:
        client.recorder.note("look", promise=promise, rows=call.own, allowed=[made + 1], about="its own writes")
    allowed = outcomes(call, [[made]], [[made + (not is_undone)]])
    [[client.transfers]] = client.insist("look", mine, promise=promise, allowed=allowed, about=[how, call.error]).rows
    client.recorder.note("transferred", number=number, committed=client.transfers > made)
    time.sleep(0.2)


def bank_auditor(client, _):
    client.insist("look", UNBALANCED, promise=34, allowed=[[]])
    failed = f"SELECT name, error FROM seamline.views WHERE state = 'failed' AND name IN {('owed', *queries.STANDING)}"
    client.insist("look", failed, promise=84, allowed=[[]])
    time.sleep(0.4)


def scribbler(client, number):
    """Copies a table to a temporary one, which is its session's alone and must last as long as that does."""
    client.connect()
    session, name = client.connection, f"scratch_{number}"
    steps = [
        ("ddl", f"CREATE TEMPORARY TABLE {name} AS SELECT * FROM events"),
        ("copied", queries.progress(0, name)),
        ("write", f"UPDATE {name} t SET note = 'seen' FROM groups r WHERE r.g = t.g"),
        *[("copied", queries.progress(0, name))] * 3,
    ]
    for op, statement in steps:
        if client.connection is session:
            client.attempt(op, statement)
            time.sleep(0.7)
    other = client.another()
    other.insist("refusal", f"SELECT * FROM {name}", promise=73, expecting=["42P01"])
    other.disconnect()
    client.disconnect()
