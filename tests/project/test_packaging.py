"""What is shipped: the wheel, and the licences of all that is linked into the binary."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

from harness.cluster import BINARY

ROOT = Path(__file__).parents[2]

#: They ask for no more than a notice.
PERMISSIVE = {
    *("0BSD", "Apache-2.0", "Apache-2.0 WITH LLVM-exception", "BSD-2-Clause", "BSD-3-Clause", "BSL-1.0", "CC0-1.0"),
    *("ISC", "MIT", "MIT-0", "Unicode-3.0", "Unlicense", "Zlib"),
}


def run(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=900, **options).stdout


def test_the_wheel_runs_the_demo_in_a_fresh_environment_without_rust(tmp_path):
    run(ROOT / "deploy/make-wheel", tmp_path, env={**os.environ, "SEAMLINE": str(BINARY)})
    run(sys.executable, "-m", "venv", tmp_path / "fresh")
    run(tmp_path / "fresh/bin/pip", "install", "--no-index", *tmp_path.glob("seamline-*.whl"))
    path = {"PATH": str(tmp_path / "fresh/bin")}
    assert "Exact" in run("seamline", "demo", "--rows", "50000", "--rate", "1000", env=path, cwd=tmp_path)


def test_every_dependency_has_only_permissive_licences():
    host = re.search(r"host: (.*)", run("rustc", "--version", "--verbose"))[1]
    metadata = run("cargo", "metadata", "--locked", "--format-version=1", f"--filter-platform={host}", cwd=ROOT)
    for package in json.loads(metadata)["packages"]:
        licences = {name.strip() for name in re.split(r"[()/]| OR | AND ", package["license"] or "none")} - {""}
        assert licences <= PERMISSIVE, package["name"]
