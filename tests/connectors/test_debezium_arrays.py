"""A null that Debezium may have sent for a large array is rejected, until an option declares that it is NULL."""

import pytest

from harness import refused
from harness.debezium import KEEPS_NULLS, OMITTED, TEXT, Debezium, struct
from harness.kafka import Topic, await_offsets

LARGE = [f"10.0.{n // 256}.{n % 256}" for n in range(2000)]
STRINGS = {"type": "array", "items": TEXT}
NUMBERS = list(range(2000))
EVENTS, BARE = Debezium(a=STRINGS), Debezium(schemas=False)


class Table(Topic):
    """The table `t` of an `id` and an array `a`, and its topic."""

    def __init__(self, cluster, mock, format, type="text[]", **options):
        super().__init__(cluster, mock, format=format, **KEEPS_NULLS, **options)
        self.follow(f"id int PRIMARY KEY, a {type}")

    def reasons(self):
        return [reason for (reason,) in self.cluster.sql("SELECT reason FROM t_rejected")]

    def check_blocked(self):
        with refused("22000", "REPLICA IDENTITY FULL"):
            self.cluster.sql("SELECT * FROM t")


@pytest.fixture
def follow(mock, launch):
    return lambda format="debezium-json", **options: Table(launch(workers=2), mock, format, **options)


def flat(id, a):
    schema = struct("db.public.t.Value", {"id": {"type": "int32"}, "a": STRINGS})
    return {"id": id}, {"schema": schema, "payload": {"id": id, "a": a}}


def tombstone(id):
    return {"id": id}, None


def test_a_large_array_of_strings_turns_null_only_if_it_is_declared_to_be_text(follow):
    table = follow()
    table.send(EVENTS.at(1).insert(id=1, a=LARGE))
    table.restart()
    table.send(EVENTS.at(2).update(id=1, a=None))
    table.check_blocked()
    with refused("22023", "no array of text"):
        table.cluster.sql("ALTER TABLE t SET (text_arrays = 'id')")
    table.cluster.sql("ALTER TABLE t SET (text_arrays = 'a')")
    assert table.rows() == [(1, None)]


@pytest.mark.parametrize("type", ["jsonb", "text"])
@pytest.mark.parametrize("format", ["debezium-json", "upsert-json"])
def test_without_schemas_a_large_array_is_doubted_in_any_column_but_a_large_string_is_not(follow, format, type):
    table = follow(format, type=type, replica_identity="default")
    update = BARE.update if format == "debezium-json" else lambda **row: ({"id": row["id"]}, row)
    table.send(update(id=1, a=str(NUMBERS)), update(id=1, a=None))
    assert table.rows() == [(1, None)]
    table.send(update(id=1, a=NUMBERS), update(id=1, a=None))
    table.check_blocked()


def test_a_large_array_from_before_the_topic_was_attached_does_not_turn_null(cluster, mock):
    cluster.sql(
        "CREATE TABLE t (id int PRIMARY KEY, a text[])", f"INSERT INTO t VALUES (1, ARRAY{LARGE}), (2, '{{x}}')"
    )
    cluster.sql(f"ALTER TABLE t SET {mock.source('t', format='debezium-json').removeprefix('WITH ')}")
    mock.send("t", [EVENTS.at(id).update(id=id, a=None) for id in (1, 2)])
    await_offsets(cluster, {"t/0": 1})
    assert cluster.sql("SELECT source_offset FROM t_rejected ORDER BY 1") == [(0,), (1,)]


def test_without_schemas_a_document_from_before_the_topic_was_attached_may_be_an_array(cluster, mock):
    topic = Topic(cluster, mock, format="debezium-json")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, a jsonb)", f"INSERT INTO t VALUES (1, '{NUMBERS}')")
    topic.attach()
    topic.send(BARE.at(1).update(id=1, a=None))
    with refused("22000", "REPLICA IDENTITY FULL"):
        topic.rows()


def test_a_placeholder_shows_that_null_is_null(follow):
    table = follow()
    table.send(EVENTS.at(1).insert(id=1, a=LARGE), EVENTS.at(2).update(id=1, a=[OMITTED]))
    table.restart()
    table.send(EVENTS.at(3).update(id=1, a=None))
    assert table.rows() == [(1, None)]


