"""The evaluator's shortcuts for whole batches give PostgreSQL's answers. A single row reaches few of them."""

import pytest

COLUMNS = "total numeric(12, 2), fee numeric(6, 2), wide numeric, at timestamp, word text, doc jsonb"
ROWS = """
SELECT g,
    nullif((g * 7919 % 20011 - 10000) * 0.01, 0.07),
    CASE WHEN g % 3 = 0 THEN g % 500 * 0.01 END,
    (g % 41 - 20.5) * ('1e' || g % 13 * 3 - 20)::numeric,
    CASE WHEN g % 11 > 0 THEN timestamp '1969-12-20' + g * 7919 % 3001 * interval '13 minutes' END,
    CASE WHEN g % 13 > 0 THEN repeat('ab', g % 3) || left(md5(g::text), g % 7) || repeat('É@a', g % 2) END,
    (ARRAY['{"a": {"bc": 1.50, "d": null}, "keys": "é"}', '{"a": {"": 1, "bc": [1, {"x": 2}]}}', '{"a": "bc"}',
        '[1]', '7', '{"a": null, "b": 1}',
        '{"0": 0, "a": {"bd": 1, "long": "' || repeat('x', 300) || '", "bc": true}}'])[1 + g % 8]::jsonb
FROM generate_series(1, 6000) g"""
VALUES = [
    "doc -> 'a' ->> 'bc', doc -> 'a' -> 'bc', doc -> 'a' -> 'd', doc -> 'a' ->> 'd', doc ->> 'a', doc ->> 'keys'",
    "extract(dow FROM at), extract(isoyear FROM at), date_part('week', at),"
    " extract(hour FROM at), extract(day FROM at)",
    "to_char(at, 'YYYY-MM'), to_char(at::timestamptz, 'IYYY-IW Dy'), to_char(at, 'DD HH24')",
    "word LIKE '%aa%', word LIKE '%aba%', word ILIKE '%éa%', word LIKE '%b%',"
    " upper(word COLLATE \"C\"), split_part(word, '@', 2)",
    "total / 3 > 1.01, fee / nullif(total, 0) <= -0.25, total / 8 = fee / 2,"
    " 1000 < total / 0.07, wide / 3 >= total / 7",
    "total - coalesce(fee, 0), coalesce(fee, 1) + coalesce(total, 0),"
    " id + CASE WHEN id % 2 = 0 THEN 1.5 WHEN id > 9 THEN 0.5 END",
    "total + coalesce(fee, 0.125),"
    " fee - CASE WHEN id % 2 = 0 THEN total ELSE 100000000000000000000 END + coalesce(fee, -1)",
]
SUMS = (
    "sum(total / 100.0), sum(fee / nullif(total, 0)), sum(wide / 7), sum(wide), sum(0.0001 / id),"
    " sum(total - coalesce(fee, 0))"
)


@pytest.fixture
def cluster(launch):
    return launch(workers=1, partitions=1)


def test_batches_of_expressions_equal_postgres(oracle):
    oracle.run(f"CREATE TABLE t (id int PRIMARY KEY, {COLUMNS})", f"INSERT INTO t {ROWS}")
    for values in VALUES:
        oracle.same_as_read_and_view(f"SELECT id, {values} FROM t")
    oracle.same_as_read_and_view(f"SELECT id % 13, {SUMS} FROM t GROUP BY 1")
    assert oracle.same("SELECT count(*) FROM t WHERE total / (id - 77) > 1").sqlstate == "22012"


def test_lists_casts_and_days_in_other_zones_equal_postgres(oracle):
    oracle.run(f"CREATE TABLE t (id int PRIMARY KEY, {COLUMNS})", f"INSERT INTO t {ROWS}")
    for values in [
        "word IN ('', 'ab', 'É@a', 'ababÉ@a'), word NOT IN ('abab', 'ab'), word NOT IN ('ab', NULL)",
        # These have ties on both sides of zero. The last is too large for the shortcut.
        "(total::numeric * 0.5)::numeric(8, 2), (total::numeric * 50)::int,"
        " (fee::numeric * -10)::smallint, wide::bigint",
        "extract(dow FROM at AT TIME ZONE 'Asia/Kolkata'), to_char(at - interval '1969 years', 'YYYY-MM-DD')",
    ]:
        oracle.same_as_read_and_view(f"SELECT id, {values} FROM t")
    oracle.same_as_read_and_view("SELECT word, nullif(left(word, 2), 'ab'), count(*) FROM t GROUP BY 1, 2")
    assert oracle.same("SELECT (total::numeric * 330)::smallint FROM t").sqlstate == "22003"


def test_a_sum_of_one_scale_is_a_key_only_as_it_was_written(oracle):
    oracle.run(f"CREATE TABLE t (id int PRIMARY KEY, {COLUMNS})", f"INSERT INTO t {ROWS} WHERE g <= 30")
    for query in [
        "SELECT total - coalesce(fee, 0) FROM t GROUP BY ROLLUP (total, fee, total - coalesce(fee, 0.0))",
        "SELECT id + 1::numeric FROM t GROUP BY id::numeric",
        "SELECT sum(total - coalesce(fee, 0) + coalesce(fee, 1)), avg(id + coalesce(fee, 0.50)),"
        " sum(id - coalesce(fee, 0)) FROM t",
    ]:
        oracle.same_as_read_and_view(query)


def test_dense_lookups_of_strings_find_their_rows(oracle):
    """The keys are UUIDs, or differ only in trailing zeros, or agree in their first eight bytes."""
    for name, kind, key in [
        ("uuids", "uuid", "md5(g::text)::uuid"),
        ("zeros", "bytea", "decode(lpad((g / 2)::text, 4, '0') || repeat('00', g % 2), 'hex')"),
        ("alike", "text", "g / 3 || ' and much in common ' || g"),
    ]:
        insert = f"INSERT INTO {name} SELECT {key}, g FROM generate_series(1, 6000) g"
        oracle.run(f"CREATE TABLE {name} (key {kind} PRIMARY KEY, n int)", f"{insert} WHERE g % 3 > 0")
        for wanted in "g % 2 = 0", "g % 5 > 0":
            oracle.run(f"{insert} WHERE {wanted} ON CONFLICT (key) DO UPDATE SET n = {name}.n + 1")
        oracle.run(f"SELECT * FROM {name}")
