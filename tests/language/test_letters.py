"""Letters outside ASCII have PostgreSQL's case and classes in `C.utf8`, but under `COLLATE "C"`."""

import itertools

import pytest

from harness import Upstream, outcome, patiently, refused, until
from harness.dumps import dump, restore
from harness.following import agree
from harness.releases import release_of_format_30, release_of_format_31

WORDS = [
    "Montréal",
    "SÃO PAULO",
    "straße 5",
    "İstanbul ıI",
    "ΟΔΟΣ οδός",
    "ǆ ǅ Ǆ",
    "ᾳ ᾀ",
    "Жук-жук",
    "東京 tōkyō",
    "é\u00a0é\u2003é",
    "😀x",
    "",
]
CALLS = [
    "upper({w})",
    "lower({w})",
    "initcap({w})",
    "{w} ILIKE '%MONTRÉAL%'",
    "{w} NOT ILIKE 'são%'",
    "{w} ILIKE 'οδο_ %'",
    "{w} ~* 'RÉAL|ж'",
    "{w} ~* '^[à-ÿa-z ]+$'",
    r"{w} ~ '^\w+$'",
    r"{w} ~ '\mal\M'",
    r"{w} SIMILAR TO '[[:alpha:]]+'",
    r"regexp_replace({w}, '\y(\w)(\w*)', '<\2\1>', 'g')",
    r"regexp_split_to_array({w}, '\s+|\W')",
    r"regexp_match({w}, '([[:upper:]]+)([^[:upper:]]*?)\M')",
    r"regexp_count({w}, '\w{{1,255}}')",
    "substring({w} FROM '[[:lower:]]{{3,}}')",
]


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


def fill(sql):
    sql("CREATE TABLE t (id int PRIMARY KEY, w text)")
    sql("INSERT INTO t VALUES " + ", ".join(f"({id}, '{word}')" for id, word in enumerate(WORDS)))


def query(text, relation="t"):
    return f"SELECT id, {', '.join(f'{call.format(w=text)} AS c{at}' for at, call in enumerate(CALLS))} FROM {relation}"


@pytest.mark.parametrize(
    "text",
    [
        "w",
        "'Montréal'",
        '(w COLLATE "C")',
        "('Montréal' COLLATE \"C\")",
        '(w::text COLLATE "POSIX" || id)',
        '(w COLLATE "C.utf8")',
        '((w COLLATE "C") COLLATE "default")',
        "w::name",
    ],
)
def test_case_and_classes_are_postgresqls(oracle, text):
    fill(oracle.run)
    oracle.same_as_read_and_view(query(text))


def test_a_collation_passes_through_subqueries_and_plain_views(oracle):
    fill(oracle.run)
    oracle.run('CREATE VIEW plain AS SELECT id, w COLLATE "C" AS c, w FROM t')
    oracle.same_as_read_and_view(query("c", "plain"))
    oracle.same_as_read_and_view(query("w", "plain"))
    oracle.same_as_read_and_view('SELECT upper(max(w COLLATE "C")), upper(max(w)) FROM t WHERE id < 1')


def fill_collated(sql):
    sql("""CREATE TABLE t (id int PRIMARY KEY, w text, c text COLLATE "C", u varchar(20) COLLATE "C.utf8",
        a text[] COLLATE "POSIX", d text COLLATE "default")""")
    rows = (f"({id}, '{it}', '{it}', '{it}', ARRAY['{it}'], '{it}')" for id, it in enumerate(WORDS))
    sql("INSERT INTO t VALUES " + ", ".join(rows))


@pytest.mark.parametrize(
    "text",
    ["c", "u", "d", "a[1]", "(w || c)", "c::varchar", '(c COLLATE "C.utf8")', '(c || (w COLLATE "default"))'],
)
def test_a_column_has_the_collation_that_it_is_declared_with(oracle, text):
    fill_collated(oracle.run)
    oracle.same_as_read_and_view(query(text))


