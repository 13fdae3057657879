"""Defaults that may stand for NULL, and intervals without their months: in new tables, and those of format 30."""

from datetime import timedelta

import pytest

from harness import outcome, patiently, refused, until
from harness.debezium import INT, TEXT, Debezium, struct
from harness.kafka import Topic
from harness.releases import release_of_format_30, release_of_format_31

DURATION = {"type": "int64", "name": "io.debezium.time.MicroDuration"}
ISO_INTERVAL = {"type": "string", "name": "io.debezium.time.Interval"}
FLOATS = {"type": "array", "items": {"type": "double"}}
MONTH_MICROS = 2_629_800_000_000
BARE = Debezium(schemas=False)


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


def flattened(type, value):
    return {"id": 1}, {"schema": struct("db.public.t.Value", {"id": INT, "v": type}), "payload": {"id": 1, "v": value}}


@pytest.mark.parametrize(
    "format, message, headers",
    [
        ("debezium-json", BARE.at(1).insert(id=1, v=7), None),
        ("debezium-json", BARE.at(1).event("r", after={"id": 1, "v": 7}), None),
        ("upsert-json", ({"id": 1}, {"id": 1, "v": 7, "__op": "c"}), None),
        ("json", {"id": 1, "v": 7}, {"__debezium.context.taskId": "0"}),
    ],
    ids=["insertion", "snapshot", "flattened", "header"],
)
def test_without_schemas_a_value_may_be_a_default_until_that_is_declared(cluster, mock, format, message, headers):
    topic = Topic(cluster, mock, format=format)
    topic.follow("id int PRIMARY KEY, v int")
    topic.send(message, headers=headers)
    with refused("22000", "replace_null_with_default = 'false'"):
        topic.rows()
    cluster.sql("ALTER TABLE t SET (replace_null_with_default = 'false')")
    assert topic.rows() == [(1, 7)]


def test_without_schemas_a_null_and_a_column_that_cannot_be_null_need_no_declaration(cluster, mock):
    topic = Topic(cluster, mock, format="debezium-json")
    topic.follow("id int PRIMARY KEY, v int NOT NULL, note text")
    topic.send(BARE.at(1).insert(id=1, v=7, note=None))
    assert topic.rows() == [(1, 7, None)]


@pytest.mark.parametrize(
    "format, type, message",
    [
        ("debezium-json", "interval", Debezium(v=DURATION).insert(id=1, v=MONTH_MICROS)),
        ("debezium-json", "text", Debezium(v=DURATION).insert(id=1, v=MONTH_MICROS)),
        ("debezium-json", "interval", BARE.insert(id=1, v=MONTH_MICROS)),
        ("upsert-json", "interval", flattened(DURATION, MONTH_MICROS)),
        ("upsert-json", "interval", ({"id": 1}, {"id": 1, "v": MONTH_MICROS})),
    ],
    ids=["event", "as text", "bare event", "flattened", "bare flattened"],
)
def test_an_interval_as_a_number_needs_its_column_named(cluster, mock, format, type, message):
    topic = Topic(cluster, mock, format=format, time_unit="us")
    topic.follow(f"id int PRIMARY KEY, v {type} NOT NULL")
    topic.send(message)
    with refused("22000", "interval.handling.mode=string"):
        topic.rows()
    cluster.sql("ALTER TABLE t SET (time_unit = 'v=us')")
    assert cluster.value("SELECT v::interval FROM t") == timedelta(microseconds=MONTH_MICROS)


def is_withheld(cluster, reason="", column="v"):
    with cluster.connect() as connection:
        read = outcome(connection, f"SELECT {column} FROM t")
    return read.sqlstate == "55000" and reason in read.message


def await_check(cluster, column="v"):
    patiently(cluster.sql, "FLUSH")
    until(lambda: not is_withheld(cluster, "is being checked", column), "the column has been checked")


def set_brokers_up(mock, is_up):
    for broker in 1, 2, 3:
        mock.set_up(broker, is_up)


