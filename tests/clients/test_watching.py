"""The HTTP port: metrics and probes through stock clients, and the console in headless Chromium."""

import base64
import json
import shutil
import re
import signal
import ssl
import subprocess
import urllib.error
import urllib.request

import pytest
from harness import Upstream, PATIENCE_S, Upstream, in_background, until
from harness.cluster import BINARY
from harness.kafka import Mock
from harness.keys import Keys
from playwright.sync_api import expect, sync_playwright
from prometheus_client.openmetrics.parser import text_string_to_metric_families

expect.set_options(timeout=1000 * PATIENCE_S)

ORDERS = [
    "CREATE TABLE orders (id int PRIMARY KEY, customer int)",
    "INSERT INTO orders SELECT n, n % 100 FROM generate_series(1, 20000) n",
    "CREATE MATERIALIZED VIEW totals AS SELECT customer, count(*) FROM orders GROUP BY 1",
]


def fetch(url, sql=None, context=None, **headers):
    """The status and the body."""
    body = sql and json.dumps({"sql": sql}).encode()
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"} | headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(request, timeout=PATIENCE_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def metrics(node):
    """Each sample's value, by its name and the values of its labels."""
    families = text_string_to_metric_families(fetch(f"{node.http}/metrics")[1])
    return {(it.name, *it.labels.values()): it.value for family in families for it in family.samples}


@pytest.fixture
def page():
    """It fails the test if a script throws. Every name under `.example` leads to this machine."""
    flags = ["--disable-gpu", "--disable-quic", "--no-proxy-server", "--host-resolver-rules=MAP *.example 127.0.0.1"]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=flags)
        page, errors = browser.new_page(ignore_https_errors=True), []
        page.set_default_timeout(1000 * PATIENCE_S)
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert not errors


def run(page, sql):
    page.fill("#sql", sql)
    page.press("#sql", "Control+Enter")
    return page.locator("#results")


def test_metrics_and_costs_follow_what_happens(cluster):
    worker = cluster.workers[0]
    cluster.sql(*ORDERS, "CREATE TABLE still (id int)", "CREATE MATERIALIZED VIEW idle AS SELECT * FROM still")
    cluster.create_view('"a ""slow\\"" one"', "SELECT * FROM orders", rate=0)
    with pytest.raises(Exception, match="division by zero"):
        cluster.sql("SELECT 1 / 0")

    built = until(lambda: (view := cluster.view("totals")).stored_bytes and view, "the costs are known")
    stored = "SELECT rows_bytes + state_bytes FROM seamline.storage WHERE name = 'totals'"
    until(lambda: cluster.view("totals").stored_bytes == cluster.value(stored), "all workers' bytes are counted")
    idle = cluster.view("idle").cpu_seconds
    cluster.sql("UPDATE orders SET customer = customer + 1")
    until(lambda: cluster.view("totals").cpu_seconds > built.cpu_seconds > 0, "upkeep is charged to the view")
    assert idle is not None and cluster.view("idle").cpu_seconds == idle

    seen = metrics(worker)
    assert seen["seamline_views", "ready"] == 2 and seen["seamline_errors_total", "22012"] == 1
    assert seen["seamline_backfill_scanned_rows", 'a "slow\\" one'] == 0
    assert seen["seamline_view_cpu_seconds_total", "totals"] > 0 < seen[("seamline_changes_per_second",)]
    assert seen["seamline_node_partitions", "worker-2", "worker", "active"] == 4
    with cluster.commits_held():
        until(lambda: metrics(worker)[("seamline_staleness_seconds",)] > 2, "staleness shows the stall")
    assert "totals" in subprocess.check_output([BINARY, "status", "--dir", cluster.folder], text=True)

    leader = cluster.leader()
    cluster.stop(leader, signal.SIGKILL)
    assert metrics(worker)[("seamline_leader_reachable",)] == 0
    assert fetch(f"{worker.http}/health")[0] == fetch(f"{worker.http}/ready")[0] == 200


