"""Lookups with kept plans, and a driver's batches. Random ones of each must do what they do in PostgreSQL."""

import datetime
import itertools
import random

import pytest
from psycopg import pq

from harness import Cluster, Oracle, in_background, outcome, refused
from harness.oracle import assert_same

NUMBERS = itertools.count()
SCHEMA = [
    "CREATE TABLE customers (id int PRIMARY KEY, name text, region smallint, vip boolean)",
    "CREATE TABLE orders (id bigint PRIMARY KEY, customer bigint, placed date, amount numeric(8, 2), note text)",
    "CREATE TABLE lines (order_id bigint, line int, item text, weight float8, PRIMARY KEY (order_id, line))",
    "CREATE TABLE visits (customer int, seen date)",
    "CREATE INDEX by_customer ON orders (customer, placed)",
    "CREATE INDEX by_date ON orders (placed)",
    "CREATE INDEX ON visits (customer, seen)",
]
VIEWS = {"totals": "SELECT customer, count(*) AS n, sum(amount) AS spent FROM orders GROUP BY 1"}
#: `c` is a customer, `o` an order, `d` a date and `n` a small number. An order is total, but for rows that look alike.
LOOKUPS = [
    "SELECT * FROM orders WHERE id = %(o)s",
    "SELECT * FROM orders WHERE id = %(o)s AND id = %(n)s",
    "SELECT note || '!', amount * %(n)s FROM orders WHERE id IN (%(o)s, %(n)s, 5) AND amount > %(n)s",
    "SELECT id FROM orders WHERE id = ANY(%(list)s)",
    "SELECT name, 100 / region FROM customers WHERE id = %(c)s",
    "SELECT name FROM customers WHERE id = %(c)s::bigint * %(n)s * 1000000000",
    "SELECT * FROM totals WHERE customer = %(c)s",
    "SELECT * FROM totals WHERE n = %(n)s",
    "SELECT * FROM lines WHERE order_id = %(o)s ORDER BY line DESC LIMIT 2",
    "SELECT * FROM lines WHERE order_id = %(o)s AND line = %(n)s",
    "SELECT * FROM orders WHERE customer = %(c)s ORDER BY placed DESC, id DESC LIMIT 20",
    "SELECT * FROM orders WHERE customer = %(c)s ORDER BY placed, id LIMIT 5 OFFSET 3",
    "SELECT placed FROM orders WHERE customer = %(c)s ORDER BY placed DESC NULLS LAST LIMIT %(n)s",
    "SELECT placed FROM orders WHERE customer = %(c)s AND placed < %(d)s AND amount > 50 ORDER BY placed DESC LIMIT 7",
    "SELECT placed FROM orders WHERE customer = %(c)s AND placed >= %(d)s ORDER BY placed DESC LIMIT 7",
    "SELECT placed FROM orders WHERE customer = %(c)s AND note = 'note 3' ORDER BY placed LIMIT 2",
    "SELECT placed FROM orders WHERE customer IN (%(c)s, %(n)s) ORDER BY placed DESC LIMIT 9",
    "SELECT id FROM orders WHERE customer = %(c)s AND placed = %(d)s",
    "SELECT id FROM orders WHERE customer = %(c)s AND placed > now() - interval '1000 years' "
    "ORDER BY amount, id LIMIT 3",
    "SELECT count(*), max(id) FROM orders WHERE customer = %(c)s AND placed BETWEEN %(d)s AND %(d)s + 20",
    "SELECT id, placed FROM orders WHERE placed <= %(d)s ORDER BY placed DESC, id DESC LIMIT 20",
    "SELECT * FROM orders WHERE id > %(o)s ORDER BY id LIMIT 10",
    "SELECT seen FROM visits WHERE customer = %(c)s ORDER BY seen DESC LIMIT 6",
    "SELECT o.id, c.name, t.n FROM totals t, customers c, orders o WHERE c.id = o.customer AND t.customer = c.id "
    "AND o.id = %(o)s",
    "SELECT o.id, c.name FROM orders o LEFT JOIN customers c ON c.id = o.customer AND (c.vip OR o.amount > 50) "
    "WHERE o.id = %(o)s",
    "SELECT o.id, item, weight FROM orders o LEFT JOIN lines ON order_id = o.id WHERE o.id IN (%(o)s, %(n)s) "
    "ORDER BY 1, 3, 2",
    "SELECT c.name, o.id FROM customers c JOIN orders o ON o.customer = c.id AND o.amount > c.region "
    "WHERE c.id = %(c)s",
    "SELECT o.id, item FROM orders o LEFT JOIN lines ON order_id = o.id AND line = 1 WHERE customer = %(c)s "
    "ORDER BY placed, id LIMIT 4",
    "SELECT o.id, item FROM orders o JOIN lines ON order_id = o.id AND line = 2 WHERE customer = %(c)s "
    "ORDER BY placed, id LIMIT 4",
    "SELECT name FROM customers c WHERE id = %(c)s AND NOT EXISTS (SELECT FROM orders WHERE customer = c.id)",
    "SELECT a.id, b.id FROM orders a JOIN orders b USING (customer, placed) WHERE a.id = %(o)s",
    "SELECT a.name, b.name FROM customers a, customers b WHERE a.id = %(c)s AND b.id = %(n)s",
]
STOCK = "CREATE TABLE {} (shelf int, id bigint, name text NOT NULL DEFAULT 'new', n int, PRIMARY KEY (shelf, id))"
#: Each takes a `key`, which is often the same, a number `n`, which is now and then too large or NULL, and a `name`.
WRITES = [
    "INSERT INTO stock VALUES (1, %(key)s, %(name)s, %(n)s) ON CONFLICT DO NOTHING",
    "INSERT INTO stock (shelf, id, n) VALUES (1, %(key)s, %(n)s) ON CONFLICT (shelf, id) "
    "DO UPDATE SET n = stock.n / 2 + excluded.n",
    "INSERT INTO stock VALUES (1, %(key)s) ON CONFLICT (shelf, id) "
    "DO UPDATE SET name = %(name)s, n = greatest(stock.n, %(n)s) WHERE stock.n < %(n)s",
    "UPDATE stock SET n = coalesce(n, 0) / 3 + %(n)s, name = left(%(name)s || name, 9) WHERE id = %(key)s "
    "AND shelf = 1",
    "UPDATE stock SET n = n - %(n)s WHERE shelf = 1 AND id = %(key)s AND n >= %(n)s",
    "UPDATE stock SET id = id + 1 WHERE shelf = 1 AND id = %(key)s AND n = %(n)s",
    "UPDATE stock SET n = greatest(n - 9, %(n)s) WHERE id = %(key)s",
    "DELETE FROM stock WHERE (shelf, id) = (1, %(key)s) AND n %% 2 = %(n)s %% 2",
]


