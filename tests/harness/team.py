"""A closed cluster with the analysts of docs/reference/rights.md, and their sessions."""

import contextlib

import psycopg

PASSWORD = "secret"
USERS = [
    f"CREATE USER seamline PASSWORD '{PASSWORD}' ROLE admin",
    f"""CREATE ROLE analysts; CREATE USER ana PASSWORD '{PASSWORD}' IN ROLE analysts;
    CREATE USER bob PASSWORD '{PASSWORD}' IN ROLE analysts""",
]
#: The analysts have a schema each, and may read `orders` but not `pay`.
TABLES = """CREATE SCHEMA AUTHORIZATION ana; CREATE SCHEMA AUTHORIZATION bob;
    CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); GRANT SELECT ON orders TO analysts;
    CREATE TABLE pay (id int PRIMARY KEY, amount text); INSERT INTO pay VALUES (1, 'confidential')"""


def set_up(cluster, *more):
    """Gives a cluster its users. `PGPASSWORD` must be set."""
    for statement in [*USERS, *more]:
        cluster.sql(statement)
    return cluster


def log_in(cluster, user):
    connection = psycopg.connect(cluster.workers[-1].sql, user=user, autocommit=True, prepare_threshold=None)
    return cluster.clients.enter_context(contextlib.closing(connection))
