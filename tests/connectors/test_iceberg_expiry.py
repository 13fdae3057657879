"""An Iceberg sink deletes nothing that it was asked to keep, whenever that was asked, and all the rest."""

import contextlib
import json
import threading

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.schema import Schema
from pyiceberg.table.sorting import SortField, SortOrder
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import LongType, NestedField, StringType

from harness import PATIENCE_S, until
from harness.iceberg_sink import UNAVAILABLE, Lake

HOUR_MS = 3_600_000


@pytest.fixture
def lake(stack, launch):
    lake = Lake(stack, launch)
    lake.launch(workers=1)
    return lake


def update(lake, times=1):
    for _ in range(times):
        lake.commit("UPDATE t SET n = n + 1")


def ids(lake):
    return [it.snapshot_id for it in lake.snapshots()]


def await_tidy(lake, count):
    until(lambda: len(ids(lake)) == count, f"{count} snapshots are left")
    until(lambda: lake.stored() == lake.needed(), "only the snapshots' files are left")


def ask(lake, *updates):
    """Changes the table, unconditionally."""
    identifier = {"namespace": ["shop"], "name": "v"}
    request = json.dumps({"identifier": identifier, "requirements": [], "updates": updates}).encode()
    url = lake.catalog.url("namespaces/{namespace}/tables/{table}", namespace="shop", table="v")
    status, answer = type(lake.front).forward(lake.front, url.removeprefix(lake.bucket.address), request)
    assert status == 200, answer


def ref(name, id, type="branch", **limits):
    limits = {limit.replace("_", "-"): value for limit, value in limits.items()}
    return {"action": "set-snapshot-ref", "ref-name": name, "type": type, "snapshot-id": id} | limits


def properties(name, value):
    return {"action": "set-properties", "updates": {name: str(value)}}


def without(name):
    return {"action": "remove-properties", "removals": [name]}


def test_the_limits_of_branches_and_of_the_table_are_kept(lake):
    lake.start(rows=10, keep_snapshots=2)
    for name, value, count in ("min-snapshots-to-keep", 4, 4), ("max-snapshot-age-ms", HOUR_MS, 6):
        ask(lake, properties(f"history.expire.{name}", value))
        update(lake, 4)
        await_tidy(lake, count)
        ask(lake, without(f"history.expire.{name}"))
        update(lake)
        await_tidy(lake, 2)

    ask(lake, ref("main", ids(lake)[-1], min_snapshots_to_keep=4))
    update(lake, 4)
    await_tidy(lake, 4)
    assert lake.table().refs()["main"].min_snapshots_to_keep == 4

    kept = ids(lake)
    ask(lake, ref("main", kept[-1]), ref("audit", kept[-1]))
    update(lake, 3)
    await_tidy(lake, 4 + 2)
    ask(lake, ref("audit", kept[-1], min_snapshots_to_keep=3, max_snapshot_age_ms=1))
    update(lake)
    await_tidy(lake, 3 + 2)
    assert ids(lake)[:3] == kept[1:] and all(lake.rows(id).total() == 10 for id in kept[1:])


def before_the_next(lake, request, act):
    """Acts once, while such a request of the sink's is on its way. Returns an event for that request's end."""
    done, first = threading.Event(), threading.Lock()

    def once(forward=lambda: None, *_):
        if is_first := first.acquire(blocking=False):
            act()
        answer = forward()
        done.set()
        return UNAVAILABLE if is_first and request == "expiry without an answer" else answer

    if request == "file":
        lake.bucket.delay = lambda method, _: method == "PUT" and once()
    else:
        setattr(lake.front, "on_commit" if request == "commit" else "on_expiry", once)
    return done


def test_what_is_set_during_a_round_is_kept(lake):
    lake.start(rows=10, keep_snapshots=2)
    update(lake)
    for request in "file", "commit", "expiry", "expiry without an answer":
        for kind in "tag", "branch", "gc":
            oldest = ids(lake)[0]
            rows = lake.rows(oldest)
            setting = properties("gc.enabled", "false") if kind == "gc" else ref("audit", oldest, kind)
            done = before_the_next(lake, request, lambda setting=setting: ask(lake, setting))
            update(lake)
            assert done.wait(PATIENCE_S)
            update(lake)
            assert lake.rows(oldest) == rows, (request, kind)
            assert kind == "gc" or lake.table().refs()["audit"].snapshot_id == oldest
            await_tidy(lake, 4 if kind == "gc" else 3)
            ask(lake, without("gc.enabled") if kind == "gc" else {"action": "remove-snapshot-ref", "ref-name": "audit"})
            update(lake, 2)
            await_tidy(lake, 2)
    for limit, request in enumerate(["file", "commit"], 5):
        setting = ref("main", ids(lake)[-1], min_snapshots_to_keep=limit)
        before_the_next(lake, request, lambda setting=setting: ask(lake, setting))
        update(lake, 2)
        assert lake.table().refs()["main"].min_snapshots_to_keep == limit
    assert len(ids(lake)) == 6 and lake.full_writes() == 1


