"""A followed table gives PostgreSQL's answer or an error, whatever its types are and whatever DDL it meets."""

import itertools
import re
import threading
import time
from contextlib import ExitStack, closing, suppress

import psycopg
import pytest

from harness import PATIENCE_S, Upstream, in_background, outcome, patiently, refused, until
from harness.following import agree, await_error, catch_up
from harness.relay import Bandwidth, Relay
from clients.test_subscribe import Subscriber

#: Too large and too random to be stored inline, so the log omits it from an update that keeps it.
TOASTED = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 300) i)"
UNLOGGED = "ALTER TABLE low SET UNLOGGED; {}; ALTER TABLE low SET LOGGED".format
ATTACH_HIGH = "CREATE TABLE high (id int PRIMARY KEY); INSERT INTO high VALUES (200); ALTER TABLE t ATTACH PARTITION high DEFAULT"
CREATE_HIGH = "CREATE TABLE high PARTITION OF t DEFAULT"
INHERIT_HIGH = "CREATE TABLE high () INHERITS (t); INSERT INTO high VALUES (200)"
#: The message by which a replication stream says how far it has come.
KEEPALIVE = re.compile(rb"(?s)d\0\0\0\x16k.{17}")
WITH_LOW = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100)"


@pytest.fixture
def upstream():
    with Upstream() as database:
        yield database


def follow(cluster, upstream, *tables):
    cluster.sql("SET background_ddl = true", *(f"CREATE TABLE {name} {upstream.source(name)}" for name in tables))
    catch_up(cluster, upstream)


def test_types_that_seamline_lacks_give_postgresqls_answer_or_an_error(cluster, upstream):
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy'); CREATE DOMAIN cents AS int; CREATE DOMAIN price AS cents",
        """CREATE TABLE t (id numeric PRIMARY KEY, c char(5), m mood, p price, w text COLLATE "en-x-icu", ip inet)""",
        "INSERT INTO t VALUES (9, 'US', 'sad', 9, 'a', '::1'), (10, 'DE', 'happy', 10, 'B', '10.0.0.1')",
    )
    follow(cluster, upstream, "t")
    cluster.sql(f"CREATE TABLE listed (id text PRIMARY KEY, m text) {upstream.source('t')}")
    agree(
        cluster,
        upstream,
        "SELECT c, m, p, w FROM t WHERE c = 'US' AND m IN ('sad', 'ok') AND w = 'a'",
        "SELECT c, m, count(*), max(p) FROM t GROUP BY c, m",
        """SELECT max(m::text), min(c::text) || '.' AS c, min(w COLLATE "C") FROM t""",
        "SELECT min(ip::text), max(id::text::int) FROM t",
        "SELECT ip::name AS printed, ip::varchar AS masked, c::name FROM t",
    )
    for query in ["max(m) FROM t", "max(m) FROM listed", "* FROM t ORDER BY w", "id > '9' FROM t", "c LIKE 'US' FROM t"]:
        with refused("0A000", "is not supported for type upstream_"):
            cluster.sql(f"SELECT {query}")
    cluster.sql(f"CREATE TABLE in_c {upstream.source('t')[:-1]}, collation = 'C')")
    assert cluster.value("SELECT min(w) FROM in_c") == "B"


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, b)"])
def test_a_boolean_that_is_followed_as_text_is_cast_as_upstream_casts_it(cluster, upstream, key):
    upstream.sql(
        f"CREATE DOMAIN flag AS boolean; CREATE TABLE t (id int, b boolean, f flag, w text{key}); ALTER TABLE t REPLICA IDENTITY FULL",
        "INSERT INTO t VALUES (1, true, false, 't'), (2, false, NULL, 'f'), (3, true, true, 't')",
    )
    cluster.sql(f"CREATE TABLE t (id int, b text, f varchar(5), w text{key}) {upstream.source('t')}")
    upstream.sql("UPDATE t SET b = NOT b WHERE id = 2; DELETE FROM t WHERE id = 3")
    agree(cluster, upstream, "SELECT id, b::text, f::text, w FROM t")