def test_the_phases_of_a_commit_add_up_to_its_staleness(cluster, page):
    cluster.sql(*ORDERS, "SELECT * FROM totals")
    cluster.pass_commits(2)
    phases = {it.phase: it for it in cluster.sql("SELECT * FROM seamline.phases")}
    in_turn = "period epoch commit_barrier all_uploads previous_commit lookups catalog mirror log".split()
    assert sum(phases[name].max_seconds for name in in_turn) == pytest.approx(phases["staleness"].max_seconds)
    assert 0 < phases["upload"].median_seconds <= phases["upload"].max_seconds < phases["staleness"].max_seconds
    assert phases["upload"].slowest_worker in [worker.name for worker in cluster.workers]
    assert phases["read_log"].max_seconds > 0 < phases["read_rows"].max_seconds
    assert metrics(cluster.workers[0])["seamline_phase_seconds", "mirror", "max"] > 0
    page.goto(cluster.workers[0].http)
    expect(page.locator("#phases")).to_contain_text("all_uploads")


def test_logs_can_be_json(launch):
    cluster = launch(workers=1, environment={"SEAMLINE_LOG_FORMAT": "json"})
    lines = [json.loads(line) for line in (cluster.folder / "worker-0.log").read_text().splitlines()]
    assert any(line["message"] == "started" and line["name"] == "worker-0" for line in lines)


def test_the_console_shows_a_backfill_from_start_to_end(cluster, page):
    cluster.sql(*ORDERS)
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    page.goto(cluster.leader().http)
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("#nodes tbody tr")).to_have_count(4)
    expect(page.locator("#costs tr", has_text="totals")).to_contain_text("B")

    name = "<img src=x onerror=alert(1)>"
    created = run(page, f'SET backfill_rate_limit = 200; CREATE MATERIALIZED VIEW "{name}" AS SELECT * FROM orders')
    expect(created).to_contain_text("CREATE MATERIALIZED VIEW")
    for words in (name, "throttled by rate limit", "left", "of 12 partitions done"):
        expect(page.locator(".backfill")).to_contain_text(words)
    picture = "document.querySelector('.backfill canvas').toDataURL()"
    page.wait_for_function(f"before => {picture} !== before", arg=page.evaluate(picture))
    expect(page.locator("#graph path.busy")).to_have_count(1)
    cluster.set_rate("DEFAULT", f'"{name}"')
    expect(page.locator("#backfills")).to_contain_text("None now")
    assert page.locator("main img").count() == 0

    cluster.sql("CREATE MATERIALIZED VIEW own AS SELECT id FROM orders JOIN totals USING (customer)")
    expect(page.locator("#costs tr", has_text="orders by (customer)")).to_contain_text("KiB")
    page.locator("#graph g", has_text="totals").click()
    expect(page.locator("#definition")).to_contain_text("GROUP BY 1")
    expect(run(page, "SELECT count(*), NULL FROM totals").locator("td")).to_have_text(["100", "NULL"])
    expect(run(page, "SELECT * FROM orders")).to_contain_text("The first 500 rows")
    expect(run(page, "SELECT nothing FROM orders")).to_contain_text("42703")
    expect(run(page, "BEGIN; DELETE FROM orders")).to_contain_text("no COMMIT")
    with cluster.commits_held():
        expect(page.locator("#health")).to_contain_text("No commit for")
        expect(page.locator("#staleness .line.bad")).to_have_count(1)
    expect(page.locator("#health")).to_have_text("Healthy")
    assert all(any(url.startswith(node.http) for node in cluster.nodes) for url in asked)


def test_a_source_that_is_down_shows_everywhere_until_it_is_dropped(cluster, page):
    cluster.sql("CREATE TABLE feed (n int) WITH (connector = 'kafka', brokers = '127.0.0.1:1', topic = 't')")
    page.goto(cluster.workers[0].http)
    expect(page.locator("#health")).to_contain_text("feed: ")
    expect(page.locator("#graph g.warn title")).to_have_text("feed: table, down")
    status = subprocess.check_output([BINARY, "status", "--dir", cluster.folder], text=True)
    assert ["feed", "kafka", "down"] in [line.split()[:3] for line in status.splitlines()]
    assert metrics(cluster.workers[0])[("seamline_sources_down",)] == 1
    cluster.sql("DROP TABLE feed")
    assert metrics(cluster.workers[0])[("seamline_sources_down",)] == 0


