"""A token from `next_offset` orders a producer's streams, however late one of them arrives."""

import contextlib
import json

import pyarrow as pa
import pytest
from pyarrow import flight

from harness import Stream, patiently, until
from harness.releases import release_of_format_30

SCHEMA = pa.schema([("n", pa.int64())])


def new_token(cluster, table="log"):
    question = json.dumps({"table": table, "producer": "p"}).encode()
    with contextlib.suppress(flight.FlightUnavailableError):
        [answer] = flight.connect(cluster.workers[0].flight).do_action(("next_offset", question))
        return json.loads(answer.body.to_pybytes())["token"]


def send(stream, offset, n):
    with contextlib.suppress(flight.FlightError):
        stream.send(offset, [(n,)])
    stream.await_offset(offset)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_stream_that_arrives_after_its_successor_is_fenced(launch, restarts):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE log (n bigint)")
    older, newer = (until(lambda: new_token(cluster), "it has a token") for _ in range(2))
    if restarts:
        cluster.kill()
        cluster.start()
        patiently(cluster.sql, "FLUSH")
    successor = Stream(cluster, "log", SCHEMA, token=newer)
    send(successor, 1, 1)
    for worker in range(2):
        with pytest.raises(pa.ArrowException, match="has taken over"):
            send(Stream(cluster, "log", SCHEMA, worker=worker, token=older), 2, 666)
    send(successor, 2, 2)
    assert cluster.sql("SELECT n FROM log ORDER BY n") == [(1,), (2,)]


def test_a_token_of_a_table_that_has_been_replaced_fences_nothing(launch):
    cluster, tokens = launch(workers=2), []
    for _ in range(2):
        cluster.sql("DROP TABLE IF EXISTS log; CREATE TABLE log (n bigint)")
        tokens.append(until(lambda: new_token(cluster), "it has a token"))
    successor = Stream(cluster, "log", SCHEMA, token=tokens[1])
    send(successor, 1, 1)
    with pytest.raises(pa.ArrowException, match="has taken over"):
        send(Stream(cluster, "log", SCHEMA, token=tokens[0]), 2, 666)
    send(successor, 2, 2)
    assert cluster.sql("SELECT n FROM log ORDER BY n") == [(1,), (2,)]


def test_tokens_keep_their_order_on_a_table_that_has_given_out_none(launch):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE log (n bigint)")
    older, newer = (until(lambda: new_token(cluster), "it has a token") for _ in range(2))
    cluster.sql("DROP TABLE log; CREATE TABLE log (n bigint)")
    send(Stream(cluster, "log", SCHEMA, token=newer), 1, 1)
    with pytest.raises(pa.ArrowException, match="has taken over"):
        send(Stream(cluster, "log", SCHEMA, token=older), 2, 666)
    send(Stream(cluster, "log", SCHEMA, token=until(lambda: new_token(cluster), "it has a token")), 2, 2)
    assert cluster.sql("SELECT n FROM log ORDER BY n") == [(1,), (2,)]


SWAP = "ALTER TABLE log RENAME TO tmp; ALTER TABLE other RENAME TO log; ALTER TABLE tmp RENAME TO other"


@pytest.mark.parametrize("restarts", [False, True])
def test_the_newer_token_wins_after_tables_are_swapped_back(launch, restarts):
    cluster, tokens = launch(workers=2), []
    cluster.sql("CREATE TABLE log (n bigint); CREATE TABLE other (n bigint)")
    for _ in range(2):
        tokens.append(until(lambda: new_token(cluster), "it has a token"))
        cluster.sql(SWAP)
    cluster.sql("DROP TABLE other")
    if restarts:
        cluster.kill()
        cluster.start()
        patiently(cluster.sql, "FLUSH")
    with pytest.raises(pa.ArrowException, match="has taken over"):
        send(Stream(cluster, "log", SCHEMA, token=tokens[0]), 1, 666)
    send(Stream(cluster, "log", SCHEMA, token=tokens[1]), 1, 1)
    assert cluster.sql("SELECT n FROM log") == [(1,)]


