"""A backup mends what is damaged among the objects that earlier ones have copied, also if those were interrupted."""

import shutil

import pytest

from harness import known_issue, seamline, shows_bug


@pytest.mark.parametrize("is_whole", [True, pytest.param(False, marks=known_issue("it is taken for another history"))])
def test_a_backup_copies_a_damaged_object_again(launch, tmp_path, is_whole):
    """An interrupted backup leaves objects that no whole one names. Here they come from a backup to a second place."""
    cluster, first, second = launch(workers=1), tmp_path / "first", tmp_path / "second"

    def back_up(place):
        done = seamline("backup", "--dir", cluster.folder, "--to", place)
        assert done.returncode == 0, done.stderr

    back_up(first)
    shutil.copytree(first, second)
    cluster.sql("CREATE TABLE t AS SELECT md5(n::text) FROM generate_series(1, 20000) n")
    back_up(second)
    place = second if is_whole else first
    copies = [it for it in (second / "objects").iterdir() if not (first / "objects" / it.name).exists()]
    assert copies
    for copy in copies:
        (place / "objects" / copy.name).write_bytes(copy.read_bytes()[:-1])
    again = seamline("backup", "--dir", cluster.folder, "--to", place)
    assert again.returncode == 0 or "another history" in again.stderr, again.stderr
    with shows_bug():
        assert again.returncode == 0
