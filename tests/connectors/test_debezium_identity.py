"""Without schemas, a deletion by an index that the table doesn't list looks like one of the key 0."""

import pytest

from connectors.test_debezium import TOPIC, WITHOUT_SCHEMAS
from harness import Upstream, debezium, patiently, until
from harness.debezium import KEEPS_NULLS


@pytest.mark.parametrize("n", [11, 0])
def test_a_deletion_by_an_unlisted_zero_removes_no_other_row(stack, tansu, launch, tmp_path, n):
    cluster, upstream = launch(workers=1), stack.enter_context(Upstream())
    upstream.sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL UNIQUE, m int NOT NULL DEFAULT 7)",
        "ALTER TABLE t REPLICA IDENTITY USING INDEX t_n_key",
        f"INSERT INTO t VALUES (0, 10, 1), (1, {n}, 1)",
    )
    tansu.create(TOPIC, 1)
    stack.enter_context(debezium.running(upstream, tansu, tmp_path, **WITHOUT_SCHEMAS))
    cluster.sql(
        f"CREATE TABLE t (id int PRIMARY KEY, m int) {tansu.source(TOPIC, format='debezium-json', **KEEPS_NULLS)}"
    )
    upstream.sql("DELETE FROM t WHERE id = 1")
    until(lambda: patiently(cluster.sql, "SELECT 1 FROM seamline.source_offsets WHERE last_offset >= 3"), "all is read")
    if not cluster.sql("SELECT reason FROM t_rejected"):
        ids = cluster.sql("SELECT id FROM t")
        assert ids == [(0,)]