def status_lines(cluster, *flags):
    return subprocess.check_output([BINARY, "status", "--dir", cluster.folder, *flags], text=True).splitlines()


def test_rejected_messages_show_everywhere_until_they_are_deleted(cluster, page):
    with Mock() as broker:
        broker.create("events", 4)
        cluster.sql(f"CREATE TABLE feed (n int) {broker.source('events', format='json', on_error='skip')}")
        broker.send("events", [{"n": "one"}, {"n": 2}, {"n": "three"}], 0)
        page.goto(cluster.workers[0].http)
        expect(page.locator("#health")).to_contain_text('feed: 2 rejected, such as: column "n"')
        expect(page.locator("#graph g.warn title")).to_have_text("feed: table, rejecting")
        assert ["feed", "kafka", "running", "2"] in [line.split()[:4] for line in status_lines(cluster)]
        assert metrics(cluster.workers[0])["seamline_source_rejected", "feed"] == 2
        cluster.sql("DELETE FROM feed_rejected")
        assert metrics(cluster.workers[0])["seamline_source_rejected", "feed"] == 0
        expect(page.locator("#health")).to_have_text("Healthy")


def test_a_view_that_its_source_makes_unreadable_shows_everywhere(cluster, page):
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY, day date)")
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT day FROM t")
        cluster.sql("CREATE MATERIALIZED VIEW w AS SELECT count(*) FROM v")
        assert ("seamline_unreadable", "w") not in metrics(cluster.workers[0])
        page.goto(cluster.workers[0].http)
        for change, saying in [("INSERT INTO t VALUES (1, 'infinity')", "can't hold"), ("DROP TABLE t", "has stopped")]:
            upstream.sql(change)
            until(lambda: saying in (cluster.view("w").error or ""), "the view says why")
            assert [line.split()[0] for line in status_lines(cluster) if saying in line][-2:] == ["v", "w"]
            assert metrics(cluster.workers[0])["seamline_unreadable", "w"] == 1
            expect(page.locator("#graph g.bad title").last).to_have_text("w: materialized view, unreadable")


def test_the_lag_of_sources_and_sinks_grows_while_they_are_held_up_and_falls_again(mock, stack, cluster, page):
    database = stack.enter_context(Upstream())
    database.sql("CREATE TABLE followed (id int PRIMARY KEY)")
    mock.create("in", 2)
    mock.create("out", 1)
    cluster.sql(
        f"CREATE TABLE fed (id int) {mock.source('in')}",
        f"CREATE TABLE followed {database.source('followed')}",
        f"CREATE SINK to_topic FROM fed {mock.source('out', primary_key='id')}",
        f"CREATE SINK to_table FROM fed {database.source('received')}",
    )
    query = (
        "SELECT table_name, lag_seconds FROM seamline.sources UNION ALL SELECT name, lag_seconds FROM seamline.sinks"
    )

    def await_behind(*names):
        is_so = lambda lags: (
            len(lags) == 4 and all(lag is not None and (lag > 4) == (name in names) for name, lag in lags)
        )  # noqa: E731
        until(lambda: is_so(cluster.sql(query)), f"just {names} are behind")

    def await_messages(count):
        until(
            lambda: metrics(cluster.workers[1]).get(("seamline_source_lag_messages", "fed")) == count,
            f"{count} are left",
        )

    await_behind()
    with cluster.commits_held():
        database.sql("INSERT INTO followed VALUES (1)")
        for partition in range(2):
            mock.send("in", [{"id": 2 * n + partition} for n in range(50)], partition)
        await_messages(100)
        until(lambda: cluster.value("SELECT min(lag_seconds) > 4 FROM seamline.sources"), "both sources are behind")
    await_messages(0)
    await_behind()

    for broker in 1, 2, 3:
        mock.set_up(broker, False)
    await_behind("fed", "to_topic")
    seen = until(lambda: (seen := metrics(cluster.workers[0])).get(("seamline_sinks_down",)) and seen, "a sink is down")
    assert seen["seamline_source_lag_seconds", "fed"] > 4 < seen["seamline_sink_lag_seconds", "to_topic"]
    page.goto(cluster.workers[0].http)
    expect(page.locator("#connectors tbody tr")).to_have_count(4)
    expect(page.locator("#connectors tr", has_text="to_topic")).to_contain_text(
        re.compile(r"to kafkadown[\d.]+ (s|min)")
    )
    for broker in 1, 2, 3:
        mock.set_up(broker, True)
    await_behind()