@pytest.mark.parametrize(
    "format, type, message",
    [
        ("debezium-json", "interval", Debezium(v=DURATION).insert(id=1, v=MONTH_MICROS)),
        ("debezium-json", "float8[]", Debezium(v=FLOATS).at(1).update(id=1, v=None)),
        ("debezium-json", "int", BARE.insert(id=1, v=7)),
        ("upsert-json", "interval", flattened(DURATION, MONTH_MICROS)),
        ("upsert-json", "float8[]", flattened(FLOATS, None)),
    ],
    ids=["interval", "array", "default", "flattened interval", "flattened array"],
)
def test_a_value_that_format_30_has_stored_unchecked_is_withheld(launch, mock, format, type, message):
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format=format)
        topic.follow(f"id int PRIMARY KEY, v {type}")
        topic.send(message)
        stored = topic.rows()
        cluster.kill()
    cluster.start()
    assert patiently(cluster.sql, "SELECT id FROM t") == [(1,)]
    until(lambda: is_withheld(cluster, "didn't check"), "the column is withheld")
    cluster.sql("ALTER TABLE t SET (partial_columns = 'v')")
    assert topic.rows() == stored


def test_an_ordinary_table_of_format_30_goes_on(launch, mock):
    events = Debezium(n=INT, note=TEXT)
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format="debezium-json")
        topic.follow("id int PRIMARY KEY, n numeric, note text")
        topic.send(events.at(1).insert(id=1, n=1, note=None))
        cluster.kill()
    cluster.start()
    assert patiently(cluster.sql, "SELECT id FROM t") == [(1,)]
    await_check(cluster, "n")
    assert topic.rows() == [(1, 1, None)]
    topic.send(events.at(2).update(id=1, n=None, note="new"))
    assert topic.rows() == [(1, None, "new")]


@pytest.mark.parametrize(
    "format, type, messages",
    [
        ("debezium-json", "text[]", [Debezium(v={"type": "array", "items": TEXT}).at(1).insert(id=1, v=["a"])]),
        ("debezium-json", "interval", [Debezium(v=ISO_INTERVAL).at(1).insert(id=1, v="P1Y2M3DT0H0M0S")]),
    ],
    ids=["an array that was never null", "an interval as a string"],
)
def test_a_column_of_format_30_without_a_doubtful_value_stays_readable(launch, mock, format, type, messages):
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format=format)
        topic.follow(f"id int PRIMARY KEY, v {type}")
        topic.send(*messages)
        stored = topic.rows()
        cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    until(lambda: not is_withheld(cluster), "the column has been found to be right")
    assert topic.rows() == stored


@pytest.mark.parametrize(
    "type, schema, first, later, is_doubtful",
    [
        ("float8[]", FLOATS, None, [1.5], True),
        ("interval", DURATION, MONTH_MICROS, None, True),
        ("interval", DURATION, None, None, False),
    ],
    ids=["a null array", "an interval", "no interval"],
)
def test_a_stored_row_decides_what_the_last_messages_leave_open(launch, mock, type, schema, first, later, is_doubtful):
    events = Debezium(v=schema)
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=2), mock, format="debezium-json")
        topic.follow(f"id int PRIMARY KEY, v {type}")
        topic.send(*(events.at(id).insert(id=id, v=later if id > 1 else first) for id in range(1, 1003)), partition=1)
        cluster.kill()
    set_brokers_up(mock, False)
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    assert is_withheld(cluster, "is being checked")
    set_brokers_up(mock, True)
    until(lambda: not is_withheld(cluster, "is being checked"), "the column has been checked")
    assert is_withheld(cluster) == is_doubtful


WITH_DEFAULT = INT | {"default": 7}


