"""`/api/sql` runs a string again after a conflict, as the SQL port does."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients.test_watching import fetch


@pytest.mark.parametrize("string", ["{}", "BEGIN; {}; COMMIT"])
def test_conflicting_strings_each_take_effect_once(cluster, string):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE TABLE log (n int)")
    sql = "INSERT INTO log VALUES (1); FLUSH; " + string.format("UPDATE t SET n = n + 1; SELECT n FROM t")
    with ThreadPoolExecutor(2) as pool:
        answers = list(pool.map(lambda _: json.loads(fetch(cluster.workers[0].http + "/api/sql", sql)[1]), range(20)))
    assert [it["error"] for it in answers] == [None] * 20
    assert sorted(int(n) for it in answers for result in it["results"] for [n] in result["rows"]) == list(range(1, 21))
    assert cluster.sql("SELECT n, (SELECT count(*) FROM log) FROM t") == [(20, 20)]