def test_xml_is_cast_to_text_only_by_listing_it_so(cluster, upstream):
    """Upstream's cast keeps a declaration that the log leaves out."""
    upstream.sql("CREATE DOMAIN page AS xml; CREATE TABLE t (id int PRIMARY KEY, x xml, p page, many xml[])")
    follow(cluster, upstream, "t")
    cluster.sql(f"CREATE TABLE listed (id int PRIMARY KEY, x text) {upstream.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    upstream.sql("""INSERT INTO t SELECT 1, x, x, ARRAY[x] FROM CAST('<?xml version="1.0"?><a/>' AS xml) x""")
    agree(cluster, upstream, "SELECT x, p, many::text, x::name AS printed FROM t")
    for cast in ["x::text", "p::varchar(9)", "text(x)", "ARRAY[x]::text[]"]:
        with refused("0A000", "list the column as text"):
            cluster.sql(f"SELECT {cast} FROM t")
    assert cluster.sql("VERIFY MATERIALIZED VIEW v") == []
    cluster.sql("REFRESH TABLE listed", "REFRESH TABLE t")
    assert cluster.value("SELECT x::text FROM listed WHERE x LIKE '<%'") == "<a/>"


def test_a_blank_char_keeps_its_space_in_a_cast_to_the_type_of_one_byte(cluster, upstream):
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, c char(3)); INSERT INTO t VALUES (1, ''), (2, ' a'), (3, 'ab'), (4, NULL)")
    follow(cluster, upstream, "t")
    agree(cluster, upstream, 'SELECT id, c::"char" AS a, c::text::"char" AS b, c::name AS n, c::varchar AS v FROM t')


@pytest.mark.parametrize(
    "locale, alike, unlike",
    [
        ("tr", ["lower(@) = 'izmir'", "@ ILIKE 'iZ%'", "@ ~* 'IZ'"], ["upper(@)", "initcap(@)", "@ ILIKE 'IZ%'"]),
        ("az", ["upper(substr(@, 2, 2))"], ["upper(@)", "lower(@ || 'I')"]),
        ("en", ["upper(@)", "@ ILIKE 'IZ%'", "initcap('st. ' || @)"], ["initcap('d''' || @)", "initcap('a_' || @)"]),
    ],
)
def test_the_case_of_ascii_text_gives_postgresqls_answer_or_an_error(cluster, upstream, locale, alike, unlike):
    upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE '{locale}'")
    upstream.sql("""CREATE TABLE t (id int PRIMARY KEY, doc jsonb, w text); INSERT INTO t VALUES (1, '{"city": "izmir"}', 'izmir')""")
    follow(cluster, upstream, "t")
    query = lambda call, text: f"SELECT {call.replace('@', f'({text})')} FROM t"  # noqa: E731
    for call in alike:
        agree(cluster, upstream, query(call, "doc ->> 'city'"))
    for call in unlike:
        agree(cluster, upstream, query(call, """(doc ->> 'city') COLLATE "C" """), query(call, 'w COLLATE "C"'))
        with refused("0A000", "the case and class of"):
            cluster.sql(query(call, "doc ->> 'city'"))


def test_a_composite_value_is_tested_for_null_by_its_fields(cluster, upstream):
    upstream.sql(
        "CREATE TYPE part AS (n int); CREATE TYPE address AS (street text, flat part, zip int); CREATE DOMAIN home AS address",
        "CREATE TABLE t (id serial PRIMARY KEY, a address, h home, many address[])",
        r"""INSERT INTO t (a) SELECT (street, flat, zip)::address
            FROM unnest(ARRAY[NULL, '', 'é', ',,', '(,)', '"', '",,"', '\', E'\n']) street,
                (VALUES (NULL), (ROW(NULL)::part), (ROW(1)::part)) flats(flat), unnest(ARRAY[NULL, 1]) zip""",
        "INSERT INTO t (a) VALUES (NULL); UPDATE t SET h = a, many = ARRAY[a]",
    )
    follow(cluster, upstream, "t")
    for place in [cluster, upstream]:
        kind = "MATERIALIZED VIEW" if place is cluster else "VIEW"
        place.sql(f"CREATE {kind} v AS SELECT id, a FROM t WHERE a IS NOT NULL")
    upstream.sql("UPDATE t SET a.zip = 2 WHERE id % 3 = 0")
    agree(
        cluster,
        upstream,
        "SELECT id, a IS NULL AS a, a IS NOT NULL AS b, h IS NULL AS c, h IS NOT NULL AS d, many IS NULL AS e FROM t",
        "SELECT id, a::text FROM v",
        "SELECT t.id FROM t LEFT JOIN v USING (id) WHERE v.a IS NULL",
        "SELECT count(a), count(*) FILTER (WHERE NOT a IS NULL) AS x, count(*) FILTER (WHERE a NOTNULL) AS y FROM t",
    )


@pytest.mark.parametrize("locale, unlike", [("LOCALE 'C.UTF-8'", "MÜLLER"), ("LOCALE_PROVIDER icu ICU_LOCALE 'tr'", "IZMIR")])
def test_case_is_guarded_even_before_the_followed_table_is_named(cluster, upstream, locale, unlike):
    upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app TEMPLATE template0 {locale}")
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'müller'), (2, 'izmir'), (3, 'bonn')")
    follow(cluster, upstream, "t")
    for query in [
        "WITH search AS (SELECT lower('@') AS term) SELECT id FROM search JOIN t ON name COLLATE \"C\" = term",
        "SELECT id FROM (VALUES (lower('@'))) search(term) JOIN t ON name COLLATE \"C\" = term",
        "SELECT '@' ILIKE 'müller' AND EXISTS (SELECT FROM t)",
    ]:
        agree(cluster, upstream, query.replace("'müller'", "'bonn'").replace("@", "BONN"))
        with refused("0A000", "the case and class of"):
            cluster.sql(query.replace("@", unlike))


def test_distinct_values_are_aggregated_in_upstreams_order_or_not_at_all(cluster, upstream):
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('sad', 'ok')",
        'CREATE TABLE t (id int PRIMARY KEY, w text COLLATE "en-x-icu", m mood)',
        "INSERT INTO t VALUES (1, 'a', 'sad'), (2, 'B', 'ok')",
    )
    follow(cluster, upstream, "t")
    for call in ["json_agg(DISTINCT @)", "jsonb_agg(DISTINCT @)", "jsonb_object_agg(DISTINCT 'k'::text, @)"]:
        for column in ["w", "m"]:
            with refused("0A000", "with DISTINCT is not supported for type upstream_"):
                cluster.sql(f"SELECT {call.replace('@', column)} FROM t")
        for text in ['w COLLATE "C"', "m::text"]:
            agree(cluster, upstream, f"SELECT {call.replace('@', text)}::text FROM t")
    agree(cluster, upstream, "SELECT count(DISTINCT w) AS w, count(DISTINCT m) AS m, json_agg(m ORDER BY id)::text FROM t")


@pytest.mark.parametrize("encoding", ["UTF8", "WIN1252"])
def test_collate_c_gives_ascii_text_the_case_of_c_wherever_it_stands(cluster, upstream, encoding):
    locale = f"ENCODING '{encoding}' LOCALE_PROVIDER icu ICU_LOCALE 'en'"
    upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app TEMPLATE template0 {locale}")
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, w text); INSERT INTO t VALUES (1, 'o''neil')")
    follow(cluster, upstream, "t")
    agree(
        cluster,
        upstream,
        'SELECT initcap(w COLLATE "C") FROM t',
        """SELECT initcap((id || 'a''b') COLLATE "C") FROM t""",
        'SELECT initcap(w COLLATE "C"), count(*) FROM t GROUP BY w COLLATE "C"',
        """SELECT initcap(string_agg(w COLLATE "C", '')) FROM t""",
        'SELECT initcap(first_value(w COLLATE "C") OVER ()) FROM t',
        'SELECT initcap((SELECT w COLLATE "C" FROM t))',
    )


def test_case_in_c_utf8_and_enum_literals_give_postgresqls_answer_or_an_error(cluster, upstream):
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE TYPE size AS ENUM ('ok', 'big')",
        """CREATE TABLE t (id int PRIMARY KEY, w text COLLATE "C.utf8", m mood, s size)""",
        "INSERT INTO t VALUES (1, 'a b', 'sad', 'ok'), (2, 'é', 'ok', 'ok')",
    )
    follow(cluster, upstream, "t")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t WHERE m <> 'sad'", "CREATE VIEW plain AS SELECT w FROM v")
    cased = ["upper(w)", "initcap(w || 'x')", "w ILIKE 'É'", "w ~* 'É'", r"w ~ '\w'", "substring(w FROM '[[:alpha:]]')"]
    agree(cluster, upstream, "SELECT max(w), min(length(w)), bool_or(w LIKE 'é%'), bool_and(w ~ '^é') FROM t")
    for call in cased:
        agree(cluster, upstream, f"SELECT {call.replace('É', 'A')} FROM t WHERE id = 1")
        for relation in ["t", "plain"]:
            with refused("0A000", "collation = 'C'"):
                cluster.sql(f"SELECT {call} FROM {relation}")

    for test in ["m = 'big'", "m IN ('ok', 'big')", "coalesce(m, 'big') IS NULL", "CASE m WHEN 'big' THEN true END"]:
        with refused("22P02"):
            cluster.sql(f"SELECT {test} FROM v")
    with cluster.connect() as connection:
        assert connection.execute("SELECT id FROM t WHERE m = %s", ["ok"]).fetchall() == [(2,)]
        with refused("22P02"):
            connection.execute("SELECT id FROM t WHERE m = %s", ["big"])
    with refused("0A000"):
        cluster.sql("SELECT m = s FROM t")
    upstream.sql("ALTER TYPE mood ADD VALUE 'big'", "UPDATE t SET m = 'big' WHERE id = 2")
    agree(cluster, upstream, "SELECT id FROM t WHERE m = 'big'")
    upstream.sql("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'; INSERT INTO t VALUES (3)")
    agree(cluster, upstream, "SELECT id FROM t WHERE m = 'blue'")
    with refused("22P02", "sad"):
        cluster.sql("SELECT * FROM plain")


def test_a_value_that_cannot_be_held_fails_reads_until_it_is_gone(cluster, upstream):
    upstream.sql(
        "CREATE TABLE t (id int PRIMARY KEY, day date, list int[], big text)",
        "CREATE TABLE bag (day date); ALTER TABLE bag REPLICA IDENTITY FULL",
        f"INSERT INTO t VALUES (1, 'infinity', NULL, {TOASTED}), (2, '2024-01-01', NULL, '')",
    )
    follow(cluster, upstream, "t", "bag")
    cluster.create_view("v", "SELECT count(*), count(day) AS days, sum(length(big)) FROM t")
    cluster.await_ready("v")

    def fails(saying, *relations):
        catch_up(cluster, upstream)
        for relation in relations:
            with refused("22000", saying):
                cluster.sql(f"SELECT count(*) FROM {relation}")

    fails('column "day" of the row {"id":"1"}', "t", "v")
    with refused("42809"):
        cluster.sql("DELETE FROM t_rejected")
    cluster.kill()
    cluster.start()
    wide = "(SELECT array_agg(ARRAY[hashint4(i)]) FROM generate_series(1, 3000) i)"
    upstream.sql(f"UPDATE t SET day = NULL, list = {wide} WHERE id = 1", "UPDATE t SET id = 3 WHERE id = 1")
    fails('column "list" of the row {"id":"3"}', "t", "v")
    upstream.sql("UPDATE t SET list = '{1}'", "INSERT INTO bag VALUES ('infinity'), ('infinity'), (NULL)")
    agree(cluster, upstream, "SELECT * FROM t")
    assert cluster.sql("SELECT * FROM v") == [(2, 1, 9600)]

    upstream.sql("DELETE FROM bag WHERE ctid = '(0,1)'")
    fails('column "day" of a row', "bag")
    upstream.sql("UPDATE bag SET day = '2024-01-01' WHERE day = 'infinity'", "UPDATE t SET day = '-infinity'")
    agree(cluster, upstream, "SELECT * FROM bag")
    upstream.sql("TRUNCATE t")
    agree(cluster, upstream, "SELECT * FROM t")


def test_ddl_that_a_table_cannot_follow_stops_it_before_it_moves_on(cluster, upstream):
    changes = {
        "retyped": ("ALTER TABLE {} ALTER n TYPE float8", "type of column"),
        "replaced": ("ALTER TABLE {} DROP n, ADD n int DEFAULT 7", "dropped or renamed"),
        "inherited": ("CREATE TABLE child () INHERITS ({})", "inherit"),
    }
    upstream.sql(*(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} VALUES (1, 1)" for name in changes))
    follow(cluster, upstream, *changes)
    for name, (change, saying) in changes.items():
        upstream.sql(f"{change.format(name)}; INSERT INTO {name} VALUES (2)")
        catch_up(cluster, upstream)
        with refused("55000", saying):
            cluster.sql(f"SELECT * FROM {name}")


def changes_since(cluster, view, epoch):
    """The changes that a subscriber is sent from `epoch` until now, as (weight, row...)."""
    now, changes = cluster.value("SELECT current_epoch()"), []
    with cluster.connect() as connection, closing(connection.cursor().stream(f"SUBSCRIBE {view} SINCE {epoch}")) as rows:
        for at, weight, *row in rows:
            if weight:
                changes.append((weight, *row))
            elif at >= now:
                return sorted(changes)


def test_ddl_that_changes_values_behind_the_log_has_the_table_copied_again_and_views_see_the_difference(cluster, upstream):
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('a', 'z'); CREATE TABLE t (id int PRIMARY KEY, n int, m mood)",
        "INSERT INTO t SELECT i, i, 'z' FROM generate_series(1, 20000) i; UPDATE t SET m = 'a' WHERE id = 1",
        "CREATE TABLE bag AS SELECT n % 3 AS n FROM t; ALTER TABLE bag REPLICA IDENTITY FULL",
    )
    follow(cluster, upstream, "t", "bag")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    with cluster.connect() as connection, closing(connection.cursor().stream("SUBSCRIBE v")) as rows:
        epoch = next(row[0] for row in rows if not row[1])
    for change in [
        "ALTER TABLE t ALTER n TYPE int USING CASE n WHEN 2 THEN 200 ELSE n END; DELETE FROM t WHERE id = 3",
        "ALTER TYPE mood RENAME VALUE 'a' TO 'b'",
        "ALTER TABLE t ALTER id TYPE bigint",
        "ALTER TABLE bag ALTER n TYPE int USING n % 2",
    ]:
        upstream.sql(change)
        agree(cluster, upstream, "SELECT * FROM t", "SELECT n, count(*) FROM bag GROUP BY n")
    gone, come = [(-1, 1, 1, "a"), (-1, 2, 2, "z"), (-1, 3, 3, "z")], [(1, 1, 1, "b"), (1, 2, 200, "z")]
    assert changes_since(cluster, "v", epoch) == gone + come
    written = [int(line.split("changes=")[1].split()[0]) for line in cluster.logged("has been copied again")]
    assert written == [3, 2, 0, 2 * 6667]


def test_a_widened_integer_has_its_new_type_in_new_queries_and_its_old_one_in_old_views(cluster, upstream):
    halves = "SELECT sum(id) / 2 AS half FROM t"
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", f"CREATE MATERIALIZED VIEW old AS {halves}")
    upstream.sql("ALTER TABLE t ALTER id TYPE bigint")
    agree(cluster, upstream, halves, "SELECT id * 2147483647 FROM t", "SELECT * FROM t WHERE id IN (2, 5000000000)")
    cluster.sql(f"CREATE MATERIALIZED VIEW new AS {halves}")
    assert cluster.sql("SELECT old.half AS old, new.half AS new FROM old, new") == [(1, 1.5)]
    assert cluster.sql("VERIFY MATERIALIZED VIEW old") == cluster.sql("VERIFY MATERIALIZED VIEW new") == []
    assert "look up 1 key" in str(cluster.sql("EXPLAIN SELECT * FROM t WHERE id = 2"))

    upstream.sql("INSERT INTO t VALUES (5000000000)")
    catch_up(cluster, upstream)
    with refused("22000", "out of range for type integer"):
        cluster.sql("SELECT * FROM t")


def test_a_transaction_computes_a_trailing_view_with_the_types_that_it_was_made_with(cluster, upstream):
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE TABLE banned (id int PRIMARY KEY)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n FROM t WHERE id NOT IN (SELECT id FROM banned)")
    upstream.sql("ALTER TABLE t ALTER n TYPE bigint; INSERT INTO t VALUES (2, 2)")
    agree(cluster, upstream, "SELECT id, n, pg_typeof(n)::text FROM t")
    with cluster.connect() as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))

        def read_while_it_trails():
            connection.execute("TRUNCATE banned")
            connection.execute("BEGIN READ ONLY; SELECT count(*) FROM t")
            found = connection.execute("SELECT n, pg_typeof(n)::text FROM v ORDER BY n").fetchall()
            connection.execute("COMMIT")
            return notices and found

        assert until(read_while_it_trails, "a transaction has met the view as it trails") == [(1, "integer"), (2, "integer")]


def test_a_stopped_table_is_copied_again_under_its_views_on_request(cluster, upstream):
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    for change, repair in [
        ("ALTER TABLE t RENAME n TO m", "ALTER TABLE t ADD n int DEFAULT 5"),
        ("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, n date)", "ALTER TABLE t ALTER n TYPE int USING NULL"),
    ]:
        upstream.sql(change)
        await_error(cluster, "t", "stopped")
        until(lambda: not upstream.sql("TABLE pg_replication_slots"), "the slot that nothing follows is gone")
        with refused("22023", '"n"'):
            cluster.sql("REFRESH TABLE t")
        upstream.sql(repair, "INSERT INTO t (id, n) VALUES (3, 3)")
        cluster.sql("REFRESH TABLE t")
        assert cluster.sql("SELECT * FROM v") == upstream.sql("SELECT sum(n) FROM t")
        upstream.sql("UPDATE t SET n = n + 1")
        agree(cluster, upstream, "SELECT id, n FROM t")
    with refused("42809"):
        cluster.sql("REFRESH TABLE v")


def test_a_subscriber_gets_just_the_difference_after_a_stopped_table_is_refreshed(cluster, upstream):
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    subscriber = Subscriber("t")
    subscriber.catch_up(cluster)
    upstream.sql("ALTER TABLE t RENAME n TO m")
    await_error(cluster, "t", "stopped")
    cluster.pass_commits(3)
    upstream.sql("ALTER TABLE t RENAME m TO n; UPDATE t SET n = 5 WHERE id = 1")
    cluster.sql("REFRESH TABLE t")
    subscriber.catch_up(cluster)
    assert subscriber.course() == [[(1, 1), (2, 2)], [(1, 5), (2, 2)]]


def test_no_read_sees_part_of_a_second_copy_whenever_the_cluster_crashes(cluster, upstream):
    rows = 200_000
    upstream.sql(f"CREATE TABLE t AS SELECT i AS n FROM generate_series(1, {rows}) i; ALTER TABLE t REPLICA IDENTITY FULL")
    upstream.sql("CREATE TABLE other (id int PRIMARY KEY)")
    follow(cluster, upstream, "t", "other")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*), min(n), max(n) FROM t")
    upstream.sql("ALTER TABLE t ALTER n TYPE int USING -n; INSERT INTO t VALUES (0); INSERT INTO other VALUES (1)")

    def is_done():
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            [seen] = patiently(cluster.sql, "SELECT v.*, (SELECT count(*) FROM other) AS others FROM v")
            assert seen in [(rows, 1, rows, 0), (rows + 1, -rows, 0, 1)]
            return seen.others

    for attempt in itertools.count(1):
        if any(patiently(cluster.sql, "FLUSH") or is_done() for _ in range(4 * attempt)):
            break
        cluster.kill()
        cluster.start()
    agree(cluster, upstream, "SELECT count(*), sum(n) FROM t")


def test_a_partitioned_table_is_followed_as_its_partitions_come_and_go(cluster, upstream):
    part = "CREATE TABLE p{0} PARTITION OF t FOR VALUES FROM ({0}0) TO ({0}9)".format
    upstream.sql(
        f"CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id); {part(1)}; {part(2)} PARTITION BY HASH (id)",
        "CREATE TABLE p2a PARTITION OF p2 FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
        f"INSERT INTO t VALUES (10, {TOASTED}), (11, 'a'), (20, 'b')",
        "CREATE TABLE keyless (n int) PARTITION BY LIST (n); ALTER TABLE keyless REPLICA IDENTITY FULL",
    )
    with refused("22023", "give it a primary key"):
        follow(cluster, upstream, "keyless")
    follow(cluster, upstream, "t")
    for copies, change in [
        (0, "UPDATE t SET id = 21 WHERE id = 10"),
        (0, f"{part(3)}; INSERT INTO t VALUES (30, 'in its first transaction')"),
        (1, "CREATE TABLE p4 (note text, id int PRIMARY KEY); INSERT INTO p4 VALUES ('older', 40);"
            "ALTER TABLE t ATTACH PARTITION p4 DEFAULT"),
        (1, "UPDATE t SET note = 'in another order' WHERE id = 40"),
        (2, "ALTER TABLE t DETACH PARTITION p1; INSERT INTO p1 VALUES (12)"),
        (3, "TRUNCATE p2"),
        (4, "DROP TABLE p3"),
        (4, "TRUNCATE t; INSERT INTO t VALUES (20)"),
    ]:  # fmt: skip
        upstream.sql(change)
        agree(cluster, upstream, "SELECT * FROM t")
        assert len(cluster.logged("has been copied again")) == copies, change


@pytest.mark.parametrize(
    "load",
    [
        "ALTER TABLE low SET UNLOGGED; INSERT INTO t VALUES (2); ALTER TABLE low SET LOGGED",
        "CREATE UNLOGGED TABLE high PARTITION OF t DEFAULT; INSERT INTO t VALUES (200); ALTER TABLE high SET LOGGED",
        "TRUNCATE t; ALTER TABLE low SET UNLOGGED; INSERT INTO t VALUES (2); ALTER TABLE low SET LOGGED",
        "ALTER TABLE low SET UNLOGGED; TRUNCATE t; ALTER TABLE low SET LOGGED; CLUSTER low USING low_pkey",
    ],
    ids=["existing", "new", "truncated", "emptied"],
)
def test_rows_loaded_into_a_partition_while_it_was_unlogged_arrive(cluster, upstream, load):
    upstream.sql(
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100); INSERT INTO t VALUES (1)",
    )
    follow(cluster, upstream, "t")
    upstream.sql(load)
    agree(cluster, upstream, "SELECT * FROM t")


@pytest.mark.parametrize(
    "after",
    [
        [],
        ["ALTER TABLE low SET TABLESPACE pg_default"],
        ["ALTER TABLE low SET TABLESPACE pg_default", "DROP TABLESPACE cold"],
    ],
    ids=["stays", "returns", "is dropped"],
)
def test_rows_of_an_unlogged_partition_arrive_though_it_moves_to_another_tablespace(cluster, upstream, after):
    upstream.administer("SET allow_in_place_tablespaces = on", "CREATE TABLESPACE cold OWNER app LOCATION ''")
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t DEFAULT")
    follow(cluster, upstream, "t")
    cluster.kill()
    upstream.sql(UNLOGGED("INSERT INTO t VALUES (1)"), "ALTER TABLE low SET TABLESPACE cold", *after)
    cluster.start()
    agree(cluster, upstream, "SELECT * FROM t")


@pytest.mark.parametrize(
    "between, is_counted",
    [
        (["ALTER TABLE low SET TABLESPACE pg_default"], False),
        (["ALTER TABLE low SET TABLESPACE pg_default", "ALTER INDEX low_pkey SET TABLESPACE pg_default"], False),
        (["ALTER TABLE low SET TABLESPACE pg_default; ALTER INDEX low_pkey SET TABLESPACE pg_default"], True),
        (["ALTER TABLE low SET TABLESPACE pg_default; ALTER INDEX low_pkey SET TABLESPACE pg_default"], False),
        (["ALTER TABLE low SET TABLESPACE pg_default; REINDEX TABLE low"], False),
    ],
    ids=["alone", "before its index", "with its index", "with its index and no statistics", "reindexed with no statistics"],
)
def test_rows_of_an_unlogged_partition_arrive_though_it_has_been_in_a_tablespace_that_is_gone(cluster, upstream, between, is_counted):
    upstream.administer("SET allow_in_place_tablespaces = on", "CREATE TABLESPACE cold OWNER app LOCATION ''")
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t DEFAULT")
    if "ALTER INDEX" in between[-1]:
        upstream.sql("ALTER INDEX low_pkey SET TABLESPACE cold")
    follow(cluster, upstream, "t")
    cluster.kill()
    upstream.sql(UNLOGGED("INSERT INTO t VALUES (1)"), "ALTER TABLE low SET TABLESPACE cold", *between)
    upstream.administer(f"SET track_counts = {is_counted}", "DROP TABLESPACE cold")
    until(lambda: upstream.sql("SELECT pg_stat_get_tuples_deleted('pg_tablespace'::regclass)") == [(int(is_counted),)], "it is counted")
    cluster.start()
    agree(cluster, upstream, "SELECT * FROM t")


def test_rows_of_an_unlogged_partition_arrive_though_their_transaction_has_truncated_and_moved_it(cluster, upstream):
    upstream.administer("SET allow_in_place_tablespaces = on", "CREATE TABLESPACE cold OWNER app LOCATION ''")
    upstream.sql(WITH_LOW)
    follow(cluster, upstream, "t")
    cluster.kill()
    moves = "ALTER TABLE low SET TABLESPACE cold; ALTER TABLE low SET TABLESPACE pg_default; REINDEX TABLE low"
    upstream.sql(f"TRUNCATE t; {UNLOGGED('INSERT INTO t VALUES (1)')}; {moves}", "DROP TABLESPACE cold")
    cluster.start()
    agree(cluster, upstream, "SELECT * FROM t")


def miss_an_unlogged_row(cluster, upstream):
    """Leaves the cluster down. The partition that has the row has changed its tablespace since."""
    upstream.administer("SET allow_in_place_tablespaces = on", "CREATE TABLESPACE cold OWNER app LOCATION ''")
    upstream.sql(WITH_LOW, "ALTER TABLE low SET TABLESPACE cold", "CREATE TABLE other (id int PRIMARY KEY)")
    follow(cluster, upstream, "t", "other")
    cluster.kill()
    move = "ALTER TABLE low SET TABLESPACE pg_default; REINDEX TABLE low"
    upstream.sql(f"TRUNCATE t; {UNLOGGED('INSERT INTO t VALUES (1)')}; {move}", "DROP TABLESPACE cold")


@pytest.mark.parametrize("is_running", [False, True], ids=["before the check", "after the check"])
def test_rows_of_an_unlogged_partition_arrive_though_a_later_truncation_is_rolled_back(cluster, upstream, is_running):
    """That overwrites the numbers of the commands that made its files."""
    miss_an_unlogged_row(cluster, upstream)
    with upstream.connect() as migration:
        migration.execute("BEGIN; TRUNCATE t" if is_running else "BEGIN; TRUNCATE t; ROLLBACK")
        cluster.start()
        upstream.sql("INSERT INTO other VALUES (1)")
        until(lambda: patiently(cluster.sql, "SELECT * FROM other") == [(1,)], "the other table has moved on")
        migration.execute("ROLLBACK")
    until(lambda: cluster.logged("has been copied again"), "the rollback is noticed")
    agree(cluster, upstream, "SELECT * FROM t")


def test_an_ordinary_reload_of_many_partitions_needs_no_second_copy(cluster, upstream):
    part = "CREATE TABLE p{0} PARTITION OF t FOR VALUES WITH (MODULUS 20, REMAINDER {0})".format
    upstream.sql("CREATE TABLE t (id serial PRIMARY KEY, n int) PARTITION BY HASH (id); CREATE INDEX ON t (n)")
    upstream.sql(*map(part, range(20)), "CREATE TABLE loads (note text)")
    follow(cluster, upstream, "t")
    load = "INSERT INTO t (n) SELECT generate_series(1, 100); ANALYZE t"
    upstream.sql(f"INSERT INTO loads VALUES ('begun'); TRUNCATE loads, t RESTART IDENTITY; {load}")
    agree(cluster, upstream, "SELECT * FROM t")
    assert not cluster.logged("is copied again")


@pytest.mark.parametrize("rewrite", ["VACUUM FULL t", "CLUSTER low USING low_pkey"])
def test_a_partition_with_a_toast_table_is_vacuumed_without_a_second_copy(cluster, upstream, rewrite):
    """That table shows whether it has also been unlogged."""
    upstream.sql(
        "CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)",
        "CREATE TABLE low PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)",
    )
    follow(cluster, upstream, "t")
    for copies, load in enumerate(["INSERT INTO t VALUES (2)", UNLOGGED("INSERT INTO t VALUES (3)")]):
        with cluster.paused(*cluster.workers):
            upstream.sql(load, rewrite)
        agree(cluster, upstream, "SELECT * FROM t")
        assert bool(cluster.logged("has been copied again")) == bool(copies)


@pytest.mark.parametrize(
    "load, unload",
    [
        pytest.param(UNLOGGED("INSERT INTO t VALUES (2)"), "TRUNCATE t", id="unlogged"),
        pytest.param(ATTACH_HIGH, "DROP TABLE high", id="attached"),
        pytest.param(f"{CREATE_HIGH}; INSERT INTO t VALUES (200)", "ALTER TABLE t DETACH PARTITION high", id="created"),
    ],
)
def test_no_epoch_of_a_backlog_lacks_rows_that_were_removed_later(cluster, upstream, load, unload):
    read_backlog(cluster, upstream, load, unload)


def test_no_epoch_of_a_backlog_lacks_the_rows_of_a_partition_whose_detachment_is_pending(cluster, upstream):
    def detach():
        with upstream.connect() as report, upstream.connect() as migration, report.transaction():
            report.execute("SELECT FROM t")
            detaching = in_background(migration.execute, "ALTER TABLE t DETACH PARTITION high CONCURRENTLY")
            until(lambda: upstream.sql("SELECT 1 FROM pg_inherits WHERE inhdetachpending"), "the partition is hidden")
            migration.cancel()
            with refused("57014"):
                detaching.result()

    load = "CREATE TABLE high PARTITION OF t FOR VALUES FROM (100) TO (300); INSERT INTO t VALUES (200)"
    read_backlog(cluster, upstream, load, "SELECT", then=detach)


@pytest.mark.parametrize("earlier, later", [("SELECT", "SELECT"), ("SELECT", "ANALYZE t"), (f"{INHERIT_HIGH}; DROP TABLE high", "SELECT")])
def test_no_epoch_of_a_backlog_lacks_the_rows_of_a_child_that_came_and_went(cluster, upstream, earlier, later):
    """`relhassubclass` is set by the first child, and cleared by `ANALYZE`."""
    tables = f"CREATE TABLE t (id int PRIMARY KEY); {earlier}"
    read_backlog(cluster, upstream, INHERIT_HIGH, f"DROP TABLE high; {later}", tables=tables)


LOAD_LOW = UNLOGGED("INSERT INTO t VALUES (20)")
FILL_HIGH = f"{CREATE_HIGH}; INSERT INTO t VALUES (200)"


@pytest.mark.parametrize(
    "is_committing, arrival",
    [(False, FILL_HIGH), (True, FILL_HIGH), (True, ATTACH_HIGH), (True, LOAD_LOW)],
    ids=["created", "committing its creation", "committing its attachment", "committing an unlogged load"],
)
def test_a_backlog_that_is_applied_at_once_does_not_end_where_the_next_partition_has_come(cluster, upstream, is_committing, arrival):
    """Upstream, `t` has the arriving row just when `marker` has one. The second partition comes and goes when half of the backlog is read.
    If it `is_committing`, its commit has been logged before, and waits for a standby until then. The backlog may then be held back
    until the drop, so the stream also goes on once the cluster has given it up for silent, and has been read after that."""
    come = f"{arrival}; INSERT INTO marker VALUES (1)"
    row, departure = (20, "TRUNCATE t") if arrival == LOAD_LOW else (200, "DROP TABLE high")
    waiters = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    filler = "INSERT INTO other (note) SELECT repeat('x', 1000) FROM generate_series(1, {})".format
    has_come, has_stalled, was_given_up, was_read = (threading.Event() for _ in range(4))

    def watch(connection, data, is_request):
        connection.sent = getattr(connection, "sent", 0) + len(data)
        if is_committing and has_stalled.is_set() and b"START_REPLICATION" in data:
            was_given_up.set()
        elif connection.sent > 70e6:  # In the transaction that drops it.
            has_stalled.set()
            was_read.wait(PATIENCE_S)
        elif connection.sent > 30e6 and not has_come.is_set():
            has_come.set()
            arrive = f"SELECT pg_cancel_backend(pid) {waiters}; LOCK t" if is_committing else come
            upstream.sql(arrive, f"{filler(12000)}; DELETE FROM marker; {departure}", "INSERT INTO t VALUES (3)")

    def has_ended():
        if is_settled := was_given_up.is_set():
            patiently(cluster.sql, "FLUSH")
        has_backlog = patiently(cluster.value, "SELECT count(*) FROM other")
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState), ExitStack() as afterwards:
            if has_backlog or is_settled:
                afterwards.callback(was_read.set)
            [(last, markers)] = patiently(cluster.sql, "SELECT (SELECT max(id) FROM t), (SELECT count(*) FROM marker)")
            assert last == row or not markers
            return last == 3

    upstream.administer("ALTER DATABASE app SET synchronous_commit = local")
    upstream.administer("ALTER SYSTEM SET synchronous_standby_names = absent", "SELECT pg_reload_conf()")
    upstream.sql(WITH_LOW, "CREATE TABLE other (id serial PRIMARY KEY, note text); CREATE TABLE marker (id int PRIMARY KEY)")
    with Relay(upstream.port) as relay:
        relay.drops, url = watch, upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
        cluster.sql(*(f"CREATE TABLE {name} {upstream.source(name, url=url)}" for name in ["t", "other", "marker"]))
        cluster.kill()
        # A keepalive would end the batch before the partition comes.
        relay.change = lambda data: data if was_read.is_set() else KEEPALIVE.sub(b"", data)
        upstream.sql(*[filler(1000)] * 60, CREATE_HIGH, "DROP TABLE high")
        if is_committing:
            in_background(upstream.sql, "SET synchronous_commit = on", come)
            until(lambda: upstream.sql(f"SELECT 1 {waiters}"), "the commit has been logged")
        cluster.start()
        until(has_ended, "the backlog has been read")


def test_a_crash_upstream_does_not_hide_a_partition_that_came_and_went(cluster, upstream):
    read_backlog(cluster, upstream, ATTACH_HIGH, "DROP TABLE high", then=lambda: (upstream.crash(), upstream.start()))


def test_a_reset_of_statistics_does_not_hide_a_partition_that_came_and_went(cluster, upstream):
    def reset():
        upstream.administer("ALTER USER app SUPERUSER")
        upstream.sql("SELECT pg_stat_reset()", "ALTER USER app NOSUPERUSER")

    read_backlog(cluster, upstream, ATTACH_HIGH, "DROP TABLE high", then=reset)


def test_a_partition_that_came_and_went_is_noticed_without_statistics(cluster, upstream):
    upstream.administer("ALTER DATABASE app SET track_counts = off")
    read_backlog(cluster, upstream, ATTACH_HIGH, "DROP TABLE high")


def test_a_partition_that_one_table_has_learnt_of_by_its_copy_reaches_the_other(cluster, upstream):
    """No check ends between the partition's creation and its first row in the next session's stream."""
    checking, is_hushed = [], False

    def drops(connection, data, is_request):
        nonlocal is_hushed
        if b"EXECUTE digest" in data:
            checking.append(connection)
            return hasattr(connection, "is_stalled")
        if b"START_REPLICATION" in data:
            connection.is_stream, is_hushed = True, any(hasattr(it, "is_stalled") for it in checking)
        elif hasattr(connection, "is_stream") and b"high" in data:
            is_hushed = False

    upstream.sql(WITH_LOW)
    with Relay(upstream.port) as relay, upstream.connect() as writer:
        relay.drops = drops
        # A keepalive would end a batch, and so bring a check.
        relay.change = lambda data: KEEPALIVE.sub(b"", data) if is_hushed else data
        source = upstream.source("t", url=upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address))
        cluster.sql(f"CREATE TABLE t {source}")
        with writer.transaction():
            writer.execute(f"{CREATE_HIGH}; INSERT INTO t VALUES (200)")
            cluster.sql("SET background_ddl = true", f"CREATE TABLE second {source}")
            until(lambda: upstream.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'"), "the copy waits")
            checking[-1].is_stalled = True
        upstream.sql("INSERT INTO t VALUES (201)")
        agree(cluster, upstream, "SELECT * FROM t")


def test_another_tables_partition_is_dropped_without_a_second_copy(cluster, upstream):
    upstream.sql(
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE u (LIKE t) PARTITION BY RANGE (id)",
        f"{CREATE_HIGH}; CREATE TABLE old PARTITION OF u DEFAULT",
    )
    follow(cluster, upstream, "t")
    for id, change in enumerate(["DROP TABLE old", "SELECT"]):
        upstream.sql(change, f"INSERT INTO t VALUES ({id})")
        agree(cluster, upstream, "SELECT * FROM t")
    assert not cluster.logged("has been copied again")


@pytest.mark.parametrize("is_hidden", [False, True], ids=["by the same user", "by another"])
@pytest.mark.parametrize("work", ["ANALYZE t", "CREATE INDEX ON t (id)", "ALTER TABLE t ADD extra int", ATTACH_HIGH], ids=lambda it: it[:12])
def test_no_lock_on_a_partitioned_table_holds_up_the_log(cluster, upstream, work, is_hidden):
    upstream.sql(WITH_LOW, "INSERT INTO t VALUES (1); CREATE TABLE other (id int PRIMARY KEY)")
    follow(cluster, upstream, "t", "other")
    with upstream.superuser() if is_hidden else upstream.connect() as maintainer, maintainer.transaction():
        maintainer.execute(f"SET LOCAL ROLE app; {work}")
        for id in range(3):
            upstream.sql(f"INSERT INTO other VALUES ({id})")
            until(lambda: cluster.value("SELECT max(id) FROM other") == id, "the row has arrived")
    agree(cluster, upstream, "SELECT id FROM t")


def test_following_an_idle_partitioned_table_writes_nothing_upstream(cluster, upstream):
    upstream.sql(WITH_LOW, "INSERT INTO t VALUES (1)")
    follow(cluster, upstream, "t")

    def stays_idle():
        [[first]] = upstream.sql("SELECT txid_snapshot_xmax(txid_current_snapshot())")
        time.sleep(3)
        return upstream.sql("SELECT txid_snapshot_xmax(txid_current_snapshot())") == [(first,)]

    until(stays_idle, "no transaction takes an id")


def test_a_partitioned_table_moves_on_while_it_is_truncated_again_and_again(cluster, upstream):
    upstream.sql(WITH_LOW, CREATE_HIGH)
    follow(cluster, upstream, "t")
    ids, seen = itertools.count(), set()
    with upstream.connect() as writer:

        def has_moved_thrice():
            for id in itertools.islice(ids, 10):
                writer.execute(f"TRUNCATE t; INSERT INTO t VALUES ({id})")
            seen.add(cluster.value("SELECT max(id) FROM t"))
            return len(seen) > 3

        until(has_moved_thrice, "the table has moved on")
    agree(cluster, upstream, "SELECT * FROM t")
    assert not cluster.logged("is copied again")


def read_backlog(cluster, upstream, load, unload, then=lambda: None, tables=WITH_LOW):
    """`t` has a row whenever `other` has some, which are enough for several epochs."""
    upstream.sql(tables, "CREATE TABLE other (id serial PRIMARY KEY, note text)")
    follow(cluster, upstream, "t", "other")
    cluster.kill()
    filler = "INSERT INTO other (note) SELECT repeat('x', 1000) FROM generate_series(1, 1000)"
    upstream.sql(load, *[filler] * 60, f"DELETE FROM other; {unload}", "INSERT INTO t VALUES (3)")
    then()
    cluster.start()

    def has_ended():
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            [(last, others)] = patiently(cluster.sql, "SELECT (SELECT max(id) FROM t), (SELECT count(*) FROM other)")
            assert last or not others
            return last == 3

    until(has_ended, "the backlog has been read")


@pytest.mark.parametrize("ddl", ["DROP TABLE low", "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'"])
def test_an_offset_does_not_pass_ddl_that_is_logged_but_not_yet_visible(cluster, upstream, ddl):
    """Its commit waits for a standby, which draws out a moment that every commit has."""
    upstream.settings += ["--synchronous_standby_names=absent", "--synchronous_commit=local"]
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (id int PRIMARY KEY, m mood) PARTITION BY RANGE (id)",
        "CREATE TABLE low PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 'sad')",
    )
    upstream.crash()
    upstream.start()
    follow(cluster, upstream, "t")
    commit = in_background(upstream.sql, "SET synchronous_commit = on", ddl)
    [[pid]] = until(lambda: upstream.sql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), "it is logged")
    time.sleep(1)
    with cluster.paused(*cluster.workers):
        upstream.sql(f"SELECT pg_cancel_backend({pid})")
        commit.result()
        [[now]] = upstream.sql("SELECT pg_current_wal_lsn() - '0/0'")
    if patiently(cluster.value, "SELECT last_offset FROM seamline.source_offsets") >= now:
        assert cluster.logged("is copied again")
    agree(cluster, upstream, "SELECT * FROM t")


SWAP_LABELS = "; ".join(f"ALTER TYPE mood RENAME VALUE '{old}' TO '{new}'" for old, new in ["xz", "yx", "zy"])
SWAP_COLUMNS = "ALTER TABLE t RENAME n TO spare; ALTER TABLE t RENAME {0} TO n; ALTER TABLE t RENAME spare TO {0}".format


@pytest.mark.parametrize(
    "changes",
    [
        ["ALTER TYPE mood ADD VALUE 'x'; ALTER TYPE mood ADD VALUE 'y'", "UPDATE t SET m = 'x'", SWAP_LABELS],
        [SWAP_COLUMNS("earlier"), "UPDATE t SET m = 'b'", SWAP_COLUMNS("earlier")],
        [SWAP_COLUMNS("earlier"), "UPDATE t SET m = 'b'", SWAP_COLUMNS("earlier"), "ALTER TABLE t DROP earlier"],
        ["ALTER TABLE t DROP earlier", SWAP_COLUMNS("later"), "UPDATE t SET m = 'b'", SWAP_COLUMNS("later")],
    ],
    ids=["labels", "columns", "columns-then-drop", "drop-then-columns"],
)
def test_names_that_are_swapped_between_two_checks_mislead_no_row(cluster, upstream, changes):
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, earlier int, n int, later int, m mood)",
        "INSERT INTO t VALUES (1, 10, 20, 30, 'a')",
    )
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int, m text) {upstream.source('t')}")
    cluster.kill()
    upstream.sql(*changes)
    cluster.start()
    agree(cluster, upstream, "SELECT id, n, m FROM t")


def as_release_15_5(upstream):
    """Has the server name that release, and returns a way to run a transaction that it logs as that does: with NULL for `t.b`'s stored default."""
    upstream.claim_version(150005)

    def run(change):
        store = "UPDATE pg_attribute SET atthasmissing = {} WHERE attrelid = 't'::regclass AND attname = 'b'".format
        with upstream.superuser() as superuser:
            superuser.execute(f"LOCK t; {store(False)}; {change}; {store(True)}")

    return run


KEEP_OLD_ROW = """CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
    CREATE TRIGGER keep BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep(); UPDATE t SET a = 0; DROP TRIGGER keep ON t"""


@pytest.mark.parametrize(
    "table",
    [
        "t (a int PRIMARY KEY)",
        "t (a int); ALTER TABLE t REPLICA IDENTITY FULL",
        "t (a int PRIMARY KEY) PARTITION BY RANGE (a); CREATE TABLE low PARTITION OF t DEFAULT",
    ],
    ids=["keyed", "keyless", "partitioned"],
)
def test_a_column_whose_default_would_be_logged_as_null_is_refused_until_the_table_is_rewritten(cluster, upstream, table):
    upstream.claim_version(160001)
    upstream.sql(f"CREATE TABLE {table}; INSERT INTO t VALUES (1), (2); ALTER TABLE t ADD b int DEFAULT 5")
    with refused("22023", "or run VACUUM FULL public.t"):
        follow(cluster, upstream, "t")
    cluster.sql(f"CREATE TABLE without_it (a int {'PRIMARY KEY' * ('KEY' in table)}) {upstream.source('t')}")
    upstream.sql("VACUUM FULL public.t")
    follow(cluster, upstream, "t")
    copies = len(cluster.logged("is copied again"))
    upstream.sql(KEEP_OLD_ROW, "UPDATE t SET b = NULL WHERE a = 1", "ALTER TABLE t ADD later int DEFAULT 7", "DELETE FROM t WHERE a = 2")
    agree(cluster, upstream, "SELECT a, b FROM t")
    assert len(cluster.logged("is copied again")) == copies


@pytest.mark.parametrize("release", [140011, 150006, 160002])
def test_a_stored_default_is_followed_on_the_releases_that_log_it(cluster, upstream, release):
    upstream.claim_version(release)
    upstream.sql("CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t ADD b int DEFAULT 5")
    follow(cluster, upstream, "t")
    upstream.sql(KEEP_OLD_ROW)
    agree(cluster, upstream, "SELECT * FROM t")


@pytest.mark.parametrize(
    "key, change",
    [("a", KEEP_OLD_ROW), ("a, b", "ALTER TABLE t REPLICA IDENTITY FULL; DELETE FROM t WHERE a = 2; ALTER TABLE t REPLICA IDENTITY DEFAULT")],
    ids=["a trigger came and went", "a full identity came and went"],
)
@pytest.mark.parametrize("is_rewritten_first", [False, True])
def test_a_followed_table_never_takes_a_default_that_is_logged_as_null(cluster, upstream, key, change, is_rewritten_first):
    upstream.sql(f"CREATE TABLE t AS SELECT generate_series(1, 2) a; ALTER TABLE t ADD b int DEFAULT 5, ADD PRIMARY KEY ({key})")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT sum(b) FROM t")
    cluster.kill()
    as_release_15_5(upstream)(change)
    upstream.sql("VACUUM FULL t" if is_rewritten_first else "SELECT")
    cluster.start()
    if not is_rewritten_first:
        assert re.search("VACUUM FULL public.t.*REFRESH TABLE", patiently(await_error, cluster, "t", "stopped"))
        with refused("55000", 'logs NULL for the default of column "b"'):
            cluster.sql("SELECT * FROM v")
        upstream.sql("VACUUM FULL public.t")
        cluster.sql("REFRESH TABLE t")
    agree(cluster, upstream, "SELECT * FROM t")
    assert cluster.sql("SELECT * FROM v") == upstream.sql("SELECT sum(b) FROM t")


def test_ddl_that_changes_no_value_stops_nothing(cluster, upstream):
    upstream.sql(
        "CREATE TYPE mood AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, unused int, v varchar(5), m mood)",
        "INSERT INTO t VALUES (1, 1, 'short', 'a'); ALTER TABLE t ADD n int DEFAULT 7",
    )
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, v varchar(5), m text, n int) {upstream.source('t')}")
    for change in [
        "ALTER TABLE t ALTER v TYPE varchar(50); INSERT INTO t (id, v) VALUES (2, 'no longer short')",
        "ALTER TABLE t DROP unused, ALTER v SET NOT NULL",
        "VACUUM FULL t",
        "ALTER TYPE mood ADD VALUE 'b' BEFORE 'a'",
        "UPDATE t SET m = 'b' WHERE id = 1; ALTER TABLE t ADD extra float8 DEFAULT random()",
    ]:
        upstream.sql(change)
        agree(cluster, upstream, "SELECT id, v, m, n FROM t")


def test_a_copy_gives_way_to_ddl_upstream(cluster, upstream):
    upstream.sql("CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    follow(cluster, upstream, "first")
    with upstream.connect() as laggard:
        # The copy waits for this transaction, and then, with its lock, for a commit.
        laggard.execute("BEGIN; SELECT txid_current()")
        cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t')}")
        until(lambda: upstream.sql("SELECT 1 FROM pg_replication_slots WHERE temporary"), "the copy has begun")
        cluster.sql("ALTER SYSTEM SET hold_commits = on")
    until(lambda: upstream.sql("SELECT 1 FROM pg_locks WHERE relation = 't'::regclass"), "the copy has its lock")
    upstream.sql(f"SET lock_timeout = '{PATIENCE_S}s'; ALTER TABLE t ALTER id TYPE int USING id + 1")
    cluster.sql("ALTER SYSTEM SET hold_commits = off")
    agree(cluster, upstream, "SELECT * FROM t")


@pytest.mark.parametrize("is_partitioned", [False, True])
@pytest.mark.parametrize("ddl", ["TRUNCATE t; {fill}", "ALTER TABLE t ADD extra int; ALTER TABLE t DROP extra"], ids=["truncate", "alter"])
def test_a_copy_ends_though_ddl_comes_more_often_than_the_table_takes_to_read(cluster, upstream, ddl, is_partitioned):
    """The table takes five seconds to send. The DDL comes every second, and is never held up for the copy's length."""
    fill = "INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, {}) i".format
    partitions = "; ".join(["PARTITION BY HASH (id)", *(f"CREATE TABLE p{n} PARTITION OF t FOR VALUES WITH (MODULUS 3, REMAINDER {n})" for n in range(3))])
    shape = f"(id int PRIMARY KEY, note text) {partitions}" if is_partitioned else "(id int, note text); ALTER TABLE t REPLICA IDENTITY FULL"
    upstream.sql(f"CREATE TABLE t {shape}", fill(40_000))
    is_wanted = [True]

    def disturb():
        while is_wanted:
            upstream.sql(ddl.format(fill=fill(40_000)))
            time.sleep(1)

    def slow_copies(connection, data, is_request):
        connection.is_log = getattr(connection, "is_log", False) or b"START_REPLICATION" in data
        return not connection.is_log and bandwidth(connection, data, is_request)

    with Relay(upstream.port) as relay:
        bandwidth, relay.drops = Bandwidth(8_000_000, of_requests=False), slow_copies
        url = upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
        disturbing = in_background(disturb)
        cluster.sql("SET background_ddl = true", f"CREATE TABLE t (id int{' PRIMARY KEY' * is_partitioned}, note text) {upstream.source('t', url=url)}")
        try:
            await_error(cluster, "t", "running")
        finally:
            is_wanted.clear()
            disturbing.result()
        agree(cluster, upstream, "SELECT count(*), sum(id), min(length(note)) FROM t")


@pytest.mark.parametrize("ddl", ["VACUUM FULL t", "TRUNCATE t; INSERT INTO t VALUES (-1)", "ALTER TABLE t ADD extra int"])
@pytest.mark.parametrize("is_second", [False, True])
def test_a_copy_that_gives_way_halfway_has_each_row_once(cluster, upstream, ddl, is_second):
    """A rewrite and a truncation both leave a new file, and only the truncation is in the log."""
    upstream.sql("CREATE TABLE t AS SELECT i AS id, repeat('x', 1000) AS note FROM generate_series(1, 40000) i")
    upstream.sql("ALTER TABLE t REPLICA IDENTITY FULL")
    sent, is_altered = itertools.count(), threading.Event()

    def hold_reader(connection, data, is_request):
        connection.is_reader = getattr(connection, "is_reader", False) or b"SELECT tableoid" in data
        if connection.is_reader and len(data) > 4096 and next(sent) == 10:
            upstream.sql(ddl)
            is_altered.set()

    with Relay(upstream.port) as relay:
        url = upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
        create = f"CREATE TABLE t {upstream.source('t', url=url)}"
        if is_second:
            cluster.sql(create)
        relay.drops = hold_reader
        cluster.sql("SET background_ddl = true", "REFRESH TABLE t" if is_second else create)
        assert is_altered.wait(PATIENCE_S)
        agree(cluster, upstream, "SELECT count(*), sum(id) FROM t")


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_a_followed_tables_functions_use_the_users_search_path_and_the_copy_does_not(cluster, upstream, is_partitioned):
    """All that the copy might name is a trap, also when it goes on after giving way."""
    partitions = "PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (30000); CREATE TABLE high PARTITION OF t DEFAULT"
    upstream.sql(f"""CREATE FUNCTION inside(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 IS NOT NULL';
        CREATE FUNCTION outside(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT inside($1)';
        CREATE TABLE t (id int PRIMARY KEY, note text) {partitions * is_partitioned};
        INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 40000) i;
        CREATE INDEX ON t (outside(id)); CREATE INDEX ON t (id) WHERE outside(id)""")
    upstream.lay_traps()
    sent, has_gone_on = itertools.count(), threading.Event()

    def hold_reader(connection, data, is_request):
        connection.is_reader = getattr(connection, "is_reader", False) or b"SELECT tableoid" in data
        if connection.is_reader and is_request and b"ctid OPERATOR" in data:
            has_gone_on.set()
        if connection.is_reader and len(data) > 4096 and next(sent) == 10:
            upstream.sql("ALTER TABLE t ADD extra int")

    with Relay(upstream.port) as relay:
        relay.drops = hold_reader
        url = upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
        cluster.sql(f"CREATE TABLE t {upstream.source('t', url=url)}")
        assert has_gone_on.is_set()
        upstream.sql("ALTER ROLE app RESET search_path")
        upstream.sql("INSERT INTO t VALUES (0, 'from the log')")
        agree(cluster, upstream, "SELECT count(*), sum(id) FROM t")


def test_text_that_is_made_of_other_types_sorts_as_upstream_does_or_not_at_all(cluster, upstream):
    """It has the database's default collation. Text that derives from a column in `C`, or is collated so, can be sorted."""
    upstream.administer("DROP DATABASE app", "CREATE DATABASE app OWNER app TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE en")
    upstream.sql(
        """CREATE TYPE mood AS ENUM ('a', 'B'); CREATE TABLE t (id int PRIMARY KEY, doc jsonb, m mood, c text COLLATE "C", w text)""",
        """INSERT INTO t VALUES (1, '{"n": "a"}', 'a', 'a', 'a'), (2, '{"n": "B"}', 'B', 'B', 'B')""",
    )
    follow(cluster, upstream, "t")
    for view in ["MATERIALIZED VIEW v", "VIEW plain"]:
        for side in [cluster, upstream]:
            side.sql(f"""CREATE {view} AS SELECT doc ->> 'n' AS made, c || '.' AS kept, (m::text) COLLATE "C" AS asked FROM t""")
    uses = [
        "SELECT min({x}) FROM {t}",
        "SELECT {x} FROM {t} WHERE {x} < 'a'",
        "SELECT {x} FROM {t} ORDER BY 1 LIMIT 1",
        "SELECT greatest({x}, 'a'), ({x}, 1) > ('a', 0) FROM {t}",
        "SELECT {x}, rank() OVER (ORDER BY {x}) FROM {t}",
        "SELECT string_agg(DISTINCT {x}, ',') FROM {t}",
        "SELECT percentile_disc(0) WITHIN GROUP (ORDER BY {x}) FROM {t}",
        "SELECT {x}, {x} < ANY('{{a}}'::text[]) AS less FROM {t}",
        "SELECT {x}, ARRAY[{x}] < ARRAY['a'] AS less FROM {t}",
        "SELECT 'a' > ANY(SELECT {x} FROM {t})",
        "SELECT (SELECT {x} FROM {t} WHERE {x} = 'B' LIMIT 1) < 'a'",
        "WITH w AS (SELECT {x} AS x FROM {t} GROUP BY 1) SELECT min(x) FROM w",
        "SELECT {x} FROM {t} UNION SELECT 'b' ORDER BY 1 LIMIT 1",
        "SELECT min(x) FROM {t}, unnest(ARRAY[{x}]) x",
    ]
    sortable = {"t": ["c", "c || m::text", '(m::text) COLLATE "C"', 'w COLLATE "C"'], "v": ["kept", "asked"], "plain": ["kept", "asked"]}
    agree(cluster, upstream, *(use.format(t=t, x=x) for use in uses for t in sortable for x in sortable[t]))
    agree(cluster, upstream, "SELECT m::text, count(DISTINCT doc ->> 'n') FROM t WHERE doc ->> 'n' LIKE '_' GROUP BY 1")
    unsortable = [("t", "(doc ->> 'n')"), ("t", "m::text"), ("t", '(c COLLATE "default")'), ("v", "made"), ("plain", "made")]
    unsortable += [("t", "m::text::name::text")]
    before_the_table = "WITH early AS (SELECT min(x{}) FROM (VALUES ('a'), ('B')) v (x)) SELECT min, id FROM early, t".format
    agree(cluster, upstream, before_the_table(' COLLATE "C"'))
    of_char = ['SELECT max(c::"char") FROM t', 'SELECT min(x) OVER () FROM (SELECT c::"char" FROM t) s (x)']
    for query in ["SELECT id FROM t ORDER BY doc", before_the_table(""), *of_char, *(use.format(t=t, x=x) for use in uses for t, x in unsortable)]:
        with refused("0A000", "default collation"):
            cluster.sql(query)
    cluster.sql(f"CREATE TABLE in_c {upstream.source('t', collation='C')}")
    assert cluster.value("SELECT min(doc ->> 'n') FROM in_c") == "B"


def test_the_databases_own_collation_counts_for_its_columns(cluster, upstream):
    upstream.administer("DROP DATABASE app", "CREATE DATABASE app OWNER app TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE en")
    upstream.sql("CREATE TABLE t (word text PRIMARY KEY); INSERT INTO t VALUES ('a'), ('B')")
    follow(cluster, upstream, "t")
    agree(cluster, upstream, "SELECT * FROM t WHERE word = 'a'")
    with refused("0A000", "collation = 'C'"):
        cluster.sql("SELECT min(word) FROM t")


def test_a_generated_column_in_a_full_identity_is_not_published_from_postgresql_18_on(cluster, upstream):
    """That would refuse the table's updates and deletes. Earlier versions don't."""
    generated = "g int GENERATED ALWAYS AS (n * 2) STORED"
    upstream.sql(f"CREATE TABLE t (n int PRIMARY KEY, {generated}); ALTER TABLE t REPLICA IDENTITY FULL")
    follow(cluster, upstream, "t")
    cluster.sql("DROP TABLE t")
    until(lambda: not upstream.sql("TABLE pg_publication"), "the publication is gone")
    upstream.claim_version(180004)
    with refused("22023", "has a generated column and REPLICA IDENTITY FULL"):
        follow(cluster, upstream, "t")

    upstream.sql("ALTER TABLE t REPLICA IDENTITY DEFAULT")
    follow(cluster, upstream, "t")
    upstream.sql("ALTER TABLE t REPLICA IDENTITY FULL")
    assert "has a generated column" in await_error(cluster, "t", "stopped")
    until(lambda: not upstream.sql("TABLE pg_publication_rel"), "it is no longer published")


def test_a_table_whose_updates_would_fail_is_never_published(cluster, upstream):
    upstream.sql(
        "CREATE TABLE keyless (n int); CREATE TABLE deferred (n int PRIMARY KEY DEFERRABLE)",
        "CREATE TABLE anonymous (n int PRIMARY KEY); ALTER TABLE anonymous REPLICA IDENTITY NOTHING",
        "CREATE TABLE t (n int PRIMARY KEY)",
    )
    for name in ["keyless", "deferred", "anonymous"]:
        with refused("22023", f"ALTER TABLE public.{name} REPLICA IDENTITY FULL"):
            follow(cluster, upstream, name)
        upstream.sql(f"UPDATE {name} SET n = 1")

    follow(cluster, upstream, "t")
    upstream.sql("ALTER TABLE t DROP CONSTRAINT t_pkey")
    assert "has no key" in await_error(cluster, "t", "stopped")
    until(lambda: not upstream.sql("TABLE pg_publication_rel"), "it is no longer published")
    upstream.sql("UPDATE t SET n = 1")


def test_a_table_lacks_no_unlogged_rows_while_a_later_truncation_is_open(cluster, upstream):
    miss_an_unlogged_row(cluster, upstream)
    with upstream.connect() as migration:
        migration.execute("BEGIN; TRUNCATE t")
        cluster.start()
        upstream.sql("INSERT INTO other VALUES (1)")
        until(lambda: patiently(cluster.sql, "SELECT * FROM other") == [(1,)], "the other table has moved on")
        with cluster.connect() as connection:
            assert (read := outcome(connection, "SELECT id FROM t")).sqlstate == "55000" or read.rows == [(b"1",)]
        migration.execute("INSERT INTO t VALUES (2); COMMIT")
    agree(cluster, upstream, "SELECT * FROM t")