@pytest.mark.parametrize("is_expired", [False, True], ids=["retained", "expired"])
@pytest.mark.parametrize(
    "type, first, later",
    [
        (
            "int",
            BARE.insert(id=0, v=7, n=None),
            lambda id: Debezium(v=WITH_DEFAULT, n=INT).at(id).insert(id=id, v=1, n=1),
        ),
        (
            "interval",
            Debezium(v=DURATION, n=INT).insert(id=0, v=MONTH_MICROS, n=None),
            lambda id: Debezium(v=ISO_INTERVAL, n=INT).at(id).insert(id=id, v="P1Y2M3DT0H0M0S", n=1),
        ),
    ],
    ids=["a default", "an interval"],
)
def test_a_false_value_from_long_before_the_producer_was_corrected_is_withheld(
    launch, mock, type, first, later, is_expired
):
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=2), mock, format="debezium-json")
        topic.follow(f"id int PRIMARY KEY, v {type}, n int")
        topic.send(first, *map(later, range(1, 1100)))
        cluster.kill()
    if is_expired:
        mock.trim("t", 1)
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    until(lambda: is_withheld(cluster, "didn't check"), "the column is withheld")
    assert cluster.value("SELECT count(n) FROM t") == 1099


@pytest.mark.parametrize("options", [{}, {"replace_null_with_default": "false"}], ids=["undeclared", "declared"])
def test_a_value_that_may_be_a_default_is_not_read_before_it_has_been_checked(launch, mock, options):
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format="debezium-json", **options)
        topic.follow("id int PRIMARY KEY, v int, n int NOT NULL")
        cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t")
        topic.send(BARE.insert(id=1, v=7, n=1))
        cluster.kill()
    set_brokers_up(mock, False)
    cluster.start()
    assert patiently(cluster.sql, "SELECT id, n FROM t") == [(1, 1)]
    if options:
        assert cluster.sql("SELECT v FROM t") == [(7,)]
    else:
        for read in "SELECT v FROM t", "SELECT * FROM total":
            with refused("55000", "is being checked"):
                cluster.sql(read)


def test_a_default_is_withheld_where_only_a_header_shows_debezium(launch, mock):
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format="upsert-json")
        topic.follow("id int PRIMARY KEY, v int")
        topic.send(({"id": 1}, {"id": 1, "v": 7}), headers={"__debezium.context.taskId": "0"})
        cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    until(lambda: is_withheld(cluster, "didn't check"), "the column is withheld")


def test_a_false_value_that_has_been_sent_again_is_no_longer_doubted(launch, mock):
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format="debezium-json")
        topic.follow("id int PRIMARY KEY, v interval")
        topic.send(Debezium(v=DURATION).at(1).insert(id=1, v=MONTH_MICROS))
        topic.send(Debezium(v=ISO_INTERVAL).at(2).update(id=1, v="P0Y1M0DT0H0M0S"))
        cluster.kill()
    cluster.start()
    await_check(cluster)
    assert cluster.value("SELECT v::text FROM t") == "1 mon"


def test_what_format_31_has_not_sampled_is_checked(launch, mock):
    """The interval `v` stays false, `w` has been sent again, and the messages of neither are among the last 1,000."""
    numbers, strings = Debezium(v=DURATION, w=DURATION), Debezium(v=ISO_INTERVAL, w=ISO_INTERVAL)
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=2), mock, format="debezium-json")
        topic.follow("id int PRIMARY KEY, v interval, w interval")
        topic.send(numbers.insert(id=0, v=MONTH_MICROS, w=None), numbers.insert(id=1, v=None, w=MONTH_MICROS))
        topic.send(*(strings.at(id).update(id=id, v="P0Y1M0DT0H0M0S", w="P0Y1M0DT0H0M0S") for id in range(1, 1100)))
        cluster.kill()
    with release_of_format_31():
        cluster.start()
        await_check(cluster)
        assert not is_withheld(cluster)
        cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    until(lambda: is_withheld(cluster, "didn't check"), "the column is withheld")
    assert cluster.value("SELECT count(w) FROM t") == 1099


@pytest.mark.parametrize("release", [release_of_format_30, release_of_format_31])
def test_flattened_events_are_not_read_before_they_have_been_checked(launch, mock, release):
    with release():
        topic = Topic(cluster := launch(workers=1), mock, format="upsert-json")
        topic.follow("id int PRIMARY KEY, v int, n int NOT NULL")
        topic.send(({"id": 1}, {"id": 1, "v": 7, "n": 1}))
        cluster.kill()
    set_brokers_up(mock, False)
    cluster.start()
    assert patiently(cluster.sql, "SELECT id, n FROM t") == [(1, 1)]
    assert is_withheld(cluster, "is being checked")
    set_brokers_up(mock, True)
    await_check(cluster)
    assert topic.rows() == [(1, 7, 1)]


