"""Clients behind PgBouncer, which sends their startup parameters as `SET`, and shares its connections among them."""

import asyncio
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

import asyncpg
import psycopg
import pytest

from harness import in_background, refused, until
from harness.bucket import free_ports
from harness.postgres import program
from harness.processes import spawn


@pytest.fixture(params=["session", "transaction"])
def pooled(request, cluster):
    """The URL of a pool of one connection, which logs in with a password."""
    cluster.sql("CREATE USER seamline PASSWORD 'secret' ROLE admin")
    [port] = free_ports(1)
    with tempfile.TemporaryDirectory() as name:
        (folder := Path(name)).chmod(0o755)
        (folder / "users").write_text('"seamline" "secret"\n')
        (folder / "pool.ini").write_text(
            f"[databases]\nseamline = host=127.0.0.1 port={urlsplit(cluster.workers[0].sql).port}\n"
            f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
            f"auth_type = scram-sha-256\nauth_file = {folder}/users\n"
            f"pool_mode = {request.param}\ndefault_pool_size = 1\n"
        )
        # It refuses to run as root.
        options = {"user": "postgres"} if os.geteuid() == 0 else {}
        pgbouncer = shutil.which("pgbouncer", path=f"{os.environ['PATH']}:/usr/sbin")
        assert pgbouncer, "the tests need PgBouncer"
        process = spawn([pgbouncer, folder / "pool.ini"], folder / "log", **options)
        try:
            until(lambda: "process up" in (folder / "log").read_text(), "PgBouncer serves")
            yield f"postgresql://seamline:secret@127.0.0.1:{port}/seamline"
        finally:
            process.kill()
            process.wait()
            print((folder / "log").read_text())


def test_drivers_take_turns_on_one_connection(pooled):
    async def use_asyncpg():
        connection = await asyncpg.connect(pooled, statement_cache_size=0, server_settings={"TimeZone": "Asia/Tokyo"})
        async with connection.transaction():
            await connection.execute("INSERT INTO t VALUES ($1, $2)", 1, "é")
            await connection.copy_records_to_table("t", records=[(2, "ü")])
        async with connection.transaction():
            row = await connection.fetchrow("SELECT max(word), 'epoch'::timestamptz::text FROM t")
        await connection.close()
        return tuple(row)

    def psql(statement):
        environment = os.environ | {"PGCLIENTENCODING": "SQL_ASCII"}
        done = subprocess.run([program("psql"), "-XAt", pooled, "-c", statement], capture_output=True, env=environment)
        assert done.returncode == 0, done.stderr
        return done.stdout.decode()

    psql("CREATE TABLE t (n int PRIMARY KEY, word text)")
    assert asyncio.run(use_asyncpg()) == ("ü", "1970-01-01 09:00:00+09")
    assert psql("SELECT min(word), 'epoch'::timestamptz FROM t") == "é|1970-01-01 00:00:00+00\n"
    with psycopg.connect(pooled, autocommit=True) as connection:
        with refused("0A000"):
            connection.execute("SET client_encoding = 'LATIN-1'")
        running = in_background(connection.execute, "SELECT pg_sleep(1000)")
        until(lambda: connection.cancel_safe() or running.done(), "the query is cancelled")
        with refused("57014"):
            running.result()