def test_a_stream_that_stays_open_through_two_swaps_writes_nothing_after_its_successor(launch):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE log (n bigint); CREATE TABLE other (n bigint)")
    older = Stream(cluster, "log", SCHEMA, token=until(lambda: new_token(cluster), "it has a token"))
    send(older, 1, 1)
    cluster.sql(SWAP)
    until(lambda: new_token(cluster), "its successor has a token")
    cluster.sql(SWAP)
    with pytest.raises(flight.FlightUnavailableError, match="connect again"):
        send(older, 2, 666)
    assert cluster.sql("FLUSH", "SELECT n FROM log") == [(1,)]


def test_a_token_that_a_table_brings_along_fences_older_ones_of_its_new_name(launch):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE log (n bigint); CREATE TABLE other (n bigint)")
    older = until(lambda: new_token(cluster), "it has a token")
    newer = until(lambda: new_token(cluster, "other"), "its successor has one")
    cluster.sql(SWAP)
    send(Stream(cluster, "log", SCHEMA, token=newer), 1, 1)
    cluster.sql(SWAP)
    with pytest.raises(pa.ArrowException, match="has taken over"):
        send(Stream(cluster, "log", SCHEMA, token=older), 1, 666)


def restart(cluster):
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")


MEANWHILE = {
    "nothing": lambda _: None,
    "restart": restart,
    "upgrade": restart,
    "truncation": lambda cluster: (cluster.sql("TRUNCATE log"), restart(cluster)),
    "replacement": lambda cluster: cluster.sql("DROP TABLE log; CREATE TABLE log (n bigint)"),
}


@pytest.mark.parametrize("event", MEANWHILE)
def test_a_producer_that_has_had_a_token_writes_nothing_without_one(launch, event):
    with release_of_format_30() if event == "upgrade" else contextlib.nullcontext():
        cluster = launch(workers=2)
    cluster.sql("CREATE TABLE log (n bigint)")
    token = until(lambda: new_token(cluster), "it has a token")
    MEANWHILE[event](cluster)
    for offset in 1, 2:
        for worker in range(2):
            with pytest.raises(pa.ArrowException, match=r"(?is)aborted.*put the token from next_offset"):
                send(Stream(cluster, "log", SCHEMA, worker=worker), offset, 666)
        if offset == 1:
            successor = Stream(cluster, "log", SCHEMA, token=token)
        send(successor, offset, offset)
    send(Stream(cluster, "log", SCHEMA, producer="never asked"), 1, 3)
    assert cluster.sql("SELECT n FROM log ORDER BY n") == [(1,), (2,), (3,)]


def test_a_token_ends_an_open_stream_without_one(launch):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE log (n bigint)")
    send(older := Stream(cluster, "log", SCHEMA), 1, 1)
    until(lambda: new_token(cluster), "its successor has a token")
    with pytest.raises(pa.ArrowException, match="has taken over"):
        send(older, 2, 666)
    assert cluster.sql("FLUSH", "SELECT n FROM log") == [(1,)]


def test_a_stream_without_a_token_outlasts_two_swaps_unless_its_producer_got_one_between_them(launch):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE log (n bigint); CREATE TABLE other (n bigint)")
    send(older := Stream(cluster, "log", SCHEMA), 1, 1)
    cluster.sql(SWAP, SWAP)
    send(older, 2, 2)
    cluster.sql(SWAP)
    until(lambda: new_token(cluster), "its successor has a token")
    cluster.sql(SWAP)
    with pytest.raises(pa.ArrowException, match="put the token from next_offset"):
        send(older, 3, 666)
    assert cluster.sql("FLUSH", "SELECT n FROM log ORDER BY n") == [(1,), (2,)]