@pytest.mark.parametrize("type", ["text[]", "jsonb", "text"])
@pytest.mark.parametrize("op", ["c", "u", "flattened"])
def test_a_null_array_needs_a_declaration_though_no_large_one_was_seen(follow, op, type):
    """Compaction may have removed that, and an insertion may be half of a change of key."""
    table = follow("upsert-json" if op == "flattened" else "debezium-json", type=type)
    table.send(flat(1, None) if op == "flattened" else EVENTS.at(1).event(op, after={"id": 1, "a": None}))
    table.check_blocked()
    table.cluster.sql("ALTER TABLE t SET (replica_identity = 'full')")
    assert table.rows() == [(1, None)]


def test_a_null_array_in_a_snapshot_is_null(follow):
    table = follow()
    table.send(EVENTS.at(1).event("r", after={"id": 1, "a": None}), EVENTS.at(2).insert(id=2, a=LARGE))
    assert table.rows() == [(1, None), (2, LARGE)]


def test_an_array_is_doubted_once_it_is_added_or_its_declaration_is_reset(follow):
    table, events = follow(replica_identity="full"), Debezium(a=STRINGS, b=STRINGS)
    table.cluster.sql("ALTER TABLE t ADD b text[]", "ALTER TABLE t RESET (replica_identity)")
    table.send(events.at(1).update(id=1, a=[], b=None))
    table.check_blocked()


def test_without_schemas_a_null_may_be_an_array_of_bits_under_any_identity(follow):
    table = follow(replica_identity="full")
    table.send(BARE.at(1).event("r", after={"id": 1, "a": None}))
    with refused("22000", "text_arrays = 'a'"):
        table.rows()
    table.cluster.sql("ALTER TABLE t SET (text_arrays = 'a')")
    assert table.rows() == [(1, None)]


@pytest.mark.parametrize("format", ["debezium-json", "upsert-json"])
def test_an_added_array_that_messages_lack_may_be_one_that_debezium_leaves_out(follow, format):
    table = follow(format)
    table.cluster.sql("ALTER TABLE t ADD b int[]")
    table.send(flat(1, []) if format == "upsert-json" else EVENTS.at(1).insert(id=1, a=[]))
    with refused("22000", "partial_columns = 'b'"):
        table.rows()
    table.cluster.sql("ALTER TABLE t SET (partial_columns = 'b')")
    assert table.rows() == [(1, [], None)]


@pytest.mark.parametrize("type, large", [("text[]", LARGE), ("float8[]", NUMBERS)], ids=["text", "floats"])
def test_a_table_that_skips_rejects_loses_no_update_to_a_doubt(follow, type, large):
    table = follow(on_error="skip", type=type)
    table.send(BARE.at(1).insert(id=1, a=large), BARE.at(2).update(id=1, a=None), BARE.at(3).update(id=1, a=None))
    assert table.rows() == [(1, None)]
    [reason] = table.reasons()
    assert "was stored" in reason and "replica_identity = 'full'" in reason and reason.endswith("bigint[]")


def test_a_table_that_skips_rejects_loses_no_update_with_a_schema_either(follow):
    table = follow(on_error="skip")
    table.send(EVENTS.at(1).insert(id=1, a=LARGE), EVENTS.at(2).update(id=1, a=None))
    assert table.rows() == [(1, None)]


@pytest.mark.parametrize("deletion_first", [True, False])
@pytest.mark.parametrize("format", ["debezium-json", "upsert-json"])
def test_a_table_that_skips_rejects_applies_a_change_of_key_beside_a_reject(follow, format, deletion_first):
    table = follow(format, on_error="skip")
    old, deletion, new = flat(1, LARGE), [tombstone(1)], flat(2, None)
    if format == "debezium-json":
        old, deletion = EVENTS.at(1).insert(id=1, a=LARGE), EVENTS.at(2).delete(id=1, a=None)
        new = EVENTS.insert(id=2, a=None)
    table.send(old)
    for messages, partition in [(deletion, 0), ([new], 1)][:: 1 if deletion_first else -1]:
        table.send(*messages, partition=partition)
    assert table.rows() == [(2, None)]
    (reason,) = table.reasons()
    assert "REPLICA IDENTITY FULL" in reason


def test_without_schemas_a_large_array_of_integers_turns_null_only_if_its_type_is_declared(follow):
    table = follow(type="int[]")
    table.send(BARE.at(1).insert(id=1, a=NUMBERS), BARE.at(2).update(id=1, a=None))
    table.check_blocked()
    table.cluster.sql("ALTER TABLE t SET (integer_arrays = 'a')")
    assert table.rows() == [(1, None)]