def test_a_columns_collation_passes_through_every_kind_of_query(oracle):
    fill_collated(oracle.run)
    oracle.run(
        "CREATE VIEW plain AS SELECT id, c || '' AS c FROM t",
        "CREATE FUNCTION quoted(x text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper(x)'",
        "CREATE FUNCTION bound(x text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper(x)",
    )
    for text in [
        "SELECT w ILIKE upper(c), upper(w) ILIKE c, upper(w) ~* c FROM t",
        "SELECT t.id FROM t JOIN plain p ON upper(p.c) = upper(t.w)",
        "SELECT t.id FROM t JOIN t o ON upper(o.c) = upper(t.w)",
        "WITH q AS (SELECT c FROM t) SELECT w FROM t JOIN q ON upper(q.c) = upper(t.w)",
        "SELECT upper(x) FROM (SELECT w FROM t UNION ALL SELECT c FROM t) s (x)",
        "SELECT upper(c), upper(min(c)), upper(min(w)) FROM t GROUP BY c",
        "SELECT upper(lag(c) OVER (ORDER BY id)), upper((SELECT c FROM t WHERE id = 0)) FROM t",
        "SELECT upper(x) FROM t, unnest(a) x",
        "SELECT upper(x) FROM t, LATERAL (SELECT c) s (x)",
        "SELECT upper(coalesce(w, c)), upper(CASE WHEN c > '' THEN w END), upper(length(c) || w) FROM t",
        "SELECT quoted(c), bound(c), lower(bound(c)) FROM t",
        'SELECT upper(x || (w COLLATE "C.utf8")) FROM (SELECT w, w COLLATE "C" AS x FROM t) s',
    ]:
        oracle.same_as_read_and_view(text)
    steps = "SELECT c, 0 FROM t UNION ALL SELECT upper(x), n + 1 FROM r WHERE n < 1"
    oracle.run(f"WITH RECURSIVE r (x, n) AS ({steps}) SELECT x, lower(x) FROM r")


def test_every_function_of_text_passes_on_its_arguments_collations(oracle):
    """PostgreSQL's catalog lists the functions. Each argument in turn is in `C`, beside others that are not."""
    oracle.run("""CREATE TABLE t (w text, c text COLLATE "C", u text COLLATE "C.utf8")""")
    oracle.run("INSERT INTO t VALUES ('é', 'à', 'ü')")
    listed = """SELECT DISTINCT proname || '(' || array_to_string(ARRAY(
            SELECT CASE WHEN type IN (21, 23, 20) THEN '1'
                WHEN type IN (1009, 2277, 5078) THEN 'ARRAY[{}]' ELSE '{}' END
            FROM unnest(proargtypes) type), ', ') || ')'
        FROM pg_proc WHERE pronamespace = 11 AND prokind IN ('f', 'a') AND provolatile <> 'v'
        AND proname !~ '^(pg|has)_' AND proargtypes::oid[] <@ '{20,21,23,25,1009,2276,2277,2283,5077,5078}'
        ORDER BY 1"""
    forms = [form for [form] in oracle.postgres.execute(listed) if "{}" in form]
    forms += ["nullif({}, {})", "coalesce({}, {})", "least({}, {})", "{} || {}", "{} < {}", "{} LIKE {}", "{} ILIKE {}"]
    forms += [
        "{} ~ {}",
        "{} IN ({}, 'a')",
        "CASE WHEN true THEN {} ELSE {} END",
        "CASE {} WHEN '' THEN 'a' ELSE {} END",
    ]
    forms += [
        "NULL || {} || {}",
        "string_agg({}, ',' ORDER BY {})",
        "lag({}, 0) OVER (ORDER BY {})",
        "(SELECT {} || {})",
    ]
    forms += [
        "lag({}, 1, {}) OVER ()",
        '{} || (SELECT {} COLLATE "default")',
        "position({} IN {})",
        "(ARRAY[{}, {}])[1]",
    ]
    compared, differences = 0, []
    with oracle.cluster.connect() as connection:
        for form, other in itertools.product(forms, "wu"):
            for place in range(count := form.count("{}")):
                call = form.format(*("c" if it == place else other for it in range(count)))
                query = f"SELECT upper(coalesce(({call})::text, '') || 'é') FROM t"
                ours, theirs = outcome(connection, query), outcome(oracle.postgres, query)
                if ours.sqlstate in (None, "42P21", "42P22") and theirs.sqlstate in (None, "42P21", "42P22"):
                    compared += 1
                    differences += [(call, ours.sqlstate or ours.rows, theirs.sqlstate or theirs.rows)] * (
                        ours != theirs
                    )
    assert compared > 300 and not differences, "\n".join(map(str, differences))


def test_a_column_of_names_is_in_c(oracle):
    oracle.run("CREATE TABLE t (n name, w text)", "INSERT INTO t VALUES ('é', 'É')")
    oracle.same_as_read_and_view("SELECT upper(n), initcap(n), w ILIKE n, n ~* w FROM t")
    oracle.same_as_read_and_view("SELECT upper(n), upper(m) FROM (SELECT n, w::name FROM t GROUP BY 1, 2) s (n, m)")