def test_a_tag_that_an_expiry_has_met_outlasts_a_crash(lake):
    lake.start(rows=10, keep_snapshots=2)
    update(lake)
    oldest, crashed = ids(lake)[0], threading.Event()
    rows = lake.rows(oldest)

    def on_expiry(forward):
        lake.front.pass_commits()
        ask(lake, ref("audit", oldest, "tag"))
        lake.cluster.kill()
        answer = forward()
        crashed.set()
        return answer

    lake.front.on_expiry = on_expiry
    with contextlib.suppress(psycopg.OperationalError):
        lake.cluster.sql("UPDATE t SET n = n + 1")
    assert crashed.wait(PATIENCE_S) and "audit" not in lake.table().refs()
    lake.cluster.start()
    update(lake)
    await_tidy(lake, 3)
    assert lake.table().refs()["audit"].snapshot_id == oldest and lake.rows(oldest) == rows


def test_no_file_is_deleted_once_the_table_forbids_it(lake):
    lake.start(rows=10, keep_snapshots=2)
    update(lake)
    files, expired, forbidden = lake.stored(), threading.Event(), threading.Event()

    def forbid(_method, path):
        if expired.is_set() and "list-type" in path and not forbidden.is_set():
            ask(lake, properties("gc.enabled", "false"))
            forbidden.set()

    lake.front.on_expiry, lake.bucket.delay = lambda forward: (forward(), expired.set())[0], forbid
    update(lake)
    assert forbidden.wait(PATIENCE_S)
    update(lake)
    assert files < lake.stored()


def only_current(metadata):
    metadata["snapshots"] = [it for it in metadata["snapshots"] if it["snapshot-id"] == metadata["current-snapshot-id"]]


ODDITIES = [
    lambda it: it.pop("snapshots"),
    lambda it: it.update(snapshots=[]),
    only_current,
    lambda it: it.pop("refs"),
    lambda it: it["refs"].pop("audit"),
    lambda it: [snapshot.pop("sequence-number") for snapshot in it["snapshots"]],
]


def test_no_odd_answer_of_the_catalog_deletes_a_live_file(lake):
    lake.start(rows=10, keep_snapshots=2)
    ask(lake, ref("audit", tagged := ids(lake)[0], "tag"))
    update(lake, 2)
    forward = lake.front.forward
    for oddity in ODDITIES:
        answers = []

        def altered(path, body, oddity=oddity, answers=answers):
            """From the commit's answer on."""
            status, answer = forward(path, body)
            if (body or answers) and "metadata" in (parsed := json.loads(answer)):
                oddity(parsed["metadata"])
                answers.append(answer := json.dumps(parsed).encode())
            return status, answer

        lake.front.forward = altered
        update(lake)
        until(lambda answers=answers: lake.cluster.sql("FLUSH") or len(answers) > 3, "the sink has gone on")
        lake.front.forward = forward
        assert tagged in ids(lake) and all(lake.rows(id).total() == 10 for id in ids(lake))
        update(lake)
        await_tidy(lake, 3)


def test_an_unreadable_snapshot_spares_only_the_files_before_it(lake):
    lake.start(rows=10, keep_snapshots=2)
    table = lake.table()
    table.append(pa.table({"id": pa.array([-1], pa.int32()), "n": [1], "note": ["other"]}))
    other = table.current_snapshot()
    lake.settle()
    lake.delete(other.manifest_list)
    update(lake, 6)

    def commits():
        return {int(name.split("-")[6]) for name in lake.stored()}

    last = lake.table().metadata.last_sequence_number
    until(lambda: commits() == {1, last - 1, last}, "the files of the expired snapshots are deleted")


def test_a_sorted_table_is_taken_over(lake):
    schema = Schema(NestedField(1, "id", LongType()), NestedField(2, "note", StringType()))
    lake.catalog.create_table("shop.v", schema, sort_order=SortOrder(SortField(1, IdentityTransform())))
    lake.start(rows=10, take_over="true")
    update(lake)
    lake.check_all_readers()
