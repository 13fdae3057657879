"""Backfill-only workers store and merge a new view's state, and can be killed at any moment."""

from harness import until
from harness.cluster import patiently

ROWS = 1_200_000
LOG = {"SEAMLINE_LOG": "warn,seamline=info,seamline_dataflow::backfill::offload=debug"}
VIEWS = {
    "joined": "SELECT b.id, b.cents, o.cents AS other FROM bids b JOIN bids o ON o.id = b.ship",
    "grouped": "SELECT ship, sum(cents) AS cents, max(id) AS other FROM bids GROUP BY 1",
}


def test_views_are_exact_after_the_builders_that_stored_their_rows_are_killed(launch):
    cluster = launch(workers=2, threads=1, memory="128MiB", partitions=64, environment=LOG)
    cluster.sql("CREATE TABLE bids (id bigint PRIMARY KEY, ship bigint, cents bigint)")
    for low in range(0, ROWS, 100_000):
        series = f"generate_series({low}::bigint, {low + 99_999}) g"
        cluster.sql(f"INSERT INTO bids SELECT g, g * 7919 % {ROWS // 2}, g * g % 1000003 FROM {series}")
    builders = [cluster.start_newcomer(f"builder-{number}", backfill_only=True, threads=2) for number in range(2)]
    until(lambda: cluster.value("SELECT count(*) FROM seamline.nodes WHERE state = 'backfill-only'") == 2, "both are listed")

    for (name, query), builder in zip(VIEWS.items(), builders, strict=True):
        before = len(cluster.logged("that a scanner has stored"))
        cluster.create_view(name, query, broadcast_joins="never")
        until(lambda before=before: len(cluster.logged("that a scanner has stored")) > before, "a builder has stored rows")
        builder.process.kill()
        cluster.sql("UPDATE bids SET cents = cents + 1 WHERE id < 1000")
        cluster.await_ready(name)

    # Now only the store has what the builders wrote.
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    for name, query in VIEWS.items():
        sums = "SELECT count(*), sum(cents), sum(other), sum(cents * (other % 7))"
        assert patiently(cluster.sql, f"{sums} FROM {name}") == cluster.sql(f"{sums} FROM ({query}) q")
