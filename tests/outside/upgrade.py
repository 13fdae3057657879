"""A run may begin on an earlier release. All nodes are killed under load, and start again as the one under test."""

import time

from .client import Client
from .load import views, writes


class Upgrade:
    #: Beside the producers, these clients write through the upgrade. The others begin after it.
    WRITERS = ("inserter", "upstream_writer")

    def __init__(self, nodes, earlier):
        self.nodes, self.later = nodes, {node: node.argv for node in nodes.all if earlier}
        for node, argv in self.later.items():
            flags = [flag for flag in zip(argv[2::2], argv[3::2], strict=True) if flag[0] != "--external"]
            node.argv = [str(earlier), argv[1], *(word for flag in flags for word in flag)]

    def run(self, run, recorder, random, finishes):
        if not self.later:
            return
        time.sleep(random.uniform(8, 12))
        with recorder.call("fault", kind="upgrade"):
            for node, argv in self.later.items():
                node.argv = argv
            # The second kill meets the migration, or the views that are being built again.
            for victims in self.nodes.running(), random.sample(self.nodes.running(), 2):
                for node in victims:
                    node.kill()
                for node in victims:
                    node.start()
                time.sleep(random.uniform(1, 4))
            holds = finishes(read_everything, Client(run, "upgraded"))
        recorder.note("drill", promise=82, about="all views are readable after the upgrade", holds=holds)


def read_everything(client):
    while client.insist("listing", "FLUSH", "SELECT name FROM seamline.views WHERE state <> 'ready'").rows:
        time.sleep(0.5)
    while not views.reader(client).ok or not writes.auditor(client).ok:
        pass
