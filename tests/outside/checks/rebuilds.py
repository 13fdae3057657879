"""Every answer from a tower is what SQLite gives after one of the changes, and with one of the versions, that its epoch allows."""

import math
import re
import sqlite3
from collections import Counter, defaultdict

from ..load.rebuilds import digest
from ..towers import COLUMNS, Tower


class Model:
    def __init__(self, tower):
        self.tower, self.database, self.known = tower.model, sqlite3.connect(":memory:"), {}
        self.database.create_function("repeat", 2, lambda text, times: text * times, deterministic=True)
        self.database.create_function("md5", 1, lambda _: "-" * 32, deterministic=True)
        self.database.execute(f"CREATE TABLE {tower.name} ({COLUMNS})")
        self.database.execute("CREATE TABLE numbers (id integer PRIMARY KEY)")
        self.database.executemany("INSERT INTO numbers VALUES (?)", zip(range(1, tower.rows + 1)))

    def apply(self, step):
        self.known.clear()
        statement = self.tower.statement(*step).replace("INSERT", "REPLACE").replace("TRUNCATE", "DELETE FROM")
        self.database.execute(re.sub(r"generate_series\(.*?\) id", "numbers", statement))

    def gives(self, call, version):
        return all(self.digest(version, name, call.key if name == "lookup" else None) == got for name, got in call.digests.items())

    def digest(self, version, name, key):
        if (version, name, key) not in self.known:
            views = {f"{self.tower.name}_base": self.tower.base(version)} | self.tower.views()
            query = f"WITH {', '.join(f'{view} AS ({query})' for view, query in views.items())} "
            query += self.tower.lookup(key) if key else f"SELECT * FROM {name}"
            self.known[version, name, key] = digest(Counter(self.database.execute(query)))
        return self.known[version, name, key]


def latest_at(changes, epoch):
    """Which of the changes, counted from 1, may be the latest at the epoch. 0 stands for none."""
    surely = max((at for at, it in enumerate(changes, 1) if (it.after or math.inf) <= epoch), default=0)
    return [surely, *(at for at, it in enumerate(changes, 1) if at > surely and it.before < epoch and not it.is_refused)]


def check_tower(history, verdict, tower):
    changes, versions = (history.all(op, tower=tower.name) for op in ("tower_change", "tower_version"))
    sightings = [it for op in ("tower_read", "tower_subscribed", "tower_received") for it in history.ok(op, tower=tower.name) if it.at]
    by_change, model, fitting = defaultdict(list), Model(tower), set()
    for call in sightings:
        for at in latest_at(changes, call.at):
            by_change[at].append(call)
    for at, change in enumerate([None, *changes]):
        if change:
            model.apply(change.step)
        for call in by_change[at]:
            if call.id not in fitting and any(model.gives(call, version) for version in latest_at(versions, call.at)):
                fitting.add(call.id)
    for call in sightings:
        why = f"{call.digests} at {call.at} fit none of the changes {latest_at(changes, call.at)} and versions {latest_at(versions, call.at)}"
        for promise in call.promise, 44, *[8] * bool(call.key):
            verdict.check(promise, call.id in fitting, call, why)
        if call.key:
            due = max((it.after or 0 for it in changes + versions if it.end < call.start), default=0)
            verdict.check(5, call.at >= due, call, f"{tower.name} is read at epoch {call.at}, after {due}")
    for calm in history.ok("calm"):
        due = max((it.after or 0 for it in changes if it.end < calm.start - 60), default=0)
        for view in {call.view for call in history.all("tower_received", tower=tower.name)}:
            reached = max(call.at for call in history.all("tower_received", view=view))
            verdict.check(55, reached >= due, calm, f"the sink of {view} stays at {reached}, short of {due}")


def check(history, verdict):
    for shape in history.all("shape"):
        for fields in shape.towers or []:
            check_tower(history, verdict, Tower(*fields))
