"""What can't be read shows so everywhere, and its error names the row only to those who may read that."""

import json
import time

import psycopg
import pytest
from playwright.sync_api import expect

from clients.test_watching import fetch, metrics, page, status_lines
from harness import Upstream, outcome, patiently, refused, team, until
from harness.releases import release_of_format_30

__all__ = ["page"]

RATES = [
    "CREATE TABLE t (id int PRIMARY KEY, price numeric, miles int); INSERT INTO t VALUES (1, 100, 10)",
    "CREATE MATERIALIZED VIEW rpm AS SELECT price / miles AS rpm FROM t",
    "CREATE MATERIALIZED VIEW above AS SELECT max(rpm) FROM rpm",
    "CREATE MATERIALIZED VIEW beside AS SELECT count(*) FROM t",
    "CREATE VIEW plain AS SELECT * FROM above",
]
BAD_ROW = "INSERT INTO t VALUES (4242, 100, 0)"


def assert_unreadable(cluster, *names):
    """Just these are, by reads, the system views, every worker's metrics, the HTTP API and `seamline status`."""
    everything = [name for [name] in patiently(cluster.sql, "SELECT DISTINCT name FROM seamline.dependencies")]
    with cluster.connect() as connection:
        states = {name: outcome(connection, f"SELECT * FROM {name}").sqlstate for name in everything}
    assert {name for name, state in states.items() if state} == set(names)
    assert dict(cluster.sql("SELECT name, sqlstate FROM seamline.unreadable")) == {name: states[name] for name in names}
    for view in cluster.sql("SELECT name, state, error FROM seamline.views"):
        assert (view.state, view.error is not None) == ("ready", view.name in names)
        assert [view.name, "unreadable" if view.name in names else "ready"] in [
            it.split()[:2] for it in status_lines(cluster)
        ]
    for worker in cluster.workers:
        assert {key[1] for key in metrics(worker) if key[0] == "seamline_unreadable"} == set(names)
    answer = json.loads(fetch(f"{cluster.workers[0].http}/api/sql", "SELECT name FROM seamline.unreadable")[1])
    assert sorted(answer["results"][0]["rows"]) == [[name] for name in sorted(names)]


def test_a_view_that_fails_on_a_row_shows_everywhere_until_the_row_is_gone(cluster, page):
    cluster.sql(*RATES, BAD_ROW)
    assert "division by zero" in (cluster.view("rpm").error or "")
    assert 'division by zero in materialized view "rpm"' in cluster.view("above").error
    assert_unreadable(cluster, "rpm", "above", "plain")
    page.goto(cluster.workers[1].http)
    expect(page.locator("#health.bad")).to_contain_text("rpm can't be read: division by zero")
    expect(page.locator("#graph g.bad text")).to_have_text(["rpm", "above", "plain"])
    expect(page.locator("#costs .bar.bad")).to_have_count(2)
    cluster.sql("DELETE FROM t WHERE id = 4242")
    assert_unreadable(cluster)
    expect(page.locator("#health")).to_have_text("Healthy")


def test_an_error_of_format_30_shows_after_the_upgrade_and_cancels(launch):
    with release_of_format_30():
        cluster = launch(workers=2)
    cluster.sql(*RATES, BAD_ROW)
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    assert_unreadable(cluster, "rpm", "above", "plain")
    with refused("22012", "t.id = 4242"):
        cluster.sql("SELECT * FROM above")
    cluster.sql("UPDATE t SET miles = 1 WHERE id = 4242")
    assert_unreadable(cluster)


def test_a_blocked_kafka_table_and_its_views_and_sinks_show_everywhere(mock, cluster, page):
    mock.create("in", 1)
    mock.create("out", 1)
    cluster.sql(
        f"CREATE TABLE feed (id int) {mock.source('in')}",
        "CREATE MATERIALIZED VIEW v AS SELECT DISTINCT id FROM feed",
        f"CREATE SINK s FROM v {mock.source('out', primary_key='id')}",
    )
    mock.send("in", [{"id": "confidential"}], 0)
    error = until(lambda: cluster.value("SELECT error FROM seamline.sinks"), "the sink is down")
    assert "feed_rejected" in error and "confidential" not in error
    assert {name for [name] in cluster.sql("SELECT name FROM seamline.unreadable")} == {"feed", "v"}
    assert ["feed", "kafka", "unreadable"] in [line.split()[:3] for line in status_lines(cluster)]
    page.goto(cluster.workers[0].http)
    expect(page.locator("#connectors tr", has_text="from kafka").locator(".bad")).to_have_text("unreadable")
    expect(page.locator("#graph g.bad text")).to_have_text(["feed", "v"])
    cluster.sql("DELETE FROM feed_rejected")
    assert cluster.sql("SELECT * FROM seamline.unreadable") == []
    expect(page.locator("#health")).to_have_text("Healthy")


