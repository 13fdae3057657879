"""Inserting a key replaces its row, so without `UPDATE` a user may insert only new keys, by every way in."""

import pyarrow as pa
import pytest
from pyarrow import flight

from harness import in_background, patiently, refused, team
from security.test_security import basic

UNCHANGED = "SELECT amount FROM pay WHERE id = 1"
SCHEMA = pa.schema([("id", pa.int32()), ("amount", pa.string()), ("_delete", pa.bool_())])


@pytest.fixture
def cluster(launch, monkeypatch, tmp_path):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    return team.set_up(launch(workers=2, external=tmp_path), team.TABLES, "GRANT INSERT ON pay TO ana")


def test_statements_replace_a_row_only_with_update(cluster):
    ana = team.log_in(cluster, "ana")

    def copy(key):
        with ana.cursor().copy("COPY pay FROM STDIN") as rows:
            rows.write(f"{key}\tnew\n")

    def in_block(*statements):
        with ana.transaction():
            for statement in statements:
                ana.execute(statement)

    insert = "INSERT INTO pay VALUES ({}, 'new')".format
    load = "INSERT INTO pay SELECT n, repeat('x', 4000) FROM generate_series({}, 30000) n".format
    ways = [
        lambda key: ana.execute(insert(key)),
        lambda key: ana.execute(f"{insert(key)} RETURNING 1"),
        lambda key: ana.execute(f"{insert(key)}; SELECT 1"),
        lambda key: in_block(insert(key)),
        lambda key: in_block(f"{insert(1)} ON CONFLICT DO NOTHING", insert(key)),
        lambda key: ana.cursor().executemany(insert("%s"), [[-key * 100 - n] for n in range(50)] + [[key]]),
        copy,
        lambda key: ana.execute(load(key)),
    ]
    for free, way in enumerate(ways, start=2):
        with refused("23505", "UPDATE"):
            way(1)
        assert cluster.value(UNCHANGED) == "confidential"
        way(free)
        assert cluster.value(f"SELECT count(*) FROM pay WHERE id = {free}") == 1
    with refused("23505"):
        in_block(insert(0), insert(0), f"{insert(-1)} ON CONFLICT DO NOTHING")

    cluster.sql("GRANT UPDATE ON pay TO ana")
    ana.execute(f"BEGIN; {insert(1)}")
    cluster.sql("REVOKE UPDATE ON pay FROM ana")
    with refused("42501"):
        ana.execute("COMMIT")
    cluster.sql("GRANT UPDATE ON pay TO ana")
    ana.execute(insert(1))
    assert cluster.value(UNCHANGED) == "new"


def test_a_copy_from_files_goes_by_the_same_rule(cluster, tmp_path):
    """Its role, `writer`, has `UPDATE` on all but temporary tables."""
    (tmp_path / "rows.csv").write_text("1,new\n")
    cluster.sql("GRANT writer TO ana")
    ana = team.log_in(cluster, "ana")
    ana.execute("CREATE TEMPORARY TABLE t (id int PRIMARY KEY, amount text); INSERT INTO t VALUES (1, 'old')")
    ana.execute("REVOKE UPDATE ON t FROM ana")
    with refused("23505", "UPDATE"):
        ana.execute(f"COPY t FROM '{tmp_path}/rows.csv' (FORMAT csv)")


@pytest.mark.parametrize("then", ["DELETE FROM pay", "TRUNCATE pay"])
def test_no_later_statement_hides_that_a_key_was_taken(cluster, then):
    cluster.sql("GRANT DELETE, TRUNCATE ON pay TO ana")
    with refused("23505"):
        team.log_in(cluster, "ana").execute(f"BEGIN; INSERT INTO pay VALUES (1, 'new'); {then}; COMMIT")
    assert cluster.value(UNCHANGED) == "confidential"


def test_a_key_must_stay_free_although_its_row_is_deleted_again(cluster):
    cluster.sql("GRANT DELETE ON pay TO ana")
    ana = team.log_in(cluster, "ana")
    ana.execute("BEGIN; INSERT INTO pay VALUES (2, 'new'); DELETE FROM pay")
    cluster.sql("INSERT INTO pay VALUES (2, 'first')")
    with refused("23505"):
        ana.execute("COMMIT")
    assert cluster.value("SELECT count(*) FROM pay") == 2


@pytest.mark.parametrize("rows", [200, 5000])
def test_an_insert_of_any_size_may_not_repeat_a_key(launch, monkeypatch, rows):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    cluster = team.set_up(launch(workers=1, memory="128MiB"), team.TABLES, "GRANT INSERT ON pay TO ana")
    insert = f"INSERT INTO pay SELECT 10 + n % {rows - 10}, repeat('x', 4000) FROM generate_series(1, {rows}) n"
    with refused("23505"):
        team.log_in(cluster, "ana").execute(insert)


def stream(worker, producer, first, *batches, between=None):
    """Sends batches of `(id, deletes)` as Ana, from the offset `first` on. Returns how many passed, and any error.
    It calls `between` once each batch but the last has been acknowledged."""
    options = flight.FlightCallOptions(headers=[(b"authorization", basic("ana", team.PASSWORD).encode())], timeout=60)
    acknowledged = 0
    with flight.connect(worker.flight) as client:
        writer, reader = client.do_put(flight.FlightDescriptor.for_path("pay", producer), SCHEMA, options)
        try:
            for offset, rows in enumerate(batches, start=first):
                if offset > first and between:
                    acknowledged += reader.read() is not None
                    between()
                keys, deletes = zip(*rows, strict=True)
                batch = pa.record_batch([keys, [producer] * len(keys), deletes], SCHEMA)
                writer.write_with_metadata(batch, b'{"offset": %d}' % offset)
            writer.done_writing()
            while reader.read() is not None:
                acknowledged += 1
            writer.close()
        except pa.ArrowInvalid as error:
            return acknowledged, str(error)
    return acknowledged, None


def test_a_stream_replaces_a_row_only_with_update(cluster):
    def new(*keys):
        return [(key, False) for key in keys]

    for number, worker in enumerate(cluster.workers):
        count, error = stream(worker, "p", 1 + number, new(10 + number), new(20, 1), new(30))
        assert (count, "UPDATE" in error) == (1, True)
    assert cluster.sql("SELECT id FROM pay WHERE amount = 'p' ORDER BY 1") == [(10,), (11,)]

    rivals = [in_background(stream, cluster.workers[n % 2], f"rival{n}", 1, new(40)) for n in range(4)]
    assert sorted(it.result()[0] for it in rivals) == [0, 0, 0, 1]

    cluster.sql("GRANT DELETE ON pay TO ana")
    cluster.kill()
    cluster.start()
    assert patiently(cluster.sql, "SELECT last_offset FROM seamline.source_offsets WHERE producer = 'p'") == [(2,)]
    count, error = stream(cluster.workers[0], "p", 2, new(11), [(10, True), (10, False)], [(11, True), (1, False)])
    assert (count, "UPDATE" in error) == (2, True)
    assert cluster.sql("SELECT id FROM pay WHERE amount = 'p' ORDER BY 1") == [(10,), (11,)]
    cluster.sql("GRANT UPDATE ON pay TO ana")
    assert stream(cluster.workers[0], "p", 4, new(1)) == (1, None)
    assert cluster.value(UNCHANGED) == "p"


def test_a_grant_of_update_reaches_an_open_stream(cluster):
    def grant():
        cluster.sql("GRANT UPDATE ON pay TO ana")

    assert stream(cluster.workers[0], "p", 1, [(2, False)], [(1, False)], between=grant) == (2, None)
    assert cluster.value(UNCHANGED) == "p"
