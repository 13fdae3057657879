"""Imports run one way: the files and folders that share a folder never import each other in a circle.

Cargo ensures that between crates, and this does within them. A `mod.rs` or `lib.rs` may share its types with the files
beside it. A name that it only hands on with `pub use` counts as that of the file that defines it.
"""

import graphlib
import re
from collections import defaultdict
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
CRATES = {folder.name: folder for folder in [*ROOT.glob("crates/*"), *ROOT.glob("tools/*")]}
USE = re.compile(r"^(pub(?:\(\w+\))? )?use ([^;]+);", re.MULTILINE)
BRACES = re.compile(r"([\w:]+::)\{([^{}]*)\}")


def imports(module, text):
    """Whether each import is public, and its path from the crate's root."""
    for public, tree in USE.findall(text):
        tree = re.sub(r" as \w+|\s", "", tree)
        while BRACES.search(tree):
            tree = BRACES.sub(lambda it: ",".join(it[1] + name for name in it[2].split(",") if name), tree)
        for path in tree.split(","):
            place = module
            for name in path.split("::"):
                place = {"crate": (), "self": place, "super": place[:-1]}.get(name, (*place, name))
            yield bool(public), place


def circle(sources):
    """A circle among `sources`, which are texts by their modules' paths."""
    uses = [(module, *use) for module, text in sources.items() for use in imports(module, text)]
    handed_on = {(*module, path[-1]): path for module, is_public, path in uses if is_public}
    needs = defaultdict(set)
    for module, _, path in uses:
        while handed_on.get(path, path) != path:
            path = handed_on[path]
        depth = next((at + 1 for at, (ours, theirs) in enumerate(zip(module, path)) if ours != theirs), None)
        if depth and path[:depth] in sources:
            needs["/".join(module[:depth])].add("/".join(path[:depth]))
    try:
        graphlib.TopologicalSorter(needs).prepare()
    except graphlib.CycleError as error:
        return " -> ".join(reversed(error.args[1]))


@pytest.mark.parametrize("crate", sorted(CRATES))
def test_imports_run_one_way(crate):
    source = CRATES[crate] / "src"
    paths = {file: file.relative_to(source).with_suffix("").parts for file in source.rglob("*.rs")}
    sources = {path[:-1] if path[-1] in ("lib", "main", "mod") else path: file.read_text() for file, path in paths.items()}
    assert not circle({module: text for module, text in sources.items() if "tests" not in module})


def test_a_circle_is_found_behind_a_folder_and_a_reexport():
    sources = {(): "pub use b::B;", ("a",): "", ("a", "inner"): "use crate::{B, c};", ("b",): "use super::a::inner::A;"}
    assert circle(sources) in ("a -> b -> a", "b -> a -> b")
