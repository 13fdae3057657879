"""Replacements of several views, whose readers are built again at the same time."""

from harness import until


def test_a_replacement_does_not_wait_for_an_unrelated_one(launch):
    cluster = launch(workers=1, threads=2)
    cluster.sql(
        "CREATE TABLE big (n int PRIMARY KEY); INSERT INTO big SELECT generate_series(1, 500000)",
        "CREATE MATERIALIZED VIEW recent AS SELECT n FROM big WHERE n < 10",
        "CREATE MATERIALIZED VIEW dear AS SELECT count(*) FROM recent WHERE md5(repeat(n::text, 20000)) < '8'",
        "CREATE TABLE tiny (n int)",
        "CREATE MATERIALIZED VIEW small AS SELECT n FROM tiny",
        "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM small",
    )
    cluster.sql("SET background_ddl = on", "CREATE OR REPLACE MATERIALIZED VIEW recent AS SELECT n FROM big")
    scanned = "SELECT count(*) FROM seamline.views WHERE rows_scanned = 500000"
    until(lambda: cluster.value(scanned) == 2, "the replacement has scanned its table")
    cluster.sql(*["FLUSH"] * 10)
    cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW small AS SELECT n FROM tiny WHERE n > 0")
    assert cluster.value("SELECT count(*) FROM recent") == 9


def test_replacements_with_readers_in_common_all_end_exact(cluster):
    cluster.sql("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)")
    inputs = {"a": "t", "c": "a", "b": "t", "d": "t"}
    for name, source in inputs.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT n FROM {source}")
        cluster.sql(f"CREATE MATERIALIZED VIEW on_{name} AS SELECT count(*) FROM {name}")
    cluster.sql("CREATE MATERIALIZED VIEW on_two AS SELECT count(*) FROM a JOIN b USING (n)")
    for (name, source), divisor in zip(reversed(inputs.items()), [10, 5, 4, 2], strict=True):
        replace = f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT n FROM {source} WHERE n % {divisor} = 0"
        cluster.sql("SET background_ddl = on", replace)
    counts = "SELECT * FROM on_a AS a (a), on_b AS b (b), on_c AS c (c), on_d AS d (d), on_two AS two (two)"
    until(lambda: cluster.sql(counts) == [(500, 200, 250, 100, 100)], "all are swapped in")
