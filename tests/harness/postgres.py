"""A private PostgreSQL server: the authority on what every query should return."""

import contextlib
import glob
import itertools
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest

from .bucket import free_ports
from .processes import spawn
from .waiting import until


def program(name):
    """One of PostgreSQL's programs, which Debian keeps off the PATH. `POSTGRES_BIN` names another folder."""
    folders = ["/usr/lib/postgresql/15/bin", *glob.glob("/usr/lib/postgresql/*/bin"), os.environ["PATH"]]
    path = shutil.which(name, path=os.environ.get("POSTGRES_BIN") or os.pathsep.join(folders))
    assert path, f"the tests need PostgreSQL's `{name}`"
    return path


def newest(name):
    """One of the programs of the latest PostgreSQL, which `./test` installs where it can. Skips the test if there is none."""
    path = Path(__file__).parents[2] / ".venv/postgres/bin" / name
    if not path.exists():
        pytest.skip(f"there is no {path}")
    return path


class Postgres:
    """Listens only on a socket in its own temporary folder."""

    settings = ["--listen_addresses="]
    port = 5432
    #: Seamline's own text has the case and classes of this locale.
    ctype = "C.utf8"

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="seamline-oracle-"))
        self.numbers = itertools.count()
        options = {"cwd": self.folder}
        if os.geteuid() == 0:  # PostgreSQL refuses to run as root.
            options["user"] = "postgres"
            shutil.chown(self.folder, "postgres")
        initdb = [program("initdb"), "data", "--locale=C", "--encoding=UTF8", "--username=oracle", "--no-sync"]
        initdb.append(f"--lc-ctype={self.ctype}")
        subprocess.run(initdb, check=True, capture_output=True, **options)
        self.options = options
        self.start()
        return self

    def start(self):
        settings = [*self.settings, "--fsync=off", "--jit=off", "--shared_buffers=16MB", "--timezone=UTC"]
        server = [program("postgres"), "-D", "data", "-k", self.folder, *settings]
        self.process = spawn(server, self.folder / "log", signal.SIGQUIT, **self.options)
        ready = [program("pg_isready"), "--quiet", "--host", self.folder, "--port", str(self.port)]
        until(lambda: subprocess.run(ready).returncode == 0, "PostgreSQL serves")

    def crash(self):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def __exit__(self, *_):
        self.crash()
        shutil.rmtree(self.folder)

    def administer(self, *statements):
        login = {"host": str(self.folder), "port": self.port, "user": "oracle", "dbname": "postgres"}
        with psycopg.connect(**login, autocommit=True) as connection:
            for statement in statements:
                connection.execute(statement)

    def empty_schema(self):
        """A connection that sees no other's tables."""
        connection = psycopg.connect(host=str(self.folder), user="oracle", dbname="postgres", autocommit=True)
        schema = f"test_{next(self.numbers)}"
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        return connection


