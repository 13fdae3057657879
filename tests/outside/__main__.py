"""From the folder `tests`: `SEAMLINE=path/to/seamline python -m outside --seed 1 --faults 30 --workers 3`."""

import argparse
import json
import random
import signal
import sys
import tempfile
from pathlib import Path

from . import checks, doctor, load, run
from .history import History
from .nodes import SPARE_WORKERS

parser = argparse.ArgumentParser(prog="outside", description="Checks the promises while nodes fail.")
parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
parser.add_argument("--faults", type=int, default=30)
parser.add_argument("--workers", type=int, default=3)
# Adds the faults of a bucket and of etcd: 762 of the 2,120 faults at `be624ef` were dealt so. Off because it needs
# those servers. Turn it on after a change to the store or the log. See journal/outside-check.md.
parser.add_argument("--bucket", action="store_true", help="use SeaweedFS and etcd in place of a folder")
# Tries a full store, and so found that small drops used up its reserve (`b9a03e0`). Off because mounting takes root.
# Turn it on after a change to how room is set aside or freed. See journal/outside-check.md.
parser.add_argument("--small-disk", action="store_true", help="mount a file system for the folder, and fill it now and then")
# Adds the faults of such workers. Off because only the views of `--mix large` give them much to do. Turn it on with
# that mix. See journal/outside-check.md.
parser.add_argument("--builders", type=int, default=0, help="how many backfill-only workers to add")
parser.add_argument("--partitions", type=int, help="with few, more of a scan's pages end inside one")
# Deals more faults in the same time: 1,953 of the 2,120 at `be624ef` were brief. Off because such faults try answers
# more than times. Turn it on for many seeds in search of a wrong answer. See journal/outside-check.md.
parser.add_argument("--brief", action="store_true", help="deal faults from the start, and let most last under 4 s")
# Bounds a run's time; the gain was not measured. Off so that a run deals all its faults. Give it when time is short. No
# journal entry covers it; the nearest is journal/outside-check.md.
parser.add_argument("--minutes", type=float, default=float("inf"), help="deal no further fault after so long")
parser.add_argument("--folder", type=Path, help="a new folder for the history and the logs")
parser.add_argument("--upgrade-from", type=Path, metavar="BINARY", help="begin on this earlier release, and kill it under load")
parser.add_argument("--mix", choices=load.MIXES, default="stories", help="which clients there are")
# This and --only spend a run on fewer clients or kinds of fault; the gain was not measured. Both are off so that every
# promise is exercised. Turn them on to deal more faults, or to chase one. See journal/outside-check.md.
parser.add_argument("--without", nargs="+", default=[], choices=load.CLIENTS, metavar="CLIENT", help="leave out clients")
parser.add_argument("--only", nargs="+", metavar="FAULT", help="deal only these faults")
# Holds the cluster to its promised times: timed runs at `be624ef` missed none, in 167 faults. Off because a crowded
# machine can be the cause of a miss. Turn it on for a release build on a quiet machine. See journal/outside-check.md.
parser.add_argument("--timed", action="store_true", help="fail if a time is missed: for a release build on a quiet machine")
# Saves a run of about twenty minutes. Off because it needs an earlier run's history. Turn it on after a change to the
# checks. See journal/outside-check.md.
parser.add_argument("--judge", type=Path, metavar="HISTORY", help="only judge the history of an earlier run")
# Shows that the checks can fail: at `be624ef`, all 40 falsifications were caught. Off because it tests the checks, and
# not the cluster. Turn it on after a change to them. See journal/outside-check.md.
parser.add_argument("--doctor", action="store_true", help="then falsify the history in many ways, and see each caught")
options = parser.parse_args()
if options.partitions and options.partitions < options.workers + SPARE_WORKERS:
    parser.error(f"each worker needs a partition, and {SPARE_WORKERS} more may join")

if not (path := options.judge):
    folder = options.folder or Path(tempfile.mkdtemp(prefix=f"seamline-outside-{options.seed}-"))
    folder.mkdir(exist_ok=True)
    print(f"seed {options.seed}; the history and the logs are in {folder}", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended"))  # So that it cleans up.
    run.record(options, folder)
    path = folder / "history.jsonl"
history = History.load(path)
verdict = checks.judge(history, options.timed)
print(verdict.report(history))
path.with_name("verdict.json").write_text(json.dumps(verdict.counts(history)))
if options.doctor:
    sys.exit(not doctor.catches_all(history, verdict))
sys.exit(bool(verdict.broken))