def test_columns_in_two_collations_meet_only_where_postgresql_lets_them(oracle):
    fill_collated(oracle.run)
    for statement in [
        'SELECT c || u, length(c || u), upper((c || u) COLLATE "C") FROM t',
        "SELECT upper(nullif(w, c)), upper(md5(c) || 'é') FROM t GROUP BY nullif(w, c), c",
        "SELECT id FROM t ORDER BY c || u",
        "SELECT count(*) FROM t GROUP BY c || u",
        "SELECT DISTINCT c || u FROM t",
        "SELECT c FROM t UNION SELECT u FROM t",
        "SELECT c FROM t UNION ALL SELECT u FROM t",
        "SELECT upper(x) FROM (SELECT c FROM t UNION ALL SELECT u FROM t) s (x)",
        "SELECT upper(x || 'é') FROM (SELECT c || u FROM t) s (x)",
        "SELECT 1 FROM t a JOIN t b ON a.c = b.u",
        "SELECT 1 FROM t WHERE c IN (SELECT u FROM t)",
        'SELECT w COLLATE "C" || w COLLATE "C.utf8" FROM t',
        "CREATE VIEW mixed AS SELECT c || u FROM t",
        "CREATE TABLE mixed AS SELECT c || u FROM t",
    ]:
        oracle.same(statement)
    oracle.same_as_read_and_view("SELECT upper(nullif(w, c || '-')), upper(md5(c) || 'é') FROM t")


@pytest.mark.parametrize("kind", ["TABLE", "MATERIALIZED VIEW", "VIEW"])
def test_a_relation_that_is_made_of_a_query_has_its_collations(oracle, kind):
    fill_collated(oracle.run)
    outputs = 'id, w, c, u, c || w AS mixed, w COLLATE "C" AS named, c COLLATE "default" AS reset'
    for run in oracle.cluster.sql, oracle.postgres.execute:
        run(f"CREATE {kind} made AS SELECT {outputs} FROM t")
    oracle.same_as_read_and_view(
        "SELECT upper(w), upper(c), upper(u), upper(mixed), upper(named), upper(reset) FROM made"
    )


def test_writes_and_alterations_go_by_a_columns_collation(oracle):
    fill_collated(oracle.run)
    for statement in [
        "UPDATE t SET w = upper(c) WHERE id = 0 RETURNING lower(c), upper(c)",
        "UPDATE t SET d = lower(o.c) FROM t o WHERE o.id = t.id",
        "INSERT INTO t (id, c) VALUES (1, 'é') ON CONFLICT (id) DO UPDATE SET d = upper(excluded.c) || lower(t.c)",
        "INSERT INTO t (id, c) VALUES (99, 'é') RETURNING upper(c)",
        "DELETE FROM t WHERE c ILIKE 'MONTRÉAL'",
        "ALTER TABLE t ADD added text DEFAULT 'é'::text COLLATE pg_catalog.\"C\"",
        "ALTER TABLE t RENAME c TO renamed",
        'ALTER TABLE t ALTER w TYPE text COLLATE "C"',
        "ALTER TABLE t ALTER renamed TYPE varchar",
    ]:
        oracle.run(statement, "SELECT *, upper(t.w) AS x, lower(t.d) AS y FROM t")
    oracle.run("SELECT upper(added), upper(renamed) FROM t")
    assert oracle.same('ALTER TABLE t ADD n int COLLATE "C"').sqlstate == "42804"


def test_a_collation_does_not_change_under_a_view(cluster):
    fill_collated(cluster.sql)
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT c FROM t", "CREATE MATERIALIZED VIEW r AS SELECT upper(c) FROM v")
    with refused("2BP01"):
        cluster.sql("ALTER TABLE t ALTER c TYPE text")
    with refused("2BP01", "collation"):
        cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT w AS c FROM t")
    cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT c FROM t WHERE id = 0")
    assert cluster.sql("SELECT * FROM r") == cluster.sql("SELECT upper(c) FROM v") == [("MONTRéAL",)]


def test_a_collation_outlasts_a_restart_and_is_shown_and_dumped(launch):
    original, copy = launch(workers=1), launch(workers=1)
    original.sql("""CREATE TABLE t (c text COLLATE "C" DEFAULT 'é', v varchar(3) DEFAULT 'é'::varchar(3) COLLATE "C",
        n text COLLATE "C" NOT NULL DEFAULT 'é', u text COLLATE "C.utf8" DEFAULT 'é',
        w text DEFAULT ('é' COLLATE "C"))""")
    original.kill()
    original.start()
    shown = patiently(original.value, "SHOW CREATE TABLE t")
    check = ["INSERT INTO t DEFAULT VALUES", f"SELECT {', '.join(f'upper({it}) AS {it}' for it in 'cvnuw')} FROM t"]
    restore(copy, dump(original))
    assert original.sql(*check) == copy.sql(*check) == copy.sql("DROP TABLE t", shown, *check) == [tuple("éééÉÉ")]
    names = "SELECT collation_name FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position"
    assert copy.sql(names) == [("C",), ("C",), ("C",), ("C.utf8",), (None,)]