def test_the_console_stays_small_with_900_views(launch, page):
    cluster = launch(workers=1, partitions=4)
    cluster.sql(*(f"CREATE TABLE t{n} (id int)" for n in range(3)))
    create = "CREATE MATERIALIZED VIEW v{0} AS SELECT id + {0} AS id FROM {1}"
    for numbers, upstream in [(range(600), lambda n: f"t{n % 3}"), (range(600, 900), lambda n: f"v{n - 600}")]:
        batches = [[create.format(n, upstream(n)) for n in numbers[first::30]] for first in range(30)]
        for creating in [in_background(cluster.sql, *batch) for batch in batches]:
            creating.result()
    page.goto(cluster.workers[0].http)
    expect(page.locator("#summary")).to_contain_text("900 views")
    expect(page.locator("#graph g", has_text="200 views")).to_have_count(3)
    assert page.locator("main *").count() < 1500
    page.fill("#filter", "v899")
    expect(page.locator("#graph text")).to_have_text(["t2", "v299", "v899"])
    expect(page.locator("#costs tbody tr")).to_have_count(1)

    cluster.sql("INSERT INTO t0 VALUES (1)")
    cluster.create_view("z_paused", "SELECT id * id FROM t0", rate=0)
    until(
        lambda: "Views: 1 backfilling, 900 ready (6 of 901 shown; --all lists them)" in status_lines(cluster),
        "all are counted",
    )
    lines = until(lambda: "z_paused" in str(lines := status_lines(cluster)) and lines, "it is shown")
    assert len(lines) <= 24 and max(map(len, lines)) <= 100
    assert len(until(lambda: (lines := status_lines(cluster, "--all"))[900:] and lines, "all are listed")) < 924