@pytest.mark.parametrize(
    "type, first, later, is_doubtful",
    [
        ("int", {"v": 7, "__op": "c"}, None, True),
        ("interval", {"v": MONTH_MICROS}, {"v": None}, True),
        ("int", {"v": 7}, {"v": 8}, False),
    ],
    ids=["no message remains", "an interval", "another producer"],
)
def test_expired_messages_may_have_been_flattened_events(launch, mock, type, first, later, is_doubtful):
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format="upsert-json")
        topic.follow(f"id int PRIMARY KEY, v {type}")
        topic.send(*(({"id": id}, {"id": id} | row) for id, row in enumerate([first, later]) if row))
        cluster.kill()
    mock.trim("t", 1)
    cluster.start()
    await_check(cluster)
    assert is_withheld(cluster, "didn't check") == is_doubtful


def test_an_expired_null_is_doubted_if_a_schema_shows_that_its_json_is_an_array(launch, mock):
    events = Debezium(v=FLOATS)
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format="debezium-json")
        topic.follow("id int PRIMARY KEY, v jsonb")
        topic.send(events.at(1).update(id=1, v=None), events.at(2).insert(id=2, v=[1.5]))
        cluster.kill()
    mock.trim("t", 1)
    cluster.start()
    await_check(cluster)
    assert is_withheld(cluster, "didn't check")


@pytest.mark.parametrize(
    "options, is_expired", [({}, True), ({"on_error": "skip"}, False)], ids=["expired", "skipping rejects"]
)
def test_what_format_31_has_let_through_is_withheld_until_one_statement_accepts_it(launch, mock, options, is_expired):
    numbers, strings = Debezium(v=DURATION, w=DURATION), Debezium(v=ISO_INTERVAL, w=ISO_INTERVAL)
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, format="debezium-json", **options)
        topic.follow("id int PRIMARY KEY, v interval, w interval")
        topic.send(numbers.insert(id=0, v=MONTH_MICROS, w=MONTH_MICROS))
        topic.send(*(strings.at(id).insert(id=id, v="P0Y1M0DT0H0M0S", w="P1D") for id in range(1, 1100)))
        cluster.kill()
    with release_of_format_31():
        cluster.start()
        await_check(cluster)
        stored = topic.rows()
        cluster.kill()
    if is_expired:
        mock.trim("t", 1)
    cluster.start()
    await_check(cluster)
    assert is_withheld(cluster, "partial_columns = 'v, w'")
    cluster.sql("ALTER TABLE t SET (partial_columns = 'v, w')")
    assert topic.rows() == stored


def test_a_table_that_skips_rejects_gets_one_for_each_doubt_and_column(cluster, mock):
    topic = Topic(cluster, mock, format="debezium-json", on_error="skip")
    topic.follow("id int PRIMARY KEY, a int, b int")
    topic.send(*(BARE.at(id).insert(id=id, a=7, b=None) for id in range(1, 51)))
    topic.send(*(BARE.at(id).insert(id=id, a=7, b=8) for id in range(51, 101)))
    assert len(topic.rows()) == 100
    reasons = [reason for (reason,) in cluster.sql("SELECT reason FROM t_rejected ORDER BY reason")]
    assert [reason.split('"')[1] for reason in reasons] == ["a", "b"]


def test_without_schemas_a_document_may_be_a_default_too(cluster, mock):
    topic = Topic(cluster, mock, format="debezium-json", field_aliases="x=doc.x")
    topic.follow("id int PRIMARY KEY, x int")
    topic.send(BARE.at(1).insert(id=1, doc='{"x": 5}'))
    with refused("22000", "replace_null_with_default = 'false'"):
        topic.rows()
    cluster.sql("ALTER TABLE t SET (replace_null_with_default = 'false')")
    assert topic.rows() == [(1, 5)]
