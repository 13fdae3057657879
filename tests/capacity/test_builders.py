"""Backfill-only workers store and merge a new view's state, and can be killed at any moment."""

from harness import until
from harness.cluster import patiently

ROWS = 1_200_000
LOG = {"SEAMLINE_LOG": "warn,seamline=info,seamline_dataflow::backfill::offload=debug"}
VIEWS = {
    "joined": "SELECT b.id, b.cents, o.cents AS other FROM bids b JOIN bids o ON o.id = b.ship",
    "grouped": "SELECT ship, sum(cents) AS cents, max(id) AS other FROM bids GROUP BY 1",
}


def expected_rows(updates):
    """The columns `cents` and `other` of each view. Two bids, half the table apart, share a ship."""
    half, cents = ROWS // 2, [n * n % 1000003 + (updates if n < 1000 else 0) for n in range(ROWS)]
    return {
        "joined": [(cents[n], cents[n * 7919 % half]) for n in range(ROWS)],
        "grouped": [(cents[n] + cents[n + half], n + half) for n in range(half)],
    }


def test_views_are_exact_after_the_builders_that_stored_their_rows_are_killed(launch):
    cluster = launch(workers=2, threads=1, memory="128MiB", partitions=64, environment=LOG)
    cluster.sql("CREATE TABLE bids (id bigint PRIMARY KEY, ship bigint, cents bigint)")
    for low in range(0, ROWS, 100_000):
        series = f"generate_series({low}::bigint, {low + 99_999}) g"
        cluster.sql(f"INSERT INTO bids SELECT g, g * 7919 % {ROWS // 2}, g * g % 1000003 FROM {series}")

    def stored_steps():
        return len(cluster.logged("that a scanner has stored"))

    for name, query in VIEWS.items():
        builder, before = cluster.start_newcomer(f"for-{name}", backfill_only=True, threads=4), stored_steps()
        listing = f"SELECT 1 FROM seamline.nodes WHERE name = 'for-{name}' AND state = 'backfill-only'"
        until(lambda listing=listing: cluster.sql(listing), "the builder is listed")
        cluster.create_view(name, query, broadcast_joins="never")
        until(lambda before=before: stored_steps() > before, "the builder has stored rows")
        builder.process.kill()
        cluster.sql("UPDATE bids SET cents = cents + 1 WHERE id < 1000")
        cluster.await_ready(name)

    # Now only the store has what the builders wrote.
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    for name, rows in expected_rows(updates=len(VIEWS)).items():
        sums = f"SELECT count(*), sum(cents) AS a, sum(other) AS b, sum(cents * (other % 7)) AS c FROM {name}"
        expected = (len(rows), *map(sum, zip(*((c, other, c * (other % 7)) for c, other in rows), strict=True)))
        assert patiently(cluster.sql, sums) == [expected]