def test_a_views_page_has_its_sql_owner_plan_cost_and_staleness(launch, page, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", "secret")
    cluster, name = launch(workers=1), '''team."it's <b>big</b> & v1.0"'''
    cluster.sql(
        *ORDERS,
        f"""CREATE SCHEMA team; CREATE MATERIALIZED VIEW {name} AS SELECT max(customer) FROM totals;
        CREATE USER seamline PASSWORD 'secret' ROLE admin; CREATE ROLE ana LOGIN PASSWORD 'secret'; GRANT USAGE ON SCHEMA team TO ana;
        ALTER MATERIALIZED VIEW {name} OWNER TO ana; COMMENT ON MATERIALIZED VIEW {name} IS 'The <i>last</i> customer'""",
    )
    page.goto(cluster.workers[0].http)
    page.fill("[name=user]", "ana")
    page.fill("[name=password]", "secret")
    page.click("#sign-in button")
    page.locator("#costs button", has_text="team.").click()
    facts = {
        "Owner": "ana",
        "Staleness": r"[\d.]+ s",
        "CPU": r"[\d.]+% of a core",
        "Stored": r"[\d.]+ \w*B",
        "Comment": "The <i>last</i> customer",
    }

    def check():
        expect(page.locator("#page-title")).to_contain_text("team.it's <b>big</b> & v1.0")
        for title, value in facts.items():
            expect(page.locator(f"#facts dt:text-is('{title}') + dd")).to_have_text(re.compile(f"^{value}$"))
        expect(page.locator("#definition")).to_contain_text("SELECT max(customer) FROM totals")
        expect(page.locator("#plan")).to_contain_text("totals")

    check()
    page.locator("#facts button", has_text="totals").click()
    expect(page.locator("#plan")).to_have_text("permission denied for materialized view totals")
    page.go_back()
    check()
    page.reload()
    check()
    page.click("#show-all")
    expect(page.locator("#page")).to_be_hidden()


def test_a_write_whose_rows_are_cut_short_counts_all_that_it_wrote(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    writes = ["INSERT INTO t SELECT generate_series(1, 50)", "UPDATE t SET n = 1", "DELETE FROM t"]
    question = json.dumps({"sql": "".join(f"{write} RETURNING id;" for write in writes), "limit": 2}).encode()
    request = urllib.request.Request(
        f"{cluster.workers[0].http}/api/sql", question, {"Content-Type": "application/json"}
    )
    results = json.load(urllib.request.urlopen(request, timeout=PATIENCE_S))["results"]
    assert [result["tag"] for result in results] == ["INSERT 0 50", "UPDATE 50", "DELETE 50"]
    assert all(result["truncated"] and len(result["rows"]) == 2 for result in results)


def test_a_page_from_elsewhere_cant_run_sql_on_an_open_cluster(launch, page):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (id int)")
    own, drop = cluster.workers[0].http, json.dumps({"sql": "DROP TABLE t"})
    post = """([url, body, type, mode]) => fetch(url, {method: 'POST', body, mode, headers: {'content-type': type}})
        .then((response) => response.status, () => 'blocked')"""

    # Its own name has come to lead here, so the browser takes the node for the page's own server.
    page.goto(own.replace("127.0.0.1", "rebound.example"))
    assert page.evaluate(post, ["/api/sql", drop, "application/json", "cors"]) == 403
    assert page.evaluate("fetch('/metrics').then((response) => response.status)") == 403

    page.route("http://localhost:1234/", lambda route: route.fulfill(body="elsewhere"))
    page.goto("http://localhost:1234/")
    assert page.evaluate(post, [f"{own}/api/sql", drop, "application/json", "cors"]) == "blocked"
    page.evaluate(post, [f"{own}/api/sql", drop, "text/plain", "no-cors"])

    for headers in ({"Origin": "http://localhost:1234"}, {"Origin": "null"}, {"Host": "rebound.example"}):
        assert fetch(f"{own}/api/sql", "DROP TABLE t", **headers)[0] == 403
    assert fetch(f"{own}/api/sql", "DROP TABLE t", **{"Content-Type": "text/plain"})[0] == 400
    assert fetch(f"{own}/api/sql", "SELECT 1" + " " * (1 << 20))[0] == 413
    status, answer = fetch(f"{own}/api/sql", "SELECT count(*) FROM t", Origin=own)
    assert status == 200 and json.loads(answer)["results"][0]["rows"] == [["0"]]


def test_http_takes_only_tls_and_a_users_password(launch, page, tmp_path, monkeypatch):
    keys = Keys(tmp_path)
    monkeypatch.setenv("PGPASSWORD", keys.password)
    cluster = launch(workers=1, **keys.flags())
    cluster.sql("CREATE TABLE t (id int)", "CREATE USER rita PASSWORD 'reads ü' ROLE reader")
    tls, own = ssl.create_default_context(cafile=keys.ca), cluster.workers[0].http
    for node in cluster.nodes:
        assert fetch(f"{node.http}/health", context=tls)[0] == fetch(f"{node.http}/ready", context=tls)[0] == 200
        with pytest.raises(Exception, match="reset|closed|\\x15"):
            fetch(f"{node.http.replace('https', 'http')}/health")
        for credentials, status in [(None, 401), ("rita:wrong", 401), ("nobody:reads ü", 401), ("rita:reads ü", 200)]:
            headers = (
                {"Authorization": f"Basic {base64.b64encode(credentials.encode()).decode()}"} if credentials else {}
            )
            assert fetch(f"{node.http}/metrics", context=tls, **headers)[0] == status
            assert fetch(f"{own}/api/sql", "SELECT 1", tls, **headers)[0] == status

    def sign_in(password):
        page.fill("[name=user]", "rita")
        page.fill("[name=password]", password)
        page.click("#sign-in button")

    page.goto(own)
    sign_in("wrong")
    expect(page.locator("#refusal")).to_contain_text("authentication failed")
    sign_in("reads ü")
    expect(page.locator("#summary")).to_contain_text("1 table")
    expect(run(page, "DROP TABLE t")).to_contain_text("42501")
    cluster.sql("DROP USER rita")
    expect(page.locator("#sign-in")).to_be_visible()
