"""Faults, dealt from a shuffled deck. Each ends healed, and the next waits until every worker commits again."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
import zlib

import psycopg

from .client import url

RECOVERY_LIMIT_S = 60
#: How long a fault lasts if the cluster is to get past it meanwhile: longer than any wait that is allowed.
LASTING_S = 20


class Files:
    """A store in a folder. To write None is to delete."""

    def __init__(self, folder):
        self.folder = folder

    def names(self, part):
        return set(os.listdir(self.folder / part))

    def read(self, path):
        return (self.folder / path).read_bytes()

    def write(self, path, content):
        (self.folder / path).unlink()  # A backup may hold a link to it.
        if content is not None:
            (self.folder / path).write_bytes(content)


class BucketFiles:
    """The same for a store in a bucket."""

    def __init__(self, bucket):
        self.url = f"http://127.0.0.1:{bucket.port}/bucket"

    def names(self, part):
        names = [""]
        while True:
            with urllib.request.urlopen(f"{self.url}?prefix=cluster/{part}/&marker=cluster/{part}/{names[-1]}") as listing:
                if not (more := re.findall(f"<Key>cluster/{part}/(.*?)</Key>", listing.read().decode())):
                    return set(names[1:])
            names += more

    def read(self, path):
        try:
            with urllib.request.urlopen(f"{self.url}/cluster/{path}") as answer:
                return answer.read()
        except urllib.error.HTTPError as error:
            raise FileNotFoundError(path) from error

    def write(self, path, content):
        method, headers = "DELETE" if content is None else "PUT", {"Content-Type": "application/octet-stream"}
        urllib.request.urlopen(urllib.request.Request(f"{self.url}/cluster/{path}", content, headers, method=method)).close()


class Nemesis:
    def __init__(self, nodes, upstream, recorder, random, options):
        self.nodes, self.upstream, self.recorder, self.random = nodes, upstream, recorder, random
        self.is_brief, self.deadline = options.brief, time.monotonic() + 60 * options.minutes
        self.deck = [self.kill_worker, self.kill_leader, self.kill_several, self.kill_all, self.pause_worker]
        self.deck += [self.pause_leader, self.spoil_folder, self.rolling_restart, self.drain, self.join, self.cut_peers]
        self.deck += [self.reset_links, self.crash_database, self.kill_during_recovery]
        self.deck += [self.cut_pair, self.cut_from_leader, self.cut_off_standby, self.drop_large_packets, self.narrow_link]
        self.deck += [self.kill_connections_silently, self.slow_node, self.damage_vital_objects, self.intrude]
        self.deck += [self.fill_disk] * 2 * options.small_disk
        if nodes.builders:
            self.deck += [self.kill_builder, self.pause_builder, self.cut_builder] * 2
        if nodes.lake:
            self.deck += [self.kill_during_load, self.cut_catalog] * 2
        if nodes.bucket:
            self.deck += [self.cut_store, self.cut_log, self.outage, self.refuse_reads, self.refuse_writes]
            self.deck += [self.refuse_object, self.fill_store]
        self.deck = [getattr(self, name) for name in options.only] if options.only else self.deck

    def run(self, count):
        """Returns whether the cluster recovered from all."""
        hand = []
        for number in range(count):
            if time.monotonic() > self.deadline or (self.nodes.folder / "last-call").exists():
                break
            hand = hand or self.random.sample(self.deck, len(self.deck))
            fault = hand.pop()
            print(f"fault {number + 1}: {fault.__name__}", flush=True)
            if fault in (self.join, self.drain) and not self.is_brief:
                time.sleep(10)  # Views must stay fresh through these, but need not be so just after a fault.
            with self.recorder.call("fault", kind=fault.__name__, was_whole=self.await_members()) as self.fault:
                chosen = fault() or []
                self.fault.nodes, self.fault.ports = [node.name for node in chosen], [node.port for node in chosen]
            if not self.await_recovery():
                return False
            time.sleep(self.random.uniform(1, 4))
        return True

    def await_recovery(self):
        """A recovery that is late breaks its promise, but the run goes on if it comes."""
        return any(self.recovers() for _ in range(4))

    def recovers(self):
        with self.recorder.call("recovery") as call:
            deadline = time.monotonic() + RECOVERY_LIMIT_S
            waiting = self.nodes.running("worker")
            while waiting and time.monotonic() < deadline:
                self.revive_the_dead()
                waiting = [worker for worker in waiting if self.ask(worker, "FLUSH") is None]
                time.sleep(0.1)
            call.stuck = [worker.name for worker in waiting]
        return not waiting

    def await_members(self):
        """Whether all nodes are in service again, so that the next fault is the only one."""
        deadline = time.monotonic() + RECOVERY_LIMIT_S / 2
        while time.monotonic() < deadline:
            rows = self.ask(self.worker(), "SELECT name FROM seamline.nodes WHERE is_leader OR state IN ('active', 'standby', 'backfill-only')")
            if {node.name for node in self.nodes.running()} <= {name for [name] in rows or []}:
                return True
            time.sleep(0.3)
        return False

    def revive_the_dead(self):
        for node in self.nodes.running():
            if (status := node.child.poll()) is not None:
                self.recorder.note("death", node=node.name, port=node.port, status=status)
                node.kill()
                node.start()

    def ask(self, worker, statement):
        """The rows, or None after an error or 10 s."""
        answers = []

        def send():
            try:
                with psycopg.connect(url(worker.port), autocommit=True) as connection:
                    cursor = connection.execute(statement)
                    answers.append(cursor.fetchall() if cursor.description else [])
            except psycopg.Error:
                pass

        thread = threading.Thread(target=send, daemon=True)
        thread.start()
        thread.join(10)
        return answers[0] if answers else None

    def worker(self):
        return self.random.choice(self.nodes.running("worker"))

    def leader(self):
        rows = self.ask(self.worker(), "SELECT name FROM seamline.nodes WHERE is_leader") or [["coordinator-0"]]
        return next(node for node in self.nodes.all if node.name == rows[0][0])

    def linger(self):
        """Waits for less than it takes to notice a fault, or for longer."""
        time.sleep(self.random.choice([0.1, 0.3, 1.4, 2, 3.5] if self.is_brief else [0.3, 1.4, 3, 3, 7, 12, LASTING_S]))

    @property
    def lasting_s(self):
        return 3.5 if self.is_brief else LASTING_S

    def restart(self, *nodes, meanwhile=lambda: None):
        self.revive_the_dead()
        for node in nodes:
            node.kill()
        self.fault.killed_at = time.monotonic()
        meanwhile()
        self.linger()
        for node in self.random.sample(nodes, len(nodes)):
            node.start()
        return nodes

    def pause(self, *processes):
        for process in processes:
            process.signal(signal.SIGSTOP)
        self.linger()
        for process in processes:
            process.signal(signal.SIGCONT)

    def impair(self, *impairments, meanwhile=lambda: None):
        """Gives each link its rules, for long enough that the cluster must live with them."""
        for link, rules in impairments:
            link.impair(**rules)
        meanwhile()
        time.sleep(self.lasting_s)
        for link, _ in impairments:
            link.impair()

    def impair_worker(self, links, **rules):
        """Impairs one of these links of one worker."""
        worker = self.worker()
        name = self.random.choice([name for name in links if name in worker.links])
        self.fault.about = f"on the link to the {name}"
        self.impair((worker.links[name], rules))
        return [worker]

    def separate(self, node, others):
        """Cuts the paths between a node and some others, and no more."""
        theirs = [(other.links["peers"], {"deaf_to": [node.child.pid]}) for other in others]
        self.impair((node.links["peers"], {"deaf_to": [other.child.pid for other in others]}), *theirs)

    def terminate(self, node):
        self.revive_the_dead()
        with self.recorder.call("terminate", node=node.name) as call:
            node.signal(signal.SIGTERM)
            try:
                node.child.wait(RECOVERY_LIMIT_S)
            except subprocess.TimeoutExpired:
                call.stuck = True
        node.kill()

    # The faults. Each returns the nodes that it chose.

    def kill_worker(self):
        return self.restart(self.worker())

    def await_rows(self, query):
        """Waits a while for the moment that a fault is aimed at. The fault is timed from then on."""
        deadline = time.monotonic() + 15
        while not self.ask(self.worker(), query) and time.monotonic() < deadline:
            time.sleep(0.1)
        self.fault.start = time.monotonic()

    def kill_during_load(self):
        self.await_rows("SELECT 1 FROM seamline.storage WHERE name ~ 'freight__[0-9]+$' AND rows_bytes > 0")
        return self.kill_worker()

    def busy_builder(self):
        self.await_rows("SELECT 1 FROM seamline.views WHERE state <> 'ready' AND rows_scanned > 50000")
        return self.random.choice(self.nodes.running("builder"))

    def kill_builder(self):
        return self.restart(self.busy_builder())

    def pause_builder(self):
        self.pause(builder := self.busy_builder())
        return [builder]

    def cut_builder(self):
        """Its requests or its uploads are held and arrive late, or are lost."""
        builder = self.busy_builder()
        link = builder.links[self.random.choice([name for name in ("peers", "store") if name in builder.links])]
        self.pause(link) if self.random.random() < 0.5 else self.impair((link, {"largest": 1400}))
        return [builder]

    def cut_catalog(self):
        """Commits to Iceberg's catalog are held and arrive late, or their connections break."""
        self.random.choice([self.pause, self.restart])(self.nodes.catalog_link)

    def kill_leader(self):
        return self.restart(self.leader())

    def kill_several(self):
        return self.restart(*self.random.sample(self.nodes.running(), 3))

    def kill_all(self):
        nodes = self.nodes.running()
        wiped = [node for node in nodes if self.random.random() < 0.5]
        return self.restart(*nodes, meanwhile=lambda: [shutil.rmtree(node.folder, ignore_errors=True) for node in wiped])

    def kill_during_recovery(self):
        leader, worker = self.leader(), self.worker()
        worker.kill()
        time.sleep(self.random.uniform(0, 0.5))
        self.restart(leader, meanwhile=worker.start)
        return [worker, leader]

    def pause_worker(self):
        self.pause(worker := self.worker())
        return [worker]

    def pause_leader(self):
        self.pause(leader := self.leader())
        return [leader]

    def spoil_folder(self):
        worker = self.worker()

        def scribble():
            for path in worker.folder.rglob("*"):
                if path.is_file() and (size := path.stat().st_size):
                    with path.open("r+b") as file:
                        file.seek(self.random.randrange(size))
                        file.write(b"\xa5" * 64)

        return self.restart(worker, meanwhile=scribble)

    def damage_vital_objects(self):
        """While all nodes are down and have no caches, each object that has a spare loses one of its two copies."""
        nodes, store = self.nodes.running(), BucketFiles(self.nodes.bucket) if self.nodes.bucket else Files(self.nodes.store)

        def damage():
            names = store.names("spares") & store.names("objects")
            self.fault.about = f"{len(names)} objects"
            for name in names:
                # The name decides which, so that a second fault never takes the other copy.
                path = f"{['objects', 'spares'][zlib.crc32(name.encode()) % 4 == 0]}/{name}"
                with contextlib.suppress(FileNotFoundError):
                    whole = store.read(path)
                    flipped = whole[:-9] + bytes(byte ^ 0xA5 for byte in whole[-9:-8]) + whole[-8:]
                    store.write(path, self.random.choice([None, whole[: len(whole) // 2], flipped]))
            for node in nodes:
                shutil.rmtree(node.folder, ignore_errors=True)

        return self.restart(*nodes, meanwhile=damage)

    def intrude(self):
        """Workers with another secret and with none reach the store, the log and all nodes."""
        (guess := self.nodes.folder / "guess").write_text("a-guess-at-the-secret-of-the-nodes")
        self.keep_out({"guesser": {"--secret-file": guess}, "stranger": {"--secret-file": None}}, self.lasting_s / 2 + 2)

    def keep_out(self, strangers, seconds, listed=None):
        processes = [self.nodes.stranger(name, flags) for name, flags in strangers.items()]
        for process in processes:
            process.start()
        time.sleep(seconds)
        if rows := (listed or (lambda query: self.ask(self.worker(), query)))("SELECT name FROM seamline.nodes"):
            for name in strangers:
                self.recorder.note("trespass", promise=74, about=f"the {name} joins", succeeded=(name,) in rows)
        for process in processes:
            process.kill()

    def fill_disk(self):
        """Fills the store's disk. After a while a table is dropped, which must get through."""
        ballast = self.nodes.store / "ballast"
        is_made = self.ask(self.worker(), "CREATE TABLE IF NOT EXISTS sacrifice AS SELECT md5(n::text) FROM generate_series(1, 200000) n")
        # First nearly, so that the cluster can see it coming. What is freed later is the cluster's own to use.
        for free_bytes in 1 << 30, 0, 0:
            with open(ballast, "ab") as file, contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), ballast.stat().st_size, shutil.disk_usage(ballast).free - free_bytes)
            time.sleep(3 if free_bytes else 1)
        time.sleep(LASTING_S / 2)
        deadline, is_dropped = time.monotonic() + RECOVERY_LIMIT_S, False
        while is_made is not None and not is_dropped and time.monotonic() < deadline:
            is_dropped = self.ask(self.worker(), "DROP TABLE IF EXISTS sacrifice") is not None
        if is_made is not None:
            self.recorder.note("drill", promise=71, about="a DROP gets through on a full disk", holds=is_dropped)
        ballast.unlink()

    def rolling_restart(self):
        for node in self.nodes.running():
            self.terminate(node)
            node.start()
            if not self.await_recovery():
                break

    def drain(self):
        if len(self.nodes.running("worker")) <= 2:
            return self.join()
        self.terminate(worker := self.worker())
        return [worker]

    def join(self):
        spare = [node for node in self.nodes.all if not node.child]
        if not spare:
            return self.drain()
        spare[0].start()
        with self.recorder.call("join", node=spare[0].name) as call:
            share = f"SELECT 1 FROM seamline.nodes WHERE name = '{spare[0].name}' AND partitions > 0"
            while not self.ask(self.worker(), share) and not call.stuck:
                call.stuck = time.monotonic() > call.start + RECOVERY_LIMIT_S
                time.sleep(0.3)
        return spare[:1]

    def cut(self, link):
        node = self.random.choice([self.worker(), self.worker(), self.leader()])
        self.fault.about = f"of a {node.role}"
        if self.random.random() < 0.5:
            self.pause(node.links[link])
        else:
            self.impair((node.links[link], {"largest": -1}))
        return [node]

    def cut_peers(self):
        return self.cut("peers")

    def cut_store(self):
        return self.cut("store")

    def cut_log(self):
        return self.cut("log")

    def cut_pair(self):
        first, second = self.random.sample(self.nodes.running("worker"), 2)
        self.fault.about = f"among {len(self.nodes.running('worker'))} workers"
        self.separate(first, [second])
        return [first, second]

    def cut_from_leader(self):
        self.separate(worker := self.worker(), [self.leader()])
        return [worker]

    def deafen_leader(self):
        """The leader hears no node, and they still hear it. Only `--only` deals this."""
        leader = self.leader()
        self.impair((leader.links["peers"], {"one_way": True}))
        return [leader]

    def cut_off_standby(self):
        leader = self.leader()
        [standby] = [node for node in self.nodes.running("coordinator") if node is not leader]
        self.separate(standby, [node for node in self.nodes.running() if node is not standby])
        return [standby]

    def drop_large_packets(self):
        return self.impair_worker(["peers", "store"], largest=1400)

    def narrow_link(self):
        return self.impair_worker(["peers", "store"], rate=self.random.choice([50_000, 500_000]))

    def kill_connections_silently(self):
        return self.impair_worker(["peers", "store", "log"], dead_before=time.monotonic())

    def refuse_reads(self):
        return self.impair_worker(["store"], refused="(GET|HEAD) /", status=self.random.choice(["403 Forbidden", "503 Busy"]))

    def refuse_writes(self):
        return self.impair_worker(["store"], refused="(PUT|POST) /", status=self.random.choice(["403 Forbidden", "503 Busy"]))

    def fill_store(self):
        rules = {"refused": "PUT /", "status": "507 Insufficient Storage"}
        self.impair(*((node.links["store"], rules) for node in self.nodes.running()))

    def refuse_object(self):
        """The store is too busy to give one object to anybody, while a worker starts without its cache."""
        name = f"cluster/objects/{self.random.choice(sorted(BucketFiles(self.nodes.bucket).names('objects')))}"
        worker, rules = self.worker(), {"refused": f"GET /bucket/{re.escape(name)}[ ?]", "status": "503 Busy"}
        worker.kill()
        shutil.rmtree(worker.folder, ignore_errors=True)
        self.impair(*((node.links["store"], rules) for node in self.nodes.all), meanwhile=worker.start)
        return [worker]

    def slow_node(self):
        """Lets a node run for a tenth of the time, and never pauses it for long enough to be missed."""
        node, until = self.random.choice([self.worker(), self.worker(), self.leader()]), time.monotonic() + self.lasting_s
        while time.monotonic() < until:
            for number, seconds in (signal.SIGSTOP, 0.45), (signal.SIGCONT, 0.05):
                node.signal(number)
                time.sleep(seconds)
        return [node]

    def outage(self):
        link = self.random.choice(["store", "log"])
        self.pause(*(node.links[link] for node in self.nodes.all))

    def reset_links(self):
        self.restart(*self.random.sample(self.nodes.links(), len(self.nodes.links()) // 2))

    def crash_database(self):
        self.upstream.crash()
        self.linger()
        self.upstream.start()
