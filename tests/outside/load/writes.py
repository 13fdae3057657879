"""SQL writes. Each write to `ledger` adds three rows under a tag of its own, and each increment changes all counters."""

import time

PARTS = 3


def inserter(client, number):
    tag, how = f"{client.name}-{number}", client.random.choice(["insert", "returning", "copy", "commit", "rollback"])
    values = [f"('{tag}', {part})" for part in range(PARTS)]
    insert = "INSERT INTO ledger (tag, part) VALUES "
    with client.call("insert", tag=tag, how=how) as call:
        if how == "copy":
            with client.connection.cursor().copy("COPY ledger (tag, part) FROM STDIN") as copy:
                copy.write("".join(f"{tag}\t{part}\n" for part in range(PARTS)))
        elif how in ("commit", "rollback"):
            client.sql("BEGIN", *(insert + row for row in values))
            time.sleep(0.1)
            call.commit_at = time.monotonic()
            client.sql(how)
        else:
            call.rows = client.sql(insert + ", ".join(values) + (" RETURNING id" if how == "returning" else ""))
    if call.error == "40003":
        client.settle(call)
        client.insist("settled", f"SELECT count(*) FROM ledger WHERE tag = '{tag}'", tag=tag)
    time.sleep(0.1)


def incrementer(client, _):
    update = "UPDATE counters SET n = n + 1"
    upsert = "INSERT INTO counters SELECT k, 0 FROM generate_series(1, 8) k ON CONFLICT (id) DO UPDATE SET n = counters.n + 1"
    statements = client.random.choice([[update], [f"{update} RETURNING n"], [upsert], ["BEGIN", update, "COMMIT"]])
    client.attempt("increment", *statements, expecting=["40001"])
    time.sleep(0.2)


def consumer(client, number):
    """Adds a job to a queue, and races the other consumers for all that are there."""
    client.attempt("enqueue", f"INSERT INTO jobs VALUES ('{client.name}-{number}')", job=f"{client.name}-{number}")
    client.attempt("dequeue", "DELETE FROM jobs RETURNING job", expecting=["40001"])
    time.sleep(0.3)


def auditor(client, _=None):
    with client.call("audit") as call:
        client.begin_reading(call)
        call.ledger = client.sql("SELECT * FROM tags")
        call.counters = client.sql("SELECT n FROM counters")
        client.end_reading(call)
    time.sleep(1)
    return call
