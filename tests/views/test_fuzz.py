"""Random views of random tables under random changes, against PostgreSQL.

Each seed checks 100 views. `FUZZ_VIEWS=20000 pytest tests/views/test_fuzz.py -n 4` checks that many, on fresh seeds. A test is
named after its seed, and `FUZZ_SEEDS=7..8` runs seed 7 again.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from fuzz import Queries, Schema
from harness import outcome
from harness.oracle import assert_same

SCHEMAS, VIEWS_OF_A_SCHEMA, CHECKS = 5, 20, 3
#: Larger answers, and more rows handled on the way, only make the test slow. Only small answers are built on.
MAX_ROWS, MAX_WORK, MAX_UPSTREAM_ROWS = 1000, 40_000, 15
DIVISION_BY_ZERO, TOO_COMPLEX = "22012", "54001"
#: Copies of copies of subqueries can exceed the limit on a statement's operators. That is a refusal and no wrong
#: answer, but it has to stay rare.
MAX_TOO_LARGE_OF_A_SCHEMA = 2


def seeds():
    # FUZZ_VIEWS tries fresh seeds, and FUZZ_SEEDS chosen ones. They have found bugs that the suite's three miss, though
    # none in 100 seeds at `9059453`. Off because 109 seeds took 90 minutes at `be624ef`. Turn them on after a change to
    # the planner or an operator, or to repeat a failure. See journal/ties.md and journal/long-runs.md.
    if views := os.environ.get("FUZZ_VIEWS"):
        first = Random(os.environ.get("PYTEST_XDIST_TESTRUNUID")).randrange(10**9)  # All workers must draw the same.
        return range(first, first + int(views) // (SCHEMAS * VIEWS_OF_A_SCHEMA))
    return range(*map(int, os.environ.get("FUZZ_SEEDS", "0..3").split("..")))


def work(plan):
    """How many rows one of PostgreSQL's plans handled."""
    rows = plan["Actual Rows"] + plan.get("Rows Removed by Filter", 0) + plan.get("Rows Removed by Join Filter", 0)
    return rows * plan["Actual Loops"] + sum(map(work, plan.get("Plans", [])))


def is_too_large(connection, query):
    statements = [f"EXPLAIN {query}", f"EXPLAIN CREATE MATERIALIZED VIEW tried AS {query}"]
    return any(outcome(connection, statement).sqlstate == TOO_COMPLEX for statement in statements)


def draw_views(random, schema, postgres, connection, prefix):
    """Queries that PostgreSQL accepts, and can plan: it lacks some full joins, and raises a constant's error early."""
    queries, views, too_large = Queries(random, schema.tables), {}, []
    postgres.execute("SELECT set_config('fuzz.now', now()::text, false), set_config('fuzz.places', '{}', false)")
    postgres.execute("SET statement_timeout = '1s'")
    while len(views) < VIEWS_OF_A_SCHEMA:
        name, view = f"{prefix}_v{len(views)}", queries.view()
        if outcome(postgres, f"EXPLAIN {view.for_postgres()}").sqlstate:
            continue
        run = outcome(postgres, f"EXPLAIN (ANALYZE, TIMING OFF, FORMAT JSON) {view.for_postgres()}")
        plan = run.rows and json.loads(run.rows[0][0])[0]["Plan"]
        rows = plan["Actual Rows"] if plan else 0
        is_quick = work(plan) <= MAX_WORK if plan else run.sqlstate == DIVISION_BY_ZERO and schema.size < 20
        if rows > MAX_ROWS or not is_quick:
            continue
        if len(view.query) > 800 and is_too_large(connection, view.query):
            too_large.append(view.query)
            assert len(too_large) <= MAX_TOO_LARGE_OF_A_SCHEMA, "\n".join(too_large)
        else:
            postgres.execute(f"CREATE VIEW {name} AS {view.for_postgres()}")
            views[name] = view
            if view.columns and 0 < rows <= MAX_UPSTREAM_ROWS and len(view.query) < 400 and random.random() < 0.2:
                queries.relations[name] = view.columns
                connection.execute(f"CREATE VIEW {name} AS {view.query}")
    postgres.execute("RESET statement_timeout")
    # Plain views stood in for those that others are built on.
    connection.execute(f"DROP VIEW IF EXISTS {', '.join(views)} CASCADE")
    return views


def may_divide_by_zero(postgres, view):
    """Whether some plan could. It goes by the time that PostgreSQL was last told."""
    return any(zeros is None or outcome(postgres, zeros).rows for zeros in view.zero_divisors)


