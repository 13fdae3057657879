"""A private PostgreSQL server: the authority on what every query should return."""

import glob
import itertools
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psycopg

from .processes import spawn
from .waiting import until


def program(name):
    """The path of one of PostgreSQL's programs, which Debian keeps off the PATH."""
    folders = ["/usr/lib/postgresql/15/bin", *glob.glob("/usr/lib/postgresql/*/bin"), os.environ["PATH"]]
    path = shutil.which(name, path=os.pathsep.join(folders))
    assert path, f"the tests need PostgreSQL's `{name}`"
    return path


class Postgres:
    """Listens only on a socket in its own temporary folder."""

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="seamline-oracle-"))
        self.numbers = itertools.count()
        options = {"cwd": self.folder}
        if os.geteuid() == 0:  # PostgreSQL refuses to run as root.
            options["user"] = "postgres"
            shutil.chown(self.folder, "postgres")
        initdb = [program("initdb"), "data", "--locale=C", "--encoding=UTF8", "--username=oracle", "--no-sync"]
        subprocess.run(initdb, check=True, capture_output=True, **options)
        settings = ["--listen_addresses=", "--fsync=off", "--jit=off", "--shared_buffers=16MB", "--timezone=UTC"]
        server = [program("postgres"), "-D", "data", "-k", self.folder, *settings]
        self.process = spawn(server, self.folder / "log", signal.SIGQUIT, **options)
        ready = [program("pg_isready"), "--quiet", "--host", self.folder]
        until(lambda: subprocess.run(ready).returncode == 0, "PostgreSQL serves")
        return self

    def __exit__(self, *_):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()
        shutil.rmtree(self.folder)

    def empty_schema(self):
        """A connection that sees no other's tables."""
        connection = psycopg.connect(host=str(self.folder), user="oracle", dbname="postgres", autocommit=True)
        schema = f"test_{next(self.numbers)}"
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        return connection