class Upstream(Postgres):
    """A database to follow, over TCP. Its tables belong to a user who may replicate, and is no superuser."""

    PASSWORD = "hunter2/%"
    ctype = "C"

    def __init__(self):
        [self.port] = free_ports(1)
        self.settings = ["--listen_addresses=127.0.0.1", f"--port={self.port}", "--wal_level=logical"]
        # Nothing that is read may depend on the server's habits.
        self.settings += ["--datestyle=ISO,DMY", "--extra_float_digits=0", "--intervalstyle=sql_standard"]
        self.url = f"postgresql://app:hunter2%2F%25@127.0.0.1:{self.port}/app"

    def __enter__(self):
        super().__enter__()
        (self.folder / "data/pg_hba.conf").write_text("local all all trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
        user = f"CREATE USER app REPLICATION PASSWORD '{self.PASSWORD}'"
        self.administer(user, "CREATE DATABASE app OWNER app", "SELECT pg_reload_conf()")
        return self

    def set_password(self, password):
        self.administer(f"ALTER USER app PASSWORD '{password}'")
        self.url = f"postgresql://app:{password}@127.0.0.1:{self.port}/app"

    def connect(self):
        options = "-c extra_float_digits=3 -c intervalstyle=postgres"
        return psycopg.connect(self.url, autocommit=True, options=options)

    def superuser(self):
        return psycopg.connect(host=str(self.folder), port=self.port, user="oracle", dbname="app", autocommit=True)

    def claim_version(self, number):
        """Has `current_setting` give this `server_version_num`."""
        with self.superuser() as superuser:
            superuser.execute(f"""ALTER FUNCTION current_setting(text) RENAME TO true_setting;
                CREATE FUNCTION pg_catalog.current_setting(name text) RETURNS text STABLE
                    RETURN CASE name WHEN 'server_version_num' THEN '{number}' ELSE true_setting(name) END""")

    def sql(self, *statements):
        """Runs each statement as a transaction, and returns the last one's rows."""
        with self.connect() as connection:
            cursors = [connection.execute(statement) for statement in statements]
            return cursors[-1].fetchall() if cursors[-1].description else None

    def source(self, table, **options):
        options = {"connector": "postgres", "url": self.url, "table": table} | options
        return "WITH (" + ", ".join(f"{name} = '{value}'" for name, value in options.items()) + ")"

    def restart_with_tls(self, keys):
        """Restarts with the certificate of these keys, or for None without TLS."""
        data = self.folder / "data"
        for name, file in {"server.crt": keys.cert, "server.key": keys.key}.items() if keys else []:
            os.chmod(shutil.copy(file, data / name), 0o600)
            os.chown(data / name, data.stat().st_uid, -1)
        self.administer(f"ALTER SYSTEM SET ssl = {bool(keys)}")
        self.crash()
        self.start()

    @contextlib.contextmanager
    def undone(self):
        """Takes a snapshot of the disk, and after the block starts from that."""
        data, snapshot = self.folder / "data", self.folder / "snapshot"
        self.administer("CHECKPOINT")
        self.crash()
        subprocess.run(["cp", "-a", data, snapshot], check=True)
        self.start()
        yield
        self.crash()
        shutil.rmtree(data)
        snapshot.rename(data)
        self.start()

    def lay_traps(self):
        """Puts a schema before `pg_catalog` on the user's search path. A statement that omits the schema of what is in both fails."""
        self.sql("""CREATE SCHEMA traps; CREATE DOMAIN traps.text AS int; CREATE DOMAIN traps.numeric AS boolean;
            CREATE DOMAIN traps.oid AS boolean; CREATE DOMAIN traps.tid AS boolean;
            DO $$ DECLARE it record; BEGIN
                FOR it IN SELECT oid, proname, pg_get_function_identity_arguments(oid) AS types FROM pg_proc
                    WHERE proname IN ('sum', 'abs', 'hashtextextended', 'generate_series', 'row_number', 'set_config') LOOP
                    EXECUTE format('CREATE FUNCTION traps.%I(%s) RETURNS void LANGUAGE plpgsql AS $f$BEGIN END$f$', it.proname, it.types);
                END LOOP;
                FOR it IN SELECT oprname, oprleft::regtype AS l, oprright::regtype AS r FROM pg_operator
                    WHERE oprleft = ANY('{int, bigint, numeric, text, oid, tid}'::regtype[]) LOOP
                    EXECUTE format('CREATE OR REPLACE FUNCTION traps.trap(%s, %s) RETURNS void LANGUAGE plpgsql AS $f$BEGIN END$f$;
                        CREATE OPERATOR traps.%s (FUNCTION = traps.trap, LEFTARG = %1$s, RIGHTARG = %2$s)', it.l, it.r, it.oprname);
                END LOOP;
            END $$; ALTER ROLE app SET search_path = public, traps, pg_catalog""")

    def guest(self):
        """A connection of another user, who may create objects in `public`, as all could before PostgreSQL 15."""
        self.administer("CREATE USER guest PASSWORD 'guest'")
        self.sql("GRANT CREATE ON SCHEMA public TO guest")
        return psycopg.connect(f"postgresql://guest:guest@127.0.0.1:{self.port}/app", autocommit=True)


class Standby:
    """A physical replica, which goes by the name `walreceiver`."""

    def __init__(self, primary):
        self.primary, [self.port] = primary, free_ports(1)
        self.url = primary.url.replace(f":{primary.port}/", f":{self.port}/")
        with open(primary.folder / "data/pg_hba.conf", "a") as rules:
            rules.write("local replication all trust\n")
        primary.administer("SELECT pg_reload_conf()")
        login = f"host={primary.folder} port={primary.port} user=oracle dbname=postgres"
        flags = ["--pgdata=standby", "--write-recovery-conf", "--create-slot", "--slot=standby", "--checkpoint=fast", "--no-sync"]
        subprocess.run([program("pg_basebackup"), "-d", login, *flags], check=True, **primary.options)

    def start(self):
        folder = self.primary.folder
        argv = [program("postgres"), "-D", "standby", "-k", folder, *self.primary.settings, f"--port={self.port}", "--fsync=off"]
        self.process = spawn(argv, folder / "standby.log", signal.SIGQUIT, **self.primary.options)
        ready = [program("pg_isready"), "--quiet", "--host", folder, "--port", str(self.port)]
        until(lambda: subprocess.run(ready).returncode == 0, "the standby serves")

    def promote(self):
        subprocess.run([program("pg_ctl"), "promote", "-D", "standby"], check=True, **self.primary.options)

    def stop(self):
        self.process.send_signal(signal.SIGINT)
        self.process.wait()


class Lookalike(Postgres):
    """Over TCP, with the one user and the one database that Seamline has, so that tools see the same names in both."""

    def __init__(self):
        [self.port] = free_ports(1)
        self.settings = ["--listen_addresses=127.0.0.1", f"--port={self.port}"]
        self.url = f"postgresql://seamline@127.0.0.1:{self.port}/seamline"

    def __enter__(self):
        super().__enter__()
        self.administer("CREATE USER seamline SUPERUSER", "CREATE DATABASE seamline OWNER seamline")
        return self
