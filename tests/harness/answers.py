"""What a statement gets, in a form to compare."""

import psycopg

from .cluster import patiently


def rows(cluster, query, worker=0):
    return sorted(map(tuple, patiently(lambda: cluster.sql(query, worker=worker))), key=repr)


def sqlstate(cluster, statement, worker=0):
    try:
        cluster.sql(statement, worker=worker)
    except psycopg.Error as error:
        return error.sqlstate or "08006"
