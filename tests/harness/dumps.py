"""Copying a cluster's definitions as docs/reference/dbt-and-dumps.md says."""

import subprocess

from .postgres import program


def dump(cluster, program=program):
    argv = [program("pg_dump"), "--schema-only", cluster.workers[0].sql]
    done = subprocess.run(argv, capture_output=True, timeout=120)
    assert done.returncode == 0, done.stderr
    return done.stdout.decode()


def restore(cluster, script, program=program):
    """Runs a script with psql, which must report no error. Returns its warnings."""
    argv = [program("psql"), "-Xq", cluster.workers[0].sql]
    errors = subprocess.run(argv, input=script.encode(), capture_output=True, timeout=120).stderr.decode()
    assert "ERROR" not in errors, f"{errors}\n{script}"
    return errors
