"""What would spoil the clients' stories, and so is done after them, to the same cluster. Each drill needs a store in a folder."""

import contextlib
import shutil
import socket
import subprocess
import time

import psycopg
from harness.cluster import BINARY
from harness.keys import Keys

from .client import Client, url
from .nemesis import RECOVERY_LIMIT_S

#: Far more than the catalog and the manifests of an empty cluster take.
EMPTY_STORE_BYTES = 4 << 20
ROWS = 200_000
FILL = f"INSERT INTO victim SELECT n, md5(n::text) FROM generate_series(1, {ROWS}) n"
DAMAGED = ["XX001", "58P01"]


class Drills:
    """`finishes` runs a function for as long as a recovery may take, and says whether it succeeded."""

    def __init__(self, run, nemesis, finishes):
        self.settings, self.nemesis, self.nodes, self.finishes = run, nemesis, nemesis.nodes, finishes
        self.recorder = nemesis.recorder

    def run(self):
        """Stops at the first drill that the cluster doesn't get through."""
        drills = self.drop_everything, self.keep_an_epoch, self.lose_the_log, self.damage_an_object, self.turn_on_tls
        return all(drill() for drill in drills)

    def step(self, promise, about, holds):
        self.recorder.note("drill", promise=promise, about=about, holds=bool(holds))
        return holds

    def story(self, promise, about, story):
        return self.step(promise, about, self.finishes(story, Client(self.settings, "driller")))

    def objects(self):
        sizes = {}
        for path in (self.nodes.store / "objects").iterdir():
            try:
                sizes[path] = path.stat().st_size
            except FileNotFoundError:
                pass
        return sizes

    def drop_everything(self):
        def drop(client):
            for [sink] in client.insist("ddl", "SELECT name FROM seamline.sinks").rows:
                client.insist("ddl", f"DROP SINK IF EXISTS {sink}")
            listing = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename NOT LIKE '%rejected'"
            while tables := client.insist("ddl", listing).rows:
                client.insist("ddl", f"DROP TABLE IF EXISTS {', '.join(name for [name] in tables)} CASCADE")

        if not self.story(70, "all is dropped", drop):
            return False
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while (size := sum(self.objects().values())) > EMPTY_STORE_BYTES and time.monotonic() < deadline:
            time.sleep(0.5)
        self.step(70, f"the store is all but empty a minute after all was dropped (it has {size} bytes)", size <= EMPTY_STORE_BYTES)
        return True

    def keep_an_epoch(self):
        def keep(client):
            other, count = client.another(), "SELECT count(*) FROM victim"
            client.insist("ddl", "CREATE TABLE IF NOT EXISTS victim (id bigint PRIMARY KEY, word text)")
            client.insist("write", FILL)
            with client.call("look", promise=7, allowed=[[[ROWS]]], about="a block whose table was emptied") as call:
                client.sql("BEGIN READ ONLY", "SELECT current_epoch()")
                other.insist("write", "TRUNCATE victim")
                time.sleep(12)
                call.rows = client.sql(count)
            client.disconnect()
            with client.call("refusal", promise=7, expecting=["72000"], statements=["a read after transaction_timeout"]):
                client.sql("SET transaction_timeout = '1s'", "BEGIN READ ONLY", count)
                time.sleep(3)
                client.sql(count)

        return self.story(7, "blocks end", keep)

    def lose_the_log(self):
        if not self.story(59, "a write commits", lambda client: client.insist("write", FILL)):
            return False
        nodes, coordinators = self.nodes.running(), self.nodes.running("coordinator")
        for node in nodes:
            node.kill()
        shutil.rmtree(self.nodes.store / "meta")
        before = self.objects()
        for node in nodes:
            node.start()
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while (alive := [it.name for it in coordinators if it.child.poll() is None]) and time.monotonic() < deadline:
            time.sleep(0.2)
        self.step(60, "coordinators refuse a lost log", not alive)
        self.step(59, "nothing is read without the log", self.nemesis.ask(self.nemesis.worker(), "SELECT count(*) FROM victim") is None)
        self.step(59, "nothing is deleted without the log", before.keys() <= self.objects().keys())
        for node in coordinators:
            node.kill()
        done = subprocess.run([BINARY, "rebuild-log", "--store", self.nodes.store], capture_output=True, text=True)
        self.step(59, f"the log is rebuilt ({done.stderr})", not done.returncode)
        for node in coordinators:
            node.start()
        look = lambda client: client.insist("look", "SELECT count(*) FROM victim", promise=59, allowed=[[[ROWS]]])
        return self.nemesis.await_recovery() and self.story(59, "reads go on with the new log", look)

    def damage_an_object(self):
        """Removes or changes the largest object, which holds rows of `victim`, and wipes every cache."""

        def carry_on(client):
            total = "SELECT count(*), sum(id), sum(length(word)) FROM victim"
            client.insist("look", total, promise=16, allowed=[[[ROWS, ROWS * (ROWS + 1) // 2, 32 * ROWS]]], expecting=DAMAGED)
            client.insist("write", FILL, expecting=DAMAGED)
            client.insist("ddl", "CREATE TABLE IF NOT EXISTS bystander (id int PRIMARY KEY)")
            client.insist("look", "INSERT INTO bystander VALUES (1) RETURNING id", promise=16, allowed=[[[1]]])
            client.insist("look", "DROP TABLE IF EXISTS victim", "FLUSH", promise=16, allowed=[None])

        nodes = self.nodes.running()
        for node in nodes:
            node.kill()
            shutil.rmtree(node.folder, ignore_errors=True)
        path, size = max(self.objects().items(), key=lambda it: it[1])
        if self.nemesis.random.random() < 0.5:
            path.unlink()
        else:
            with path.open("r+b") as file:
                file.seek(size // 2)
                file.write(b"\xa5" * 64)
        for node in nodes:
            node.start()
        return self.story(16, "commits and DROP get past a damaged object", carry_on)

    def turn_on_tls(self):
        """Restarts all nodes with certificates, and tries each port without."""
        keys, nodes, worker = Keys(self.nodes.folder / "keys"), self.nodes.running(), self.nemesis.worker()

        def ask(query):
            with contextlib.suppress(psycopg.Error):
                with psycopg.connect(url(worker.port), sslmode="verify-full", sslrootcert=str(keys.ca)) as connection:
                    return connection.execute(query).fetchall()

        def answer(port, request):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 3) as connection:
                connection.sendall(request)
                return connection.recv(100)

        for node in nodes:
            node.kill()
            node.argv += map(str, ["--tls-cert", keys.cert, "--tls-key", keys.key, "--tls-ca", keys.ca])
        for node in nodes:
            node.start()
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while not (rows := ask("SELECT * FROM bystander")) and time.monotonic() < deadline:
            time.sleep(0.3)
        self.step(74, "the cluster serves with TLS", rows == [(1,)])
        self.step(74, "SQL takes only TLS", self.nemesis.ask(worker, "SELECT 1") is None)
        greetings = {1: b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0]), 2: b"GET /health HTTP/1.0\r\n\r\n", 3: bytes(64)}
        for at, greeting in greetings.items():
            # TLS's alerts begin with 21.
            self.step(74, f"port {at} of a worker takes only TLS", (answer(worker.port + at, greeting) or [21])[0] == 21)
        no_tls = dict.fromkeys(["--tls-cert", "--tls-key", "--tls-ca"])
        self.nemesis.keep_out({"plain": no_tls}, 3, ask)
        return True
