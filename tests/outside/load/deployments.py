"""Views that are created in blocks, schemas that are swapped, functions in SQL, and grants."""

import contextlib
import time

import psycopg

from .. import queries
from ..client import url
from .changes import USER_PASSWORD
from .transactions import outcomes
from .views import watch

VERSIONS = "SELECT (SELECT version FROM live.mark), (SELECT min(version) FROM live.sums)"


def release(schema, version):
    """A schema whose table and whose view, by way of a function, name its version."""
    return [
        f"CREATE SCHEMA IF NOT EXISTS {schema}",
        f"CREATE OR REPLACE FUNCTION {schema}.shifted(x bigint) RETURNS bigint LANGUAGE sql RETURN x + {version}",
        f"CREATE TABLE IF NOT EXISTS {schema}.mark AS SELECT {version} AS version",
        f"CREATE MATERIALIZED VIEW IF NOT EXISTS {schema}.sums AS "
        f"SELECT {schema}.shifted(0) AS version, count(*) AS n, sum({schema}.shifted(v)) AS s FROM events",
    ]


def deployer(client, number):
    live = vars(client).setdefault("live", 0)
    for statement in release("live", 0) * (number == 1):
        client.insist("ddl", statement)
    client.insist("ddl", "DROP SCHEMA IF EXISTS next, old CASCADE")
    if all(client.insist("ddl", statement, expecting=["53000"]).ok for statement in release("next", number)):
        renames = ["ALTER SCHEMA live RENAME TO old", "ALTER SCHEMA next RENAME TO live"]
        call = client.attempt("ddl", *client.random.choice([["BEGIN", *renames, "COMMIT"], ["; ".join(renames)]]))
        allowed = outcomes(call, [[live, live]], [[number, number]])
        [[client.live, _]] = client.insist("look", VERSIONS, promise=34, allowed=allowed).rows
        watch(client, "live.sums", f"SELECT {client.live}, count(*), sum(v + {client.live}) FROM events", [17])


def visitor(client, number):
    """Reads across the swaps."""
    while number == 1 and not client.insist("listing", VERSIONS, expecting=["3F000", "42P01", "55000"]).ok:
        time.sleep(1)
    client.insist("look", f"SELECT a = b FROM ({VERSIONS}) v (a, b)", promise=34, allowed=[[[True]]])
    time.sleep(0.1)


def stagehand(client, number):
    """In one block, creates a view and a table, and renames that view."""
    name, query = f"staged_{number}_", client.random.choice(list(queries.VIEWS.values()))
    statements = [
        f"SET LOCAL backfill_rate_limit = {client.random.choice(['DEFAULT', 5000])}",
        f"CREATE TABLE {name}t (n int)",
        f"INSERT INTO {name}t VALUES (1)",
        f"CREATE MATERIALIZED VIEW {name}new AS {query}",
        f"ALTER MATERIALIZED VIEW {name}new RENAME TO {name}v",
    ]
    ending = client.random.choice(["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"])
    call = client.attempt("ddl", "BEGIN", *statements, ending, expecting=["53000"])
    listing = f"SELECT relname FROM pg_class WHERE relname IN ('{name}t', '{name}new', '{name}v') ORDER BY 1"
    after = [[f"{name}t"], [f"{name}v"]] * (ending == "COMMIT")
    if client.insist("look", listing, promise=34, allowed=outcomes(call, [], after)).rows:
        client.insist(
            "look", f"SELECT n, (SELECT count(*) >= 0 FROM {name}v) FROM {name}t", promise=22, allowed=[[[1, True]]]
        )
        watch(client, f"{name}v", query, [17])
    client.insist("ddl", f"DROP TABLE IF EXISTS {name}t; DROP MATERIALIZED VIEW IF EXISTS {name}v")
    while client.insist("listing", f"SELECT name FROM seamline.views WHERE starts_with(name, '{name}')").rows:
        time.sleep(1)


def grantor(client, number):
    """Grants by way of a group, and takes that back, while the user stays connected to some worker."""
    user, group, table = f"member_{number}", f"team_{number}", f"guarded_{number}"
    for statement in [
        f"CREATE TABLE IF NOT EXISTS {table} AS SELECT 1 AS n",
        f"CREATE ROLE {group}",
        f"CREATE USER {user} PASSWORD '{USER_PASSWORD}' IN ROLE {group}",
    ]:
        client.insist("ddl", statement, expecting=["42710"])
    member = client.another()

    def tries(statement, allowed=None):
        with contextlib.suppress(psycopg.OperationalError):
            if not member.connection:
                member.port = client.port
                member.connection = psycopg.connect(
                    url(member.port, user, USER_PASSWORD), autocommit=True, prepare_threshold=0
                )
            if allowed:
                member.attempt("look", statement, promise=13, allowed=allowed)
            else:
                with member.call("refusal", statements=[statement], promise=73, expecting=["42501"]):
                    member.sql(statement)
            if member.connection and member.connection.info.user != user:
                member.disconnect()
        client.disconnect()

    read = f"SELECT n FROM {table}"
    tries(read)
    client.insist("ddl", f"GRANT SELECT ON {table} TO {group}")
    copies = [
        f"COPY {table} FROM '{client.run.external}/none.csv'",
        f"COPY {table} TO '{client.run.external}/theirs/' (FORMAT parquet)",
    ]
    tries(client.random.choice([f"DELETE FROM {table}", f"DROP TABLE {table}", "SELECT * FROM totals", *copies]))
    tries(read, [[[1]]])
    client.insist(
        "ddl", client.random.choice([f"REVOKE SELECT ON {table} FROM {group}", f"REVOKE {group} FROM {user}"])
    )
    tries(read)
    member.disconnect()
    for statement in f"DROP TABLE IF EXISTS {table}", f"DROP USER IF EXISTS {user}", f"DROP ROLE IF EXISTS {group}":
        client.insist("ddl", statement)
