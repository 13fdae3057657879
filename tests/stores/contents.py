"""What goes into a new sample: every column type, every operator, and each kind of object in the catalog."""

#: For each type, a value made of the integer `n`.
TYPES = {
    "boolean": "n % 3 = 0",
    "smallint": "n % 100",
    "integer": "n * 1000",
    "bigint": "n * 10000000000",
    "real": "n / 4.0",
    "double precision": "n / 8.0",
    "numeric": "n * 1.125",
    "numeric(10,2)": "n * 0.25",
    "numeric(38,10)": "n * 100000000000000000000.5",
    "text": "repeat('é', n % 40) || n",
    "varchar(12)": "'v' || n % 7",
    "bytea": "decode(md5(n::text), 'hex')",
    "date": "date '2020-01-01' + n",
    "timestamp": "timestamp '2020-01-01' + n * interval '7 hours'",
    "timestamptz": "timestamptz '2020-01-01Z' + n * interval '31 hours'",
    "interval": "n * interval '1 month 2 days 3 seconds'",
    "uuid": "md5(n::text)",
    "json": """'{"n":  ' || n || '}'""",
    "jsonb": "jsonb_build_object('n', n, 'tags', jsonb_build_array('a', n % 3))",
    "oid": "n",
    "name": "'name' || n",
    '"char"': "chr(97 + n % 26)",
    "integer[]": "ARRAY[n, NULL, n % 5]",
    "text[]": "ARRAY['t' || n % 4, 'u']",
}
COLUMNS = {"c_" + "".join(filter(str.isalnum, type.replace("[]", "s"))): type for type in TYPES}


def rows_of_every_type(first, last):
    values = (
        f"CASE WHEN n % 29 <> {place} THEN ({value})::{type} END" for place, (type, value) in enumerate(TYPES.items())
    )
    return f"INSERT INTO every_type SELECT n, {', '.join(values)} FROM generate_series({first}, {last}) n"


#: Statements that PostgreSQL takes too. These come before the views.
TABLES = [
    "CREATE SCHEMA sales",
    f"CREATE TABLE every_type (id int PRIMARY KEY, {', '.join(map(' '.join, COLUMNS.items()))})",
    rows_of_every_type(1, 200),
    "CREATE TABLE sales.customers (id int PRIMARY KEY, region text NOT NULL DEFAULT 'north')",
    "INSERT INTO sales.customers SELECT n, 'r' || n % 4 FROM generate_series(1, 50) n",
    "CREATE TABLE orders (id bigint PRIMARY KEY, customer int, amount numeric(10,2), at timestamp)",
    """INSERT INTO orders SELECT n, nullif(n % 60, 0), n * 37 % 1000 / 4.0,
        timestamp '2020-01-01' + n * interval '1 hour' FROM generate_series(1, 600) n""",
    "CREATE TABLE bands (name text, tier uuid, low int, high int, PRIMARY KEY (name, tier))",
    "INSERT INTO bands SELECT 'b' || n, md5(n::text)::uuid, n * 20, n * 20 + 30 FROM generate_series(0, 12) n",
    "CREATE TABLE keyless (k int, note text)",
    "INSERT INTO keyless SELECT n % 10, 'twin' FROM generate_series(1, 40) n",
    "CREATE TABLE altered (id int PRIMARY KEY, gone text, narrow smallint, old_name text)",
    "INSERT INTO altered SELECT n, 'gone', n, 'kept' || n FROM generate_series(1, 30) n",
    "ALTER TABLE altered ADD COLUMN added text NOT NULL DEFAULT 'default', DROP COLUMN gone",
    "ALTER TABLE altered ALTER COLUMN narrow TYPE bigint, ALTER COLUMN id TYPE bigint",
    "ALTER TABLE altered RENAME COLUMN old_name TO new_name",
    "INSERT INTO altered VALUES (5000000000, 5000000000, 'new', 'given')",
    "CREATE TABLE first_name (id int PRIMARY KEY, x int)",
    "INSERT INTO first_name SELECT n, n FROM generate_series(1, 20) n",
    "CREATE TABLE flooded (id int PRIMARY KEY, k int, x int)",
    "INSERT INTO flooded VALUES (-1, 0, -1), (-2, 0, 0)",
    "CREATE INDEX orders_by_customer ON orders (customer)",
    "CREATE VIEW large_orders AS SELECT * FROM orders WHERE amount > 100",
]

JOIN = "orders o JOIN sales.customers c ON c.id = o.customer"