def test_a_view_of_followed_tables_keeps_a_collation_that_it_names(beside_followed):
    beside_followed.sql('CREATE MATERIALIZED VIEW v AS SELECT w COLLATE "C.utf8" AS u, w FROM f')
    assert beside_followed.sql("SELECT upper(u) AS u, upper(w) FROM v") == [("MONTRÉAL", "MONTRéAL")]


def test_each_character_has_postgresqls_case_and_classes(oracle):
    """But for those that Unicode has added or changed since 2021, in which C libraries differ."""
    classes = [
        "alnum",
        "alpha",
        "blank",
        "cntrl",
        "digit",
        "graph",
        "lower",
        "print",
        "punct",
        "space",
        "upper",
        "word",
        "xdigit",
    ]
    tests = ", ".join(f"c ~ '[[:{name}:]]' AS {name}_" for name in classes)
    blocks = [
        (1, 0x294),
        (0x296, 0x362),
        (0x370, 0x52F),
        (0x1E00, 0x1FFF),
        (0x2000, 0x2064),
        (0x3000, 0x3096),
        (0x660, 0x669),
    ]
    changed = f"{0x19B}, {0x264}"
    for first, last in blocks:
        characters = f"SELECT chr(n) AS c FROM generate_series({first}, {last}) n WHERE n NOT IN ({changed})"
        oracle.same(f"SELECT c, upper(c), lower(c), initcap(c || 'A'), {tests} FROM ({characters}) s")


def test_word_boundaries_are_postgresqls(oracle):
    texts = ["".join(letters) for letters in itertools.product("aé 東\n", repeat=3)]
    patterns = [r"\y", r"\m.", r".\M", r"(?n)^\w", r"\yé+\y", r"(\w*?)(\W|é)\y", r"(?i)\mÉ", r"[^é]\y.", r"\S\y\s"]
    oracle.run("CREATE TABLE t (w text)", "INSERT INTO t VALUES " + ", ".join(f"('{text}')" for text in texts))
    for pattern in patterns:
        oracle.same(f"SELECT w, regexp_replace(w, '{pattern}', '<\\&>', 'g'), regexp_match(w, '{pattern}') FROM t")


def test_a_table_that_is_followed_in_c_keeps_upstreams_case(cluster, stack):
    upstream = stack.enter_context(Upstream())
    fill(upstream.sql)
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE TABLE own AS SELECT 'é' AS name")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    upstream.sql("CREATE VIEW v AS SELECT * FROM t")
    agree(cluster, upstream, query("w"), query("w", "v"), query("'Montréal'"), query('(w COLLATE "C.utf8")'))
    agree(cluster, upstream, "SELECT upper('é') AS early, (SELECT upper(min(w)) FROM t WHERE id = 0)")
    beside = "SELECT upper(name) AS own, upper(w) FROM (SELECT name || '' AS name FROM own) o, t WHERE id = 0"
    assert cluster.sql(beside) == [("É", "MONTRÉAL")]


def test_an_upgrade_builds_the_views_again_that_knew_only_ascii(launch):
    with release_of_format_30():
        cluster = launch(workers=1)
    fill(cluster.sql)
    views = {
        "called": ("SELECT upper(w) FROM t WHERE id = 0", "MONTRÉAL"),
        "matched": ("SELECT w FROM t WHERE w ILIKE 'MONTRÉAL'", "Montréal"),
        "computed_at_creation": ("SELECT w FROM t WHERE w = upper('são paulo')", "SÃO PAULO"),
        "classified": (r"SELECT w FROM t WHERE w ~ '^\w{8}$'", "Montréal"),
        "in_c": ('SELECT upper(w COLLATE "C") FROM t WHERE id = 0', "MONTRéAL"),
        "of_a_view": ("SELECT * FROM called", "MONTRÉAL"),
        "kept": ("SELECT w FROM t WHERE w LIKE '%réal'", "Montréal"),
    }
    for name, (text, _) in views.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {text}")
    # If the upgrade built this one again, it would never be ready.
    cluster.sql("ALTER MATERIALIZED VIEW kept SET backfill_rate_limit = 0")
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    unfinished = "SELECT count(*) FROM seamline.views WHERE state <> 'ready'"
    until(lambda: patiently(cluster.value, unfinished) == 0, "all views are built")
    for name, (_, value) in views.items():
        assert cluster.sql(f"SELECT * FROM {name}") == [(value,)], name
    cluster.sql("DELETE FROM t")
    assert [name for name in views if cluster.sql(f"SELECT * FROM {name}")] == []