@pytest.mark.parametrize("type", ["float8[]", "int[]"])
@pytest.mark.parametrize("sign", ["placeholder", "__op", "__deleted", "header", "key", "option"])
def test_flattened_events_without_schemas_are_doubted_at_any_sign_of_debezium(follow, mock, sign, type):
    """Only the first message has the sign; or, if it is the placeholder, only the last."""
    table = follow(
        "upsert-json", type=f"{type}, note text", **{"replica_identity": "default"} if sign == "option" else {}
    )
    key = {"schema": EVENTS.key_schema, "payload": {"id": 1}} if sign == "key" else {"id": 1}
    fields = {"__op": {"__op": "r"}, "__deleted": {"__deleted": "false"}}.get(sign, {})
    headers = {"trace": "1"} | ({"__debezium.context.taskId": "0"} if sign == "header" else {})
    table.send((key, {"id": 1, "a": NUMBERS, "note": "x"} | fields), headers=headers)
    table.restart()
    table.send(({"id": 1}, {"id": 1, "a": None, "note": OMITTED if sign == "placeholder" else "y"}))
    table.check_blocked()


@pytest.mark.parametrize("rest", [lambda id: {"id": id, "__op": 0}, lambda _: {}], ids=["another __op", "no key"])
def test_another_producers_large_arrays_turn_null_and_change_their_keys(follow, rest):
    table = follow("upsert-json", type="float8[]")
    rows = [({"id": id}, {"a": a} | rest(id)) for id, a in [(1, NUMBERS), (1, None), (2, NUMBERS), (3, None)]]
    table.send(*rows[:3], tombstone(2), rows[3], headers={"trace": "1"})
    table.send(tombstone(4), partition=1)
    assert (table.rows(), table.reasons()) == ([(1, None), (3, None)], [])


def test_large_arrays_in_messages_just_like_flattened_events_turn_null_once_that_is_declared(follow):
    table = follow("upsert-json", type="float8[]")
    rows = [({"id": id}, {"id": id, "a": a}) for id, a in [(1, NUMBERS), (1, None), (2, NUMBERS), (3, None)]]
    table.send(*rows[:3], tombstone(2), rows[3], headers={"trace": "1"})
    table.send(*(({"id": 4}, {"id": 4, "a": a}) for a in ([1], None)), tombstone(4), partition=1)
    table.send(*(({"id": 5}, {"a": a}) for a in ([1], None)), tombstone(5), partition=1)
    assert ["If Debezium doesn't write this topic" in reason for reason in table.reasons()] == [True] * 2
    table.check_blocked()
    table.cluster.sql("ALTER TABLE t SET (replica_identity = 'full')")
    assert (table.rows(), table.reasons()) == ([(1, None), (3, None)], [])


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("order", ["in one partition", "deletion first", "insertion first", "insertion before all"])
@pytest.mark.parametrize("format", ["debezium-json", "upsert-json"])
def test_a_change_of_key_without_headers_blocks_reads_until_its_row_is_sent_whole(follow, format, order, restarts):
    table = follow(format)
    old, deletion, new, whole = flat(1, LARGE), [tombstone(1)], flat(2, None), flat(2, LARGE)
    if format == "debezium-json":
        old, deletion = EVENTS.at(1).insert(id=1, a=LARGE), EVENTS.at(2).delete(id=1, a=None)
        new, whole = EVENTS.insert(id=2, a=None), EVENTS.at(3).update(id=2, a=LARGE)
    partition = int(order != "in one partition")
    steps = [([old], 0), (deletion, 0)]
    steps.insert({"insertion before all": 0, "insertion first": 1}.get(order, 2), ([new], partition))
    for step, (messages, to) in enumerate(steps):
        if restarts and step == 2:
            table.restart()
        table.send(*messages, partition=to)
    table.check_blocked()

    table.send(whole, partition=partition)
    assert table.rows() == [(2, LARGE)]


def test_a_deletion_is_in_doubt_where_another_worker_may_read_the_new_key(follow):
    table = follow(key_partitioning="fixed")
    table.send(EVENTS.at(2).insert(id=2, a=None), partition=1)
    table.send(EVENTS.at(1).insert(id=1, a=LARGE), *EVENTS.at(2).delete(id=1, a=None))
    table.check_blocked()


def test_another_producers_small_arrays_turn_null(follow):
    table = follow("upsert-json")
    table.send(*(({"id": 1}, {"id": 1, "a": a}) for a in (["x"], None)))
    assert table.rows() == [(1, None)]