#: Materialized views. Those named `partitioned_...` are made without broadcast joins.
VIEWS = {
    "all_columns": "SELECT * FROM every_type WHERE id % 7 <> 0",
    "functions": """SELECT id, upper(c_varchar12), md5(c_text), c_jsonb ->> 'n' AS n, c_numeric102 * 3 AS tripled,
        date_trunc('day', c_timestamptz AT TIME ZONE 'Europe/Berlin') AS day, to_char(c_date, 'YYYY-MM') AS month,
        CASE WHEN c_text ~ '1$' THEN 100 / nullif(c_smallint, 0) END AS share FROM every_type""",
    "sales.totals": "SELECT customer, count(*), sum(amount) FROM orders WHERE customer > 0 GROUP BY customer",
    "on_a_view": "SELECT count, sum(sum) FROM sales.totals GROUP BY count",
    "on_a_plain_view": "SELECT count(*), avg(amount) FROM large_orders",
    "aggregates": """SELECT c_varchar12, min(c_text), max(c_date), count(DISTINCT c_smallint), bool_or(c_boolean),
        sum(c_doubleprecision), sum(c_interval) AS span, string_agg(c_name, ',' ORDER BY id),
        percentile_disc(0.5) WITHIN GROUP (ORDER BY c_integer) FROM every_type GROUP BY 1""",
    "rolled_up": "SELECT c_boolean, c_varchar12, count(*) FROM every_type GROUP BY ROLLUP (1, 2)",
    "broadcast_join": f"SELECT region, sum(amount) FROM {JOIN} GROUP BY region",
    "partitioned_join": f"SELECT o.id, region FROM {JOIN}",
    "partitioned_full_join": f"SELECT o.id, region FROM {JOIN.replace('JOIN', 'FULL JOIN')} AND amount > 50",
    "partitioned_anti_join": "SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM keyless WHERE k = o.customer)",
    "partitioned_range_join": "SELECT id, name FROM orders JOIN bands ON id BETWEEN low AND high",
    "top_n": """SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY customer ORDER BY amount, id) AS place
        FROM orders) ranked WHERE place <= 2""",
    "windows": "SELECT id, lag(amount) OVER w, sum(amount) OVER w FROM orders "
    "WINDOW w AS (PARTITION BY customer ORDER BY id)",
    "before_now": "SELECT count(*) FROM orders WHERE at < now() - interval '1 day'",
    "above_average": "SELECT id FROM orders WHERE amount > (SELECT avg(amount) FROM orders)",
    "sets": "SELECT customer FROM orders EXCEPT ALL SELECT k FROM keyless UNION ALL SELECT DISTINCT low FROM bands",
    "unnested": "SELECT id, unnest(c_integers) FROM every_type",
    "constant": "SELECT 1 AS one",
    "on_altered": "SELECT * FROM altered",
    "on_renamed": "SELECT * FROM first_name",
    "trailing_pairs": "SELECT a.id, b.id AS other FROM flooded a JOIN flooded b ON a.k = b.k AND a.x + b.x = -1",
    "on_trailing": "SELECT count(*) FROM trailing_pairs",
}

#: This one is paused in the middle of its scan.
UNFINISHED = {"unfinished": "SELECT id % 10 AS digit, max(at) FROM orders GROUP BY 1"}

#: After the views, so that their state has retractions, and their texts no longer mean what they did.
CHANGES = [
    "UPDATE orders SET amount = amount + 1 WHERE id % 9 = 0",
    "DELETE FROM every_type WHERE id % 13 = 0",
    "ALTER TABLE first_name RENAME TO second_name",
    "ALTER TABLE second_name ADD COLUMN unseen int DEFAULT 7",
]

#: Makes `trailing_pairs` trail.
FLOOD = "INSERT INTO flooded SELECT n, 7, CASE n WHEN 1 THEN -3 ELSE n END FROM generate_series(1, 20000) n"

#: What a later release is to do to the old rows.
LATER_CHANGES = [
    "UPDATE every_type SET c_text = c_text || '1', c_integer = -id, c_timestamptz = c_timestamp WHERE id % 3 = 0",
    "DELETE FROM every_type WHERE id % 4 = 0",
    rows_of_every_type(201, 230),
    "UPDATE orders SET amount = 250 - amount, customer = customer + 1 WHERE id % 5 = 0",
    "DELETE FROM orders WHERE id % 7 = 0 OR amount < 20",
    "UPDATE sales.customers SET region = 'moved' WHERE id % 6 = 0",
    "INSERT INTO sales.customers (id) VALUES (55)",
    "DELETE FROM bands WHERE low = 40",
    "DELETE FROM keyless WHERE k < 3",
    "UPDATE altered SET narrow = narrow + 6000000000 WHERE id < 10",
    "DELETE FROM altered WHERE id BETWEEN 10 AND 15",
    "DELETE FROM second_name WHERE id < 5",
]

COMPARED_TABLES = ["every_type", "sales.customers", "orders", "bands", "keyless", "altered", "second_name", "flooded"]

#: Statements that only Seamline takes, or that give other rows in PostgreSQL.
OWN_TABLES = [
    "CREATE TABLE numbered (id serial PRIMARY KEY, note text)",
    "INSERT INTO numbered (note) VALUES ('old'), ('old')",
    "CREATE TABLE expiring (id int PRIMARY KEY, at timestamptz) WITH (retention = '90 days', retention_column = 'at')",
    "INSERT INTO expiring VALUES (1, '2999-01-01Z')",
    "CREATE TABLE streamed (n bigint)",
]

#: Each must give the same rows in every later release.
LISTINGS = [
    "SELECT name, role FROM seamline.users",
    "SELECT table_name, producer, last_offset FROM seamline.source_offsets WHERE producer <> 'lsn'",
    "SELECT table_name FROM seamline.sources",
    "SELECT name FROM seamline.sinks",
    "SELECT indexdef FROM pg_indexes WHERE indexname = 'orders_by_customer'",
    "SELECT count(*) FROM numbered",
    "SELECT id FROM expiring",
    "SELECT n FROM streamed",
    "SELECT source_offset, convert_from(message, 'UTF8') FROM from_kafka_rejected",
    "SHOW CREATE VIEW large_orders",
    *(f"SHOW CREATE TABLE {name}" for name in [*COMPARED_TABLES, "numbered", "expiring"]),
    *(f"SHOW CREATE MATERIALIZED VIEW {name}" for name in VIEWS | UNFINISHED),
]

#: The topic's messages, of which one is rejected.
MESSAGES = ['{"n": 1}', "not JSON", '{"n": 2}']

UPSTREAM = ["CREATE TABLE followed (id int PRIMARY KEY, note text)", "INSERT INTO followed VALUES (1, 'a'), (2, 'b')"]
