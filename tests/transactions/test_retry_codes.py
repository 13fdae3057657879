"""`57P03` tells a client to send its request again, so no request gets it of which a part is committed."""

import signal

from harness import in_background, outcome, patiently, until

#: What comes between two writes, and whether it commits the first.
MIDDLES = {
    "SELECT * FROM total": True,
    "SELECT * FROM total; BEGIN": True,
    "COMMIT": True,
    "SELECT * FROM payments": False,
}


def test_a_string_that_meets_an_outage_says_whether_it_has_committed_a_part(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE payments (id int)", "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM payments")

    def run(id, middle):
        with cluster.connect() as connection:
            first, last = (f"INSERT INTO payments VALUES ({it})" for it in [id, -1])
            return outcome(connection, f"{first}; {middle}; SELECT pg_sleep(6); {last}; COMMIT").sqlstate

    leader, strings = cluster.leader(), [in_background(run, *it) for it in enumerate(MIDDLES)]
    until(lambda: cluster.value("SELECT count(*) FROM payments") == 3, "the strings have committed their first parts")
    cluster.stop(leader, signal.SIGKILL)
    assert [it.result() for it in strings] == [
        "40000" if has_committed else "57P03" for has_committed in MIDDLES.values()
    ]
    cluster.revive(leader)
    patiently(cluster.sql, "FLUSH")
    assert patiently(cluster.sql, "SELECT id FROM payments ORDER BY id") == [(0,), (1,), (2,)]
