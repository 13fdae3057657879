"""A view with a reader can be replaced any number of times."""

import pytest

from harness import known_issue, shows_bug


@pytest.mark.parametrize("renames", [False, pytest.param(True, marks=known_issue("dropped columns keep their places"))])
def test_a_wide_view_can_be_replaced_again_and_again(launch, renames):
    """Its five versions have 2,000 columns in all, and a query may have 1,600."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n bigint)", "INSERT INTO t VALUES (1, 1)")

    def replace(version):
        columns = ", ".join(f"n + {version} AS c{version if renames else 4}_{it}" for it in range(400))
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, {columns} FROM t")

    replace(0)
    cluster.sql("CREATE MATERIALIZED VIEW reader AS SELECT count(id) FROM v")
    with shows_bug("54011"):
        for version in range(1, 5):
            replace(version)
    assert cluster.value("SELECT c4_0 FROM v") == 5
