"""A cluster needs no rights outside its own folder."""

import os
import shutil
import signal

from harness import until
from harness.cluster import BINARY
from harness.processes import spawn


def test_up_starts_beneath_a_folder_that_it_may_not_list(stack, tmp_path):
    (folder := tmp_path / "parent/data").mkdir(parents=True)
    folder.parent.chmod(0o111)
    stack.callback(folder.parent.chmod, 0o700)
    # Without its capabilities, root too must keep to a folder's mode.
    as_a_user = [shutil.which("setpriv"), "--bounding-set=-all"] if os.geteuid() == 0 else []
    argv = [*as_a_user, BINARY, "up", "--dir", folder, "--port", "0", "--workers", "1", "--memory", "256MiB"]
    up = spawn(argv, tmp_path / "up.log", start_new_session=True)
    until(lambda: up.poll() is not None or (folder / "cluster.json").exists(), "it is up, or has exited")
    assert up.poll() is None, (tmp_path / "up.log").read_text()
    os.killpg(up.pid, signal.SIGKILL)
    up.wait()