@pytest.fixture
def beside_followed(cluster, stack):
    """A table `f` that is followed in `C`, and Seamline's own table `t` with the same text."""
    upstream = stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE f (id int PRIMARY KEY, w text)", "INSERT INTO f VALUES (1, 'Montréal')")
    cluster.sql(f"CREATE TABLE f {upstream.source('f')}", "CREATE TABLE t (id int PRIMARY KEY, w text, doc jsonb)")
    cluster.sql("""INSERT INTO t VALUES (1, 'Montréal', '{"city": "Montréal"}')""")
    return cluster


@pytest.mark.parametrize("test", ["upper(t.w) = upper(f.w)", "t.id = f.id AND upper(t.w) = upper('Montréal')"])
def test_equal_texts_are_equal_in_upper_case_beside_a_followed_table(beside_followed, test):
    """So they are in PostgreSQL, whatever its locale."""
    assert beside_followed.sql(f"SELECT t.id FROM t JOIN f ON {test}") == [(1,)]


@pytest.mark.parametrize("test", ["upper(w) = upper('Montréal')", "doc ->> 'city' ILIKE 'MONTRÉAL'"])
def test_a_plain_view_has_the_same_rows_when_it_is_joined_with_a_followed_table(beside_followed, test):
    assert beside_followed.sql(f"CREATE VIEW v AS SELECT id FROM t WHERE {test}", "SELECT * FROM v") == [(1,)]
    assert beside_followed.sql("SELECT id FROM v JOIN f USING (id)") == [(1,)]


@pytest.mark.parametrize("column", ["t.w", 'f.w COLLATE "C.utf8"'])
def test_a_materialized_views_column_keeps_unicode_beside_a_followed_table(beside_followed, column):
    query = f"SELECT {column} AS w FROM t JOIN f USING (id)"
    assert beside_followed.value(f"SELECT upper(w) FROM ({query}) v") == "MONTRÉAL"
    beside_followed.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    assert beside_followed.value("SELECT upper(w) FROM v") == "MONTRÉAL"


def test_collate_c_leaves_a_key_to_be_looked_up(cluster):
    cluster.sql("CREATE TABLE k (w text PRIMARY KEY)")
    for test in "w = 'a' COLLATE \"C\"", "w COLLATE \"C\" = 'a'", "w COLLATE \"C\" > 'a'":
        plan = f"EXPLAIN SELECT * FROM k WHERE {test}"
        assert cluster.sql(plan) == cluster.sql(plan.replace(' COLLATE "C"', "")), test


def test_a_list_of_words_between_boundaries_may_have_any_number_of_letters(oracle):
    words = [f"{letter}x" for letter in "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789é"]
    oracle.run("CREATE TABLE t (w text)", "INSERT INTO t VALUES ('a Qx b'), ('aQx')")
    oracle.same_as_read_and_view(rf"SELECT w FROM t WHERE w ~ '\y({'|'.join(words)})\y'")


@pytest.mark.parametrize(
    "kind, text",
    [
        ("VIEW", 'SELECT DISTINCT w FROM t ORDER BY w COLLATE "C"'),
        ("MATERIALIZED VIEW", 'SELECT DISTINCT ON (w) w, lower(id::text) FROM t ORDER BY w COLLATE "C", id'),
    ],
    ids=["plain", "materialized"],
)
def test_a_view_of_format_30_that_is_ordered_in_c_can_be_read_after_an_upgrade(launch, kind, text):
    with release_of_format_30():
        cluster = launch(workers=1)
    fill(cluster.sql)
    before = sorted(cluster.sql(f"CREATE {kind} v AS {text}", "SELECT * FROM v"))
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    building = "SELECT count(*) FROM seamline.views WHERE state NOT IN ('ready', 'failed')"
    until(lambda: patiently(cluster.value, building) == 0, "no view is being built")
    assert sorted(cluster.sql("SELECT * FROM v")) == before


def test_an_upgrade_builds_the_views_again_that_had_lost_a_collation(launch):
    with release_of_format_31():
        cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (w text, c text)", "INSERT INTO t VALUES ('é', 'a')")
    cluster.sql('CREATE MATERIALIZED VIEW lost AS SELECT upper(nullif(w, c COLLATE "C")) FROM t')
    assert cluster.value("SELECT * FROM lost") == "É"
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    cluster.await_ready("lost")
    assert cluster.value("SELECT * FROM lost") == "é"
