"""A run may begin on an earlier release. All nodes are killed under load, and start again as the one under test."""

import json
import time

from .client import Client
from .load import scripted, views, writes
from .queries import VIEWS
from .scripts import CROWD_ROWS

#: The views that are being built at the upgrade, with the mix `large`.
SMALL, LARGE = ["extremes", "outer_joined", "paired", "ranked"], ["hot_best", "hot_padded", "big_groups"]
#: For views of a million rows, on a crowded machine.
BACKFILLS_LIMIT_S = 300


class Upgrade:
    #: Beside the producers, these clients write through the upgrade. The others begin after it.
    WRITERS = ("inserter", "upstream_writer", "crowd_writer")

    def __init__(self, nodes, earlier):
        self.nodes, self.later = nodes, {node: node.argv for node in nodes.all if earlier}
        for node, argv in self.later.items():
            flags = [flag for flag in zip(argv[2::2], argv[3::2], strict=True) if flag[0] != "--external"]
            node.argv = [str(earlier), argv[1], *(word for flag in flags for word in flag)]

    def run(self, run, recorder, random, finishes):
        if not self.later:
            return
        unfinished = run.external.with_name("unfinished.json")
        if run.is_large:
            assert finishes(begin_backfills, Client(run, "before_upgrade"), unfinished, limit_s=BACKFILLS_LIMIT_S)
        else:
            time.sleep(random.uniform(8, 12))
        with recorder.call("fault", kind="upgrade") as fault:
            fault.unfinished = json.loads(unfinished.read_text()) if run.is_large else []
            for node, argv in self.later.items():
                node.argv = argv
            # The second kill meets the migration, or the views that are being built again.
            for victims in self.nodes.running(), random.sample(self.nodes.running(), 2):
                for node in victims:
                    node.kill()
                for node in victims:
                    node.start()
                time.sleep(random.uniform(1, 4))
            holds = not run.is_large or finishes(end_backfills, Client(run, "upgraded"), limit_s=BACKFILLS_LIMIT_S)
            holds = holds and finishes(read_everything, Client(run, "upgraded"))
        recorder.note("drill", promise=82, about="all views are readable after the upgrade", holds=holds)


def begin_backfills(client, unfinished):
    """Each takes some 20 s. Ends once some are well under way, and writes the names of those to a file."""
    for kind in SMALL:
        views.create(client, f"old_{kind}", VIEWS[kind], rate=400)
    for kind in LARGE:
        scripted.create(client, "crowd", kind, f"old_{kind}", rate=CROWD_ROWS // 20)
    listing = "SELECT name, rows_scanned FROM seamline.views WHERE state <> 'ready' AND rows_scanned > 0"
    while not any(scanned > CROWD_ROWS // 4 for _, scanned in client.insist("listing", listing).rows):
        time.sleep(0.3)
    unfinished.write_text(json.dumps(client.insist("listing", "FLUSH", listing).rows))


def end_backfills(client):
    for kind in SMALL:
        assert views.watch(client, f"old_{kind}", VIEWS[kind], [19, 82])
    for kind in LARGE:
        assert scripted.watch(client, "crowd", kind, f"old_{kind}", reads=2, promises=[19, 82])
    for kind in SMALL + LARGE:
        views.drop(client, f"old_{kind}")


def read_everything(client):
    while client.insist("listing", "FLUSH", "SELECT name FROM seamline.views WHERE state <> 'ready'").rows:
        time.sleep(0.5)
    while not views.reader(client).ok or not writes.auditor(client).ok:
        pass
