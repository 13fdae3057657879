"""What an earlier release failed to store, no upgrade can bring back. journal/undecidable.md has the proofs."""

import pyarrow as pa
import pytest

from harness import Stream, known_issue, patiently, refused, shows_bug
from harness.releases import first_release, previous_release
from test_fencing_tokens import SCHEMA, send


def restart(cluster):
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")


def test_a_view_that_has_lost_its_last_literal_says_what_to_do(launch):
    with previous_release():
        cluster = launch(workers=1)
    cluster.sql("CREATE VIEW b AS SELECT interval(0) '2 days'")
    cluster.kill()
    stored = b"".join(file.read_bytes() for file in (cluster.folder / "store").rglob("*") if file.is_file())
    assert b"SELECT interval(0)" in stored and b"2 days" not in stored
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    with refused("55000", "create it again"):
        cluster.sql("SELECT * FROM b")
    cluster.sql("CREATE OR REPLACE VIEW b AS SELECT interval(0) '2 days'")
    assert cluster.value("SELECT * FROM b").days == 2


@known_issue(
    "a plain view of the first release keeps the meaning that its upgrade to 586a21a3 gave a `*` in a subquery"
)
def test_a_star_in_a_subquery_keeps_its_columns_through_two_upgrades(launch):
    with first_release():
        cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int DEFAULT 1)")
    cluster.sql("CREATE VIEW v AS SELECT b::bigint FROM (SELECT * FROM pg_attrdef) d (a, b)")
    assert cluster.value("SELECT * FROM v") == 1
    with previous_release():
        restart(cluster)
    restart(cluster)
    with shows_bug():
        assert cluster.value("SELECT * FROM v") == 1


def test_a_batch_that_the_first_release_applied_is_skipped_when_it_is_sent_again(launch):
    with first_release():
        cluster = launch(workers=1)
    cluster.sql("CREATE TABLE log (n bigint)")
    send(Stream(cluster, "log", SCHEMA), 1, 1)
    restart(cluster)
    send(Stream(cluster, "log", SCHEMA), 1, 1)
    assert cluster.sql("SELECT * FROM log") == [(1,)]