@pytest.fixture(scope="module")
def oracle(postgres):
    with Cluster() as cluster, Oracle(cluster, postgres) as oracle:
        yield oracle


def test_random_lookups_give_postgresql_s_rows_as_tables_change(oracle):
    draw = random.Random(1)
    oracle.run(*SCHEMA)
    oracle.create_views(VIEWS)
    oracle.cluster.await_ready(*VIEWS)
    connections = [oracle.cluster.clients.enter_context(oracle.cluster.connect(worker)) for worker in range(2)]
    for turn in range(3):
        # One customer has more orders than a lookup takes.
        oracle.run(f"""
            INSERT INTO customers SELECT i, 'customer ' || i, i % 7, nullif(i % 3, 2) = 0
                FROM generate_series({turn}, 40, 4) i;
            INSERT INTO orders SELECT i, CASE WHEN i > 3000 THEN 1 ELSE nullif(i * i % 47, 2) END, date '2025-01-01'
                + nullif(i * 7 % 90, 3),
                i % 1000 / 10.0, nullif('note ' || i % 5, 'note 0') FROM generate_series({turn}, 15000, 3) i;
            INSERT INTO lines SELECT i / 3, i % 3, 'item ' || i, i % 4 - 1.5 FROM generate_series({turn}, 9000, 4) i;
            INSERT INTO visits SELECT i % 40, date '2025-01-01' + i % 7 FROM generate_series(1, 500) i""")
        oracle.run(f"""
            DELETE FROM orders WHERE id <= 3000 AND (placed > date '2025-03-31' - {10 * turn} OR id % 11 = {turn});
            UPDATE visits SET seen = seen - 3 WHERE customer % 3 = {turn}""")
        for query in LOOKUPS * 6:
            values = {
                "c": draw.choice([1, *range(48)]),
                "o": draw.randrange(3100),
                "n": draw.randrange(4),
                "list": [3, draw.randrange(99)],
            }
            values["d"] = datetime.date(2025, 1, 1) + datetime.timedelta(draw.randrange(95))
            values |= {draw.choice("co"): None} if draw.random() < 0.05 else {}
            ours = outcome(draw.choice(connections), query, values, prepare=True)
            assert_same(
                ours, outcome(oracle.postgres, query, values), f"{query} with {values}", ordered="ORDER BY" in query
            )
    [[access]] = oracle.cluster.sql("EXPLAIN SELECT * FROM orders WHERE customer = 1 AND placed > '2025-02-01'")
    assert access == "scan a range of 1 key's rows in index by_customer"
    oracle.same("""SELECT substring(indexdef FROM 'USING.*') FROM pg_indexes
        WHERE indexname = 'by_customer' AND schemaname = current_schema()""")


def test_an_index_is_hashed_by_all_its_columns_if_the_first_has_few_values(oracle):
    oracle.run(
        "CREATE TABLE events (id int PRIMARY KEY, kind int, device text, seen date)",
        "INSERT INTO events SELECT i, i % 3, 'device ' || i % 999, date '2025-01-01' + i % 500 "
        "FROM generate_series(1, 20000) i",
        "CREATE INDEX by_kind ON events (kind, seen)",
        "CREATE INDEX by_device ON events (device, seen)",
    )
    assert (
        oracle.cluster.value("EXPLAIN SELECT * FROM events WHERE kind = 1") == "scan a range of keys in index by_kind"
    )
    assert (
        oracle.cluster.value("EXPLAIN SELECT * FROM events WHERE device = 'device 1'")
        == "look up 1 key in index by_device"
    )


