"""A stored format can't change unless its version does.

Stored values are serialized by position, so the definitions of their types *are* the format. This finds all types that the
stored ones are made of, and compares a digest of each with `formats.json`. After a change, raise `FORMAT` in
`store/src/bucket/mod.rs` or `store/src/log/mod.rs`, and run `python tests/test_formats.py` to record it.

It doesn't see changes of meaning, as in how a plan is lowered. The bytes of blocks have a test in the store.
"""

import hashlib
import json
import re
import sys
from pathlib import Path

CRATES = Path(__file__).parent.parent / "crates"
RECORD = Path(__file__).with_name("formats.json")
#: For each format: the file that has its version, and the types that are stored whole, each with its crate.
FORMATS = {
    "objects": ("store/src/bucket/mod.rs", ["core::Revision", "store::Abridged", "store::Footer", "dataflow::Positions"]),
    "log": ("store/src/log/mod.rs", ["store::Entry@log"]),
}
DEFINITION = re.compile(r"#\[derive\([^)]*\bSerialize\b[^)]*\)\]\s*(?:#\[.*\]\s*)*(?:pub\S* )?(?:struct|enum) (\w+)(?:[^{;]*;|(?s:.*?)\n\})")


def definitions():
    """The serialized types, by crate and name: each one's file and its text, without comments, visibility or spacing."""
    found = {}
    for file in sorted(file for crate in ["core", "store", "dataflow"] for file in (CRATES / crate / "src").rglob("*.rs")):
        path = file.relative_to(CRATES)
        for match in DEFINITION.finditer(re.sub(r"//.*", "", file.read_text())):
            text = re.sub(r"#\[derive\([^)]*\)\]|\bpub(\(.*?\))? ", "", match[0])
            found.setdefault((path.parts[0], match[1]), []).append((path, re.sub(r",(?=[})])", "", "".join(text.split()))))
    return found


def digests(roots, types):
    """A digest for each type that the roots are made of. A name means the type in the nearest folder, or else `core`'s."""
    reached, pending = {}, []
    for root in roots:
        crate, name, folder = re.match(r"(\w+)::(\w+)@?(.*)", root).groups()
        pending.append((Path(crate, "src", folder, "mod.rs"), name))
    while pending:
        user, name = pending.pop()
        for crate in [user.parts[0], *["store"] * (user.parts[0] == "dataflow"), "core"]:
            if candidates := types.get((crate, name)):
                path, text = max(candidates, key=lambda it: sum(a == b for a, b in zip(it[0].parts, user.parts)))
                if (key := f"{crate}::{name}") not in reached:
                    reached[key] = hashlib.sha256(text.encode()).hexdigest()[:8]
                    pending += [(path, part) for part in re.findall(r"(?<=[:(<,\[])[A-Z]\w*", text)]
                break
    return dict(sorted(reached.items()))


def present():
    types = definitions()
    version = lambda file: re.search(r'const FORMAT: .* = b"(\w+)"', (CRATES / file).read_text())[1]  # noqa: E731
    return {name: {"version": version(file), "types": digests(roots, types)} for name, (file, roots) in FORMATS.items()}


def unversioned(then, now):
    """The types that have changed in a format whose version hasn't."""
    same = [(then[name]["types"], now[name]["types"]) for name in now if then[name]["version"] == now[name]["version"]]
    return sorted({key for old, new in same for key in old | new if old.get(key) != new.get(key)})


def test_no_stored_type_has_changed_without_its_formats_version():
    then, now = json.loads(RECORD.read_text()), present()
    assert not unversioned(then, now), "raise the format's version, and run `python tests/test_formats.py`"
    assert {"core::Plan", "core::Source", "store::Run", "store::Layout"} <= set(now["objects"]["types"])
    assert "core::Commit" in now["log"]["types"]


if __name__ == "__main__":
    if RECORD.exists() and (changed := unversioned(json.loads(RECORD.read_text()), present())):
        sys.exit(f"raise the format's version first: {', '.join(changed)} changed")
    RECORD.write_text(json.dumps(present(), indent=1) + "\n")