def test_what_uses_a_column_that_was_dropped_upstream_shows_everywhere(cluster):
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY, gone int)")
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE MATERIALIZED VIEW uses AS SELECT gone FROM t")
        cluster.sql("CREATE MATERIALIZED VIEW spares AS SELECT id FROM t")
        upstream.sql("ALTER TABLE t DROP gone; INSERT INTO t VALUES (1)")
        until(lambda: cluster.view("uses").error, "the view says why")
        assert_unreadable(cluster, "t", "uses")


#: Each query, its SQLSTATE, and how its error ends.
FAILURES = [
    ("SELECT sum(price / miles) FROM t", "22012", "where t.id = 4242, t.price = 100, t.miles = 0"),
    ("SELECT id FROM t WHERE miles <> 10 AND 1 / miles > 0", "22012", "where t.id = 4242, t.miles = 0"),
    ("SELECT code::int FROM u", "22P02", '"many" in materialized view "v", where u.k = 4242, u.code = many'),
    ("SELECT * FROM hidden", "22012", "where t.id = 4242, t.miles = 0"),
    ("SELECT k / miles FROM t JOIN u ON k = id", "22012", "t.miles = 0"),
    ("SELECT code FROM t LEFT JOIN u ON k = id AND k / miles > 1", "22012", "t.miles = 0"),
    ("SELECT id, 1 / sum(miles) FROM t GROUP BY id", "22012", "where t.id = 4242, a computed value = 0"),
    ("SELECT 1 / n FROM (SELECT miles AS n FROM t UNION ALL SELECT k FROM u) s", "22012", "= 0"),
    ("SELECT 1 / (miles * rank() OVER (ORDER BY id)) FROM t", "22012", "t.id = 4242"),
]


def test_a_read_names_the_view_and_the_row(cluster):
    cluster.sql(RATES[0], BAD_ROW, "INSERT INTO t SELECT n, 1, 10 FROM generate_series(5000, 25000) n")
    cluster.sql("CREATE TABLE u (k int PRIMARY KEY, code text); INSERT INTO u VALUES (1, '1'), (4242, 'many')")
    cluster.sql("CREATE VIEW hidden AS SELECT 1 / miles FROM t")
    for query, sqlstate, row in FAILURES:
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
        with pytest.raises(psycopg.DataError) as failure:
            cluster.sql("SELECT * FROM v")
        message = failure.value.diag.message_primary
        assert failure.value.sqlstate == sqlstate and 'in materialized view "v"' in message and row in message, query
        cluster.sql("DROP MATERIALIZED VIEW v")


@pytest.mark.timed
def test_the_search_for_the_row_keeps_to_the_statement_timeout(cluster):
    cluster.sql(RATES[0], "INSERT INTO t SELECT n, 1, 10 FROM generate_series(5000, 1500000) n")
    rank = "rank() OVER (PARTITION BY id / 10 ORDER BY md5(md5(md5(id::text))))"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT id, 1 / (miles * {rank}) FROM t", BAD_ROW)
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = 100")
        start = time.monotonic()
        assert outcome(connection, "SELECT * FROM v WHERE id = 1").sqlstate in ("22012", "57014")
        assert time.monotonic() - start < 1


def test_a_views_error_quotes_a_row_only_to_those_who_may_read_its_table(mock, launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    cluster = team.set_up(launch(workers=1), team.TABLES)
    mock.create("out", 1)
    cluster.sql(
        "CREATE VIEW none AS SELECT * FROM pay WHERE id < 0",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(amount::int) FROM pay",
        "CREATE MATERIALIZED VIEW above AS SELECT * FROM total",
        f"CREATE SINK s FROM total {mock.source('out', primary_key='sum')}",
        "GRANT SELECT ON none, total, above TO analysts; GRANT SELECT ON pay TO ana",
    )
    ana, bob = team.log_in(cluster, "ana"), team.log_in(cluster, "bob")
    told = []
    bob.add_notice_handler(lambda notice: told.append(notice.message_primary))
    for read in "SELECT * FROM total", "SELECT * FROM above", "CREATE TEMPORARY TABLE copy AS SELECT * FROM total":
        with refused("22P02", "pay.id = 1, pay.amount = confidential"):
            ana.execute(read)
        with refused("22P02", 'in materialized view "total"'):
            bob.execute(read)
        told.append(outcome(bob, read).message)
    bob.execute("VERIFY MATERIALIZED VIEW total")
    assert "both fail" in told[-1]
    until(lambda: cluster.value("SELECT state FROM seamline.sinks") == "down", "the sink is down")
    told.append(cluster.sql("SELECT * FROM seamline.sinks"))
    for query in "SELECT * FROM seamline.views", "SELECT * FROM seamline.unreadable":
        assert "confidential" in str(ana.execute(query).fetchall()) and "confidential" in str(cluster.sql(query))
        told.append(bob.execute(query).fetchall())
    assert 'invalid input syntax in materialized view "total"' in str(
        bob.execute("SELECT error FROM seamline.views").fetchall()
    )
    assert "confidential" not in str(told) and "pay.id" not in str(told) and not cluster.logged("confidential")