def differences(oracle, views, worker):
    """Each view is compared, and so is its query as a read. VERIFY must then find nothing."""
    with oracle.cluster.connect(worker) as connection:
        for name, view in views.items():
            is_excused = False
            for how, read in {"a view": f"SELECT * FROM {name}", "a read": view.query}.items():
                connection.execute("BEGIN READ ONLY")
                [now] = connection.execute("SELECT now()::text").fetchone()
                ours = outcome(connection, read)
                connection.execute("ROLLBACK")
                places = {row[0].decode(): int(row[1]) for row in view.has_ties and ours.rows or [] if row[0]}
                settings = "SELECT set_config('fuzz.now', %s, false), set_config('fuzz.places', %s, false)"
                oracle.postgres.execute(settings, [now, json.dumps(places)])
                if ours.sqlstate == DIVISION_BY_ZERO and may_divide_by_zero(oracle.postgres, view):
                    is_excused = True
                    continue
                try:
                    assert_same(ours, outcome(oracle.postgres, f"SELECT * FROM {name}"), f"{name}, as {how}: {view.query}")
                except AssertionError as difference:
                    yield str(difference)
            verified = outcome(connection, f"VERIFY MATERIALIZED VIEW {name}")
            # A query that compares with the time may fail now, and not have failed a moment ago.
            is_excused |= DIVISION_BY_ZERO in str(verified.rows) and may_divide_by_zero(oracle.postgres, view)
            if verified.sqlstate or verified.rows and not is_excused:
                yield f"VERIFY of {name} gives {str(verified)[:500]}: {view.query}"


def lasting_errors(cluster, tables, views):
    """Once all rows are deleted, a view may fail only if a new one does too, on rows that its query makes of nothing."""
    cluster.sql("; ".join(f"DELETE FROM {table}" for table in tables))
    with cluster.connect() as connection:
        for name, view in views.items():
            if state := outcome(connection, f"SELECT * FROM {name}").sqlstate:
                connection.execute("SET seed_views = off")
                connection.execute(f"CREATE MATERIALIZED VIEW anew AS {view.query}")
                if outcome(connection, "SELECT * FROM anew").sqlstate != state:
                    yield f"{name} still gives {state}: {view.query}"
                connection.execute("DROP MATERIALIZED VIEW anew")


def check_schema(oracle, random, prefix):
    cluster, schema = oracle.cluster, Schema(random, prefix)

    def change_all():
        changes = ["; ".join(schema.change(table) for _ in range(random.choice([1, 2]))) for table in schema.tables]
        list(pool.map(cluster.sql, changes))
        oracle.postgres.execute("; ".join(changes))

    oracle.run(*schema.definitions, *(schema.insert(table, random.randrange(1, schema.size + 2)) for table in schema.tables))
    with cluster.connect() as connection:
        views = draw_views(random, schema, oracle.postgres, connection, prefix)
    options = {name: (random.choice(["DEFAULT", 30 * schema.size // 12]), random.choice(["owner", "other"])) for name in views}
    with ThreadPoolExecutor(len(views)) as pool:
        creations = {}

        def create(name):
            for upstream in (other for other in list(creations) if f"{other} " in views[name].query):
                creations[upstream].result()
            # These tables are too small for a broadcast join to be chosen by its cost.
            broadcast_joins = Random(views[name].query).choice(["auto", "always"])
            cluster.create_view(name, views[name].query, *options[name], broadcast_joins)

        for name in views:
            creations[name] = pool.submit(create, name)
        failures = [f"{views[name].query}\n  {error}" for name in views if (error := creations[name].exception())]
        assert not failures, "\n".join(failures)
        change_all()
        change_all()
        cluster.await_ready(*views)
        for worker in range(CHECKS):
            found = list(differences(oracle, views, worker))
            assert not found, "\n".join([*schema.definitions, *found])
            if worker + 1 < CHECKS:
                change_all()
    found = list(lasting_errors(cluster, schema.tables, views))
    assert not found, "\n".join([*schema.definitions, *found])
    cluster.sql(f"DROP TABLE {', '.join(schema.tables)} CASCADE", f"DROP MATERIALIZED VIEW IF EXISTS {', '.join(views)} CASCADE")


@pytest.fixture
def cluster(launch, seed):
    random = Random(seed)
    return launch(workers=random.choice([1, 2, 3]), partitions=random.choice([1, 4, 12]), barrier_interval="20ms", memory="4GiB")


@pytest.mark.parametrize("seed", seeds())
def test_random_views_equal_postgres(oracle, seed):
    for number in range(SCHEMAS):
        check_schema(oracle, Random(f"{seed} {number}"), f"s{number}")
