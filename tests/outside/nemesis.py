"""Faults, dealt from a shuffled deck. Each ends healed, and the next waits until every worker commits again."""

import shutil
import signal
import subprocess
import threading
import time

import psycopg

from .client import url

RECOVERY_LIMIT_S = 60


class Nemesis:
    def __init__(self, nodes, upstream, recorder, random):
        self.nodes, self.upstream, self.recorder, self.random = nodes, upstream, recorder, random
        self.deck = [self.kill_worker, self.kill_leader, self.kill_several, self.kill_all, self.pause_worker]
        self.deck += [self.pause_leader, self.spoil_folder, self.rolling_restart, self.drain, self.join, self.cut_peers]
        self.deck += [self.reset_links, self.crash_database, self.kill_during_recovery]
        if nodes.bucket:
            self.deck += [self.cut_store, self.cut_log, self.outage]

    def run(self, count):
        """Returns whether the cluster recovered from all."""
        hand = []
        for number in range(count):
            hand = hand or self.random.sample(self.deck, len(self.deck))
            fault = hand.pop()
            print(f"fault {number + 1}: {fault.__name__}", flush=True)
            with self.recorder.call("fault", kind=fault.__name__) as call:
                call.nodes = [node.name for node in fault() or []]
            if not self.await_recovery():
                return False
            time.sleep(self.random.uniform(1, 4))
        return True

    def await_recovery(self):
        with self.recorder.call("recovery") as call:
            deadline = time.monotonic() + RECOVERY_LIMIT_S
            waiting = self.nodes.running("worker")
            while waiting and time.monotonic() < deadline:
                self.revive_the_dead()
                waiting = [worker for worker in waiting if self.ask(worker, "FLUSH") is None]
                time.sleep(0.1)
            call.stuck = [worker.name for worker in waiting]
        return not waiting

    def revive_the_dead(self):
        for node in self.nodes.running():
            if (status := node.child.poll()) is not None:
                self.recorder.note("death", node=node.name, status=status)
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
        time.sleep(self.random.choice([0.3, 1.4, 3, 3, 7, 12]))

    def restart(self, *nodes, meanwhile=lambda: None):
        self.revive_the_dead()
        for node in nodes:
            node.kill()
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
        self.pause(node.links[link])
        return [node]

    def cut_peers(self):
        return self.cut("peers")

    def cut_store(self):
        return self.cut("store")

    def cut_log(self):
        return self.cut("log")

    def outage(self):
        link = self.random.choice(["store", "log"])
        self.pause(*(node.links[link] for node in self.nodes.all))

    def reset_links(self):
        self.restart(*self.random.sample(self.nodes.links(), len(self.nodes.links()) // 2))

    def crash_database(self):
        self.upstream.crash()
        self.linger()
        self.upstream.start()
