"""Short runs of the two checks that deal random faults, on etcd and a bucket and across an upgrade.

They judge answers and not time. CONTRIBUTING.md has the long runs.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness.bucket import Bucket
from harness.cluster import BINARY
from harness.releases import previous_binary


def run(*argv, environment):
    done = subprocess.run(
        argv, env=os.environ | environment, cwd=Path(__file__).parents[1], capture_output=True, text=True, timeout=1200
    )
    print(done.stdout, done.stderr)
    return done


def test_chaos_on_etcd_and_a_bucket():
    with Bucket() as bucket:
        flags = bucket.flags()
        # Chaos has a proxy of its own.
        environment = flags["environment"] | {"AWS_ENDPOINT": f"http://127.0.0.1:{bucket.port}"}
        places = ["--store", flags["store"], "--meta", flags["meta"]]
        done = run(BINARY, "chaos", "--faults", "12", "--untimed", *places, environment=environment)
    # So few faults leave some promises untested, which the exit code would count.
    assert "violations=0" in done.stdout


def test_the_outside_check_across_an_upgrade(tmp_path):
    flags = ["--seed", "1", "--faults", "10", "--brief", "--mix", "features", "--folder", tmp_path / "run"]
    argv = [sys.executable, "-m", "outside", *flags, "--upgrade-from", previous_binary()]
    assert run(*argv, environment={"SEAMLINE": str(BINARY)}).returncode == 0