def test_a_kept_plan_sees_every_write_definition_and_setting(oracle):
    cluster = oracle.cluster
    cluster.sql(
        "CREATE SCHEMA other; CREATE TABLE kept (k int PRIMARY KEY, v int); "
        "CREATE TABLE other.kept (k int PRIMARY KEY, v int)"
    )
    with cluster.connect(1) as reader:

        def read():
            [answer] = {tuple(reader.execute("SELECT v FROM kept WHERE k = %s", [1], prepare=True)) for _ in range(3)}
            return answer

        def time():
            return reader.execute("SELECT now() FROM kept WHERE k = %s", [1], prepare=True).fetchone()

        for value in range(5):
            before = time()
            cluster.sql(f"INSERT INTO kept VALUES (1, {value})")
            assert read() == ((value,),) and time() != before
        reader.execute("SET search_path = other")
        assert read() == ()
        cluster.sql(
            "DROP TABLE other.kept; CREATE TABLE other.kept (v int, k int PRIMARY KEY); "
            "INSERT INTO other.kept VALUES (9, 1)"
        )
        assert read() == ((9,),)
        cluster.sql("ALTER TABLE other.kept RENAME v TO w")
        with refused("42703"):
            read()


def send(connection, statement, rows):
    """The tag of each execution, or the code of its error.
    All are sent at once, each prepared for the least types of its integers, as psycopg does."""
    wire, text = connection.pgconn, (statement % {"key": "$1", "n": "$2", "name": "$3"}).encode()
    types = [
        (*(21 if (number or 0) < 2**15 else 23 if number < 2**31 else 20 for number in row[:2]), 25)[: len(row)]
        for row in rows
    ]
    names = {own: f"statement_{next(NUMBERS)}".encode() for own in sorted(set(types))}
    wire.enter_pipeline_mode()
    for own, name in names.items():
        wire.send_prepare(name, text, own)
    for own, row in zip(types, rows, strict=True):
        wire.send_query_prepared(names[own], [None if value is None else str(value).encode() for value in row])
    wire.pipeline_sync()
    answers = []
    while not (result := wire.get_result()) or result.status != pq.ExecStatus.PIPELINE_SYNC:
        answers += [result.error_field(pq.DiagnosticField.SQLSTATE) or result.command_status] if result else []
    wire.exit_pipeline_mode()
    return answers


def test_random_batches_count_and_fail_as_in_postgresql(oracle):
    draw, seen = random.Random(2), set()
    oracle.run(STOCK.format("stock"))
    with oracle.cluster.connect() as ours:
        for _ in range(30):
            is_block = draw.random() < 0.7
            script, once = [], [()]
            for statement in draw.choices(WRITES, k=draw.randint(1, 4)):
                numbers = [*range(50), None, 40_000] * 8 + [2**40]
                keys = draw.choices([0, 1, 2, *range(32_750, 32_790)], k=draw.choice([2, 5, 80]))
                script.append((statement, [(key, draw.choice(numbers), draw.choice("abc")) for key in keys]))
            for statement, rows in [("BEGIN", once), *script, ("COMMIT", once)] if is_block else script:
                answers = send(ours, statement, rows)
                assert answers == send(oracle.postgres, statement, rows), statement
                seen.update(answers)
            oracle.same("SELECT * FROM stock")
    assert {b"22003", b"INSERT 0 0", b"INSERT 0 1", b"UPDATE 0", b"UPDATE 1", b"DELETE 0", b"DELETE 1"} <= seen


def test_batches_number_their_rows_in_order_and_add_to_what_others_commit(oracle):
    cluster = oracle.cluster
    cluster.sql("CREATE TABLE tickets (id serial PRIMARY KEY, n int)", STOCK.format("counters"))
    upsert = "INSERT INTO counters VALUES (1, %s, 'x', 0) ON CONFLICT (shelf, id) DO UPDATE SET n = counters.n + %s"

    def add(worker):
        with cluster.connect(worker) as connection:
            for _ in range(3):
                with connection.transaction():
                    connection.cursor().executemany(upsert, [(place % 10, place) for place in range(200)])
                    update = "UPDATE counters SET n = n + %s WHERE shelf = 1 AND id = %s"
                    connection.cursor().executemany(update, [(place, place % 7) for place in range(200)])

    numbers = [place * 7919 % 70_000 for place in range(500)]
    with cluster.connect() as connection:
        connection.cursor().executemany("INSERT INTO tickets (n) VALUES (%s)", [[number] for number in numbers])
        connection.cursor().executemany(upsert, [(key, 0) for key in range(10)])
    assert [number for [number] in cluster.sql("SELECT n FROM tickets ORDER BY id")] == numbers
    for adding in [in_background(add, worker) for worker in range(3)]:
        adding.result()
    assert cluster.value("SELECT sum(n) FROM counters") == 3 * 3 * 2 * sum(range(200))
