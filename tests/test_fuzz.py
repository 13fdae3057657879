"""Random views of random tables under random changes, against PostgreSQL.

Each seed checks 100 views. `FUZZ_SEEDS=0..100 pytest tests/test_fuzz.py` checks 10,000.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from fuzz import Queries, Schema
from harness import outcome
from harness.oracle import assert_same

SEEDS = range(*map(int, os.environ.get("FUZZ_SEEDS", "0..3").split("..")))
SCHEMAS, VIEWS_OF_A_SCHEMA, CHECKS = 5, 20, 3
#: Larger answers only make the test slow, and only smaller ones still are built on.
MAX_ROWS, MAX_UPSTREAM_ROWS = 300, 15


def for_postgres(query):
    """It is told the time of the epoch. And it may not merge subqueries: its grouping sets then mix up equal columns."""
    return query.replace("now()", "current_setting('fuzz.now')::timestamptz").replace("/* fence */", "OFFSET 0")


def draw_views(random, schema, postgres, prefix):
    """Queries that PostgreSQL accepts, and can plan: it lacks some full joins, and raises a constant's error early."""
    queries, views = Queries(random, schema.tables), {}
    postgres.execute("SELECT set_config('fuzz.now', now()::text, false)")
    while len(views) < VIEWS_OF_A_SCHEMA:
        name, (query, columns) = f"{prefix}_v{len(views)}", queries.view()
        if outcome(postgres, f"EXPLAIN {for_postgres(query)}").sqlstate:
            continue
        rows = outcome(postgres, for_postgres(query)).rows or []
        if len(rows) <= MAX_ROWS:
            postgres.execute(f"CREATE VIEW {name} AS {for_postgres(query)}")
            views[name] = query
            if columns and 0 < len(rows) <= MAX_UPSTREAM_ROWS and len(query) < 400 and random.random() < 0.2:
                queries.relations[name] = columns
    return views


def differences(oracle, views, worker):
    """Each view is compared, and so is its query as a read. VERIFY must then find nothing."""
    with oracle.cluster.connect(worker) as connection:
        for name, query in views.items():
            for how, read in {"a view": f"SELECT * FROM {name}", "a read": query}.items():
                connection.execute("BEGIN READ ONLY")
                [now] = connection.execute("SELECT now()::text").fetchone()
                ours = outcome(connection, read)
                connection.execute("ROLLBACK")
                oracle.postgres.execute("SELECT set_config('fuzz.now', %s, false)", [now])
                try:
                    assert_same(ours, outcome(oracle.postgres, f"SELECT * FROM {name}"), f"{name}, as {how}: {query}")
                except AssertionError as difference:
                    yield str(difference)
            if (verified := outcome(connection, f"VERIFY MATERIALIZED VIEW {name}")).sqlstate or verified.rows:
                yield f"VERIFY of {name} gives {verified}: {query}"


def check_schema(oracle, random, prefix):
    cluster, schema = oracle.cluster, Schema(random, prefix)

    def change_all():
        changes = ["; ".join(schema.change(table) for _ in range(random.choice([1, 2]))) for table in schema.tables]
        list(pool.map(cluster.sql, changes))
        oracle.postgres.execute("; ".join(changes))

    oracle.run(*schema.definitions, *(schema.insert(table, random.randrange(1, 14)) for table in schema.tables))
    views = draw_views(random, schema, oracle.postgres, prefix)
    options = {name: (random.choice(["DEFAULT", 30]), random.choice(["owner", "other"])) for name in views}
    with ThreadPoolExecutor(len(views)) as pool:
        creations = {}

        def create(name):
            for upstream in (other for other in list(creations) if f"{other} " in views[name]):
                creations[upstream].result()
            cluster.create_view(name, views[name], *options[name])

        for name in views:
            creations[name] = pool.submit(create, name)
        failures = [f"{views[name]}\n  {error}" for name in views if (error := creations[name].exception())]
        assert not failures, "\n".join(failures)
        change_all()
        change_all()
        cluster.await_ready(*views)
        for worker in range(CHECKS):
            found = list(differences(oracle, views, worker))
            assert not found, "\n".join([*schema.definitions, *found])
            if worker + 1 < CHECKS:
                change_all()
    cluster.sql(f"DROP TABLE {', '.join(schema.tables)} CASCADE", f"DROP MATERIALIZED VIEW IF EXISTS {', '.join(views)} CASCADE")


@pytest.fixture
def cluster(launch, seed):
    random = Random(seed)
    return launch(workers=random.choice([1, 2, 3]), partitions=random.choice([1, 4, 12]), barrier_interval="20ms", memory="4GiB")


@pytest.mark.parametrize("seed", SEEDS)
def test_random_views_equal_postgres(oracle, seed):
    for number in range(SCHEMAS):
        check_schema(oracle, Random(f"{seed} {number}"), f"s{number}")
