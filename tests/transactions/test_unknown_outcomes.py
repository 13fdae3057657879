"""An error other than 40003 means that nothing happened, and a cancel takes away nothing that was confirmed."""

import contextlib
import re
import threading
import time

import psycopg

from harness import PATIENCE_S, in_background, outcome, patiently, until
from harness.answers import rows, sqlstate
from harness.bucket import Bucket, etcd
from harness.relay import Relay


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def cancel_a_view_that_was_read(stack, launch, heals_first):
    log = stack.enter_context(etcd())
    relay, is_open = stack.enter_context(Relay(log.port)), threading.Event()
    stack.callback(is_open.set)
    cluster = launch(workers=3, meta=f"etcd://127.0.0.1:{log.port}/cluster")
    cluster.restart(cluster.workers[0].name, meta=f"etcd://{relay.address}/cluster")
    other = lambda statement: patiently(lambda: cluster.sql(statement, worker=1))  # noqa: E731
    surely = lambda statement: until(lambda: sqlstate(cluster, statement, 1) is None, statement)  # noqa: E731
    surely("CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
    texts = ", ".join(f"repeat(chr({65 + index}), n) AS c{index}" for index in range(25))
    with cluster.connect() as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("SET backfill_rate_limit = 0")
        creation = in_background(outcome, connection, f"CREATE MATERIALIZED VIEW v AS SELECT {texts} FROM t")
        until(lambda: any("waiting for its backfill" in it for it in notices), "it waits")
        relay.drops = lambda *_: not is_open.wait(PATIENCE_S)
        surely("ALTER MATERIALIZED VIEW v SET backfill_rate_limit = DEFAULT")
        until(lambda: other("SELECT state FROM seamline.views") == [("ready",)], "it is ready")
        assert other("SELECT c0 FROM v") == [("A",)]
        surely("UPDATE t SET n = 60000000")
        until(lambda: other("SELECT state FROM seamline.views") == [("failed",)], "it has failed")
        if heals_first:
            is_open.set()
            within(20, creation.done)
        connection.cancel_safe()
        within(10, creation.done)
        is_open.set()
        answer = creation.result(PATIENCE_S)
    assert answer.sqlstate in (None, "40003"), f"the view had been read, yet: {answer.message}"


def test_a_create_that_is_cancelled_while_its_worker_lacks_the_log_doesnt_say_that_nothing_happened(stack, launch):
    cancel_a_view_that_was_read(stack, launch, heals_first=False)


def test_control_a_create_that_ends_once_its_worker_has_the_log_again(stack, launch):
    cancel_a_view_that_was_read(stack, launch, heals_first=True)


def two_exports(stack, launch, overlap):
    bucket = stack.enter_context(Bucket())
    cluster = launch(workers=1, external="s3://bucket/lake", environment=bucket.flags()["environment"])
    export = "COPY (SELECT {} AS n) TO 's3://bucket/lake/out.parquet'".format
    is_held, is_open = threading.Event(), threading.Event()

    def hold_the_first_upload(method, path):
        if overlap and method == "PUT" and "/lake/" in path and not is_held.is_set():
            is_held.set()
            is_open.wait(15)

    bucket.delay = hold_the_first_upload
    slow = in_background(sqlstate, cluster, export(1))
    until(lambda: is_held.is_set() or slow.done(), "the first export is under way")
    answers = {2: sqlstate(cluster, export(2))}
    is_open.set()
    answers[1] = slow.result(PATIENCE_S)
    cluster.sql("CREATE TABLE back (n int)", "COPY back FROM 's3://bucket/lake/out.parquet'")
    assert rows(cluster, "SELECT n FROM back") == sorted((n,) for n, error in answers.items() if error is None)


def test_of_two_exports_to_one_path_in_a_bucket_only_one_is_confirmed(stack, launch):
    two_exports(stack, launch, overlap=True)


def test_control_of_two_exports_in_turn_only_one_is_confirmed(stack, launch):
    two_exports(stack, launch, overlap=False)


def export_with_a_timeout(stack, launch, slow_request):
    bucket = stack.enter_context(Bucket())
    cluster = launch(workers=1, external="s3://bucket/lake", environment=bucket.flags()["environment"])
    bucket.drops = lambda _, data, is_request: time.sleep(2) if re.match(slow_request, data) else None
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '1s'")
        answer = outcome(connection, "COPY (SELECT 1 AS n) TO 's3://bucket/lake/out.parquet'")
    time.sleep(3)
    is_there = sqlstate(cluster, "CREATE TABLE back (n int); COPY back FROM 's3://bucket/lake/out.parquet'") is None
    assert answer.sqlstate == "40003" or is_there == (answer.sqlstate is None), (
        f"{answer.sqlstate}, and the file is there"
    )


def test_an_export_that_times_out_while_the_bucket_confirms_it_doesnt_say_that_nothing_happened(stack, launch):
    export_with_a_timeout(stack, launch, rb"(?s).*<CompleteMultipartUploadResult")


def test_control_an_export_that_times_out_while_it_uploads_leaves_no_file(stack, launch):
    export_with_a_timeout(stack, launch, rb"PUT /bucket/lake/")


def view_on_an_unfinished_one_survives(cluster, cancel):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)")
    names = "SELECT matviewname FROM pg_matviews"
    with cluster.connect() as first:
        first.execute("SET backfill_rate_limit = 0")
        creating = in_background(first.execute, "CREATE MATERIALIZED VIEW lower_view AS SELECT * FROM t")
        until(lambda: cluster.sql(names), "the first view is listed")
        try:
            cluster.create_view("upper_view", "SELECT count(*) FROM lower_view")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            first.cancel()
            return True
        first.cancel() if cancel else cluster.set_rate("DEFAULT", "lower_view")
        with contextlib.suppress(psycopg.Error):
            creating.result()
    return ("upper_view",) in cluster.sql(names)


def test_a_cancel_drops_no_view_whose_creation_was_confirmed_to_another_session(cluster):
    assert view_on_an_unfinished_one_survives(cluster, cancel=True)


def test_control_without_the_cancel_that_view_stays(cluster):
    assert view_on_an_unfinished_one_survives(cluster, cancel=False)


def test_an_export_of_uncommitted_rows_names_no_epoch(launch, tmp_path):
    cluster = launch(workers=1, external=tmp_path)
    cluster.sql(
        "CREATE TABLE t (n int)", "BEGIN", "INSERT INTO t VALUES (1)", f"COPY t TO '{tmp_path}/t.parquet'", "ROLLBACK"
    )
    assert b"seamline.epoch" not in (tmp_path / "t.parquet").read_bytes()
