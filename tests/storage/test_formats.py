"""A stored form can't change unless the format's version does, and each released format stays readable.

This finds all types that the stored ones are made of, and describes each field and variant in one line.
`formats/N.txt` has those lines for the released format N, and `formats/unreleased.txt` for the one that is being worked
on. docs/internals/formats.md has the rules.

    python tests/storage/test_formats.py            records the unreleased format
    python tests/storage/test_formats.py release    freezes it

It doesn't see changes of meaning. The bytes of blocks have a test in the store, and test_upgrades.py opens real stores.
"""

import re
import sys
from pathlib import Path

CRATES = Path(__file__).parents[2] / "crates"
RECORDS = Path(__file__).parents[1] / "formats"
UNRELEASED = RECORDS / "unreleased.txt"
#: The types that are stored whole, each with a file near it.
#: Fields and variants of the first family are found by name, and those of the second by position.
ROOTS = {
    "named": [
        "core/catalog:Revision",
        "store/log:Entry",
        "store/trace:Abridged",
        "store/trace:Delta",
        "dataflow/runtime:Positions",
        "dataflow/backfill:RelativeProgress",
        "dataflow/graph:StoredGraph",
        "dataflow/graph:Finalizer",
        "sql/scalar:Instruction",
        "sql/value:Type",
        "connectors/kafka:Settings",
        "connectors/kafka/sink:SinkSettings",
        "connectors/postgres:Link",
        "connectors/postgres/sink:Settings",
    ],
    "placed": [
        "store/block:Footer",
        "store/segment:Handle",
        "store/trace:Contents",
        "store/bundle:Header",
        "connectors/postgres:HistoryToken",
    ],
}
IMPORTS = {"core": [], "store": ["core"], "sql": ["core"], "dataflow": ["store", "core"], "connectors": ["core"]}
DEFINITION = re.compile(
    r"#\[derive\([^)]*\bSerialize\b[^)]*\)\]\s*((?:#\[.*\]\s*)*)(?:pub\S* )?(struct|enum) (\w+)(?:<.*?>)?"
    r"(?:;|(\((?s:.*?)\));| \{((?s:.*?))\n\})"
)
PART = re.compile(r"((?:#\[.*?\)\])*)(\w+):?(.*)")


def parts(body):
    """The text between the commas that are not within brackets."""
    found, depth = [""], 0
    for character in body:
        depth += (character in "([{<") - (character in ")]}>")
        if character == "," and depth == 0:
            found.append("")
        else:
            found[-1] += character
    return [part for part in found if part]


def members(path, kind, body, outer):
    """Each field or variant as its stored name, its place and its form. `outer` has the attributes of its type."""
    stored = [PART.fullmatch(part).groups() for part in parts(body) if "serde(skip)" not in part]
    for place, (attributes, name, form) in enumerate(stored):
        options = [option for listed in re.findall(r"serde\((.*?)\)\]", outer + attributes) for option in parts(listed)]
        name = next((option[8:-1] for option in options if option.startswith("rename=")), name)
        options = [option for option in options if not option.startswith("rename=")]
        member = f"{path}{'::' if kind == 'enum' else '.'}{name}"
        if form.startswith("{"):
            yield from members(member, "struct", form[1:-1], "")
            form = "{}"
        yield member, place, " ".join([form or "()", *options])


def definitions():
    """The serialized types, by crate and name: each one's file, kind, attributes and bare body."""
    found = {}
    for file in sorted(file for crate in IMPORTS for file in (CRATES / crate / "src").rglob("*.rs")):
        crate, _, *rest = file.relative_to(CRATES).parts
        for match in DEFINITION.findall(re.sub(r"//.*|#\[(default|allow.*|expect.*)\]", "", file.read_text())):
            outer, kind, name, *body = (re.sub(r"\bpub(\(.*?\))? |,\s*(?=[})])|\s", "", text) for text in match)
            found.setdefault((crate, name), []).append(((crate, *rest), kind, outer, "".join(body)))
    return found


def describe(family, types):
    """The lines of all types that a family's roots are made of. A name means the type in the nearest folder."""
    lines, seen = set(), set()
    pending = [(tuple(near.split("/")), name) for near, name in (root.split(":") for root in ROOTS[family])]
    assert all((near[0], name) in types for near, name in pending), "a root has been renamed"
    while pending:
        near, name = pending.pop()
        candidates = next(
            (types[crate, name] for crate in [near[0], *IMPORTS[near[0]]] if (crate, name) in types), None
        )
        if not candidates:
            continue
        file, kind, outer, body = max(candidates, key=lambda it: sum(a == b for a, b in zip(it[0], near, strict=False)))
        if (file, name) in seen:
            continue
        seen.add((file, name))
        path = f"{file[0]}/{name}"
        is_tuple = kind == "struct" and body[:1] in "("
        for member, place, form in [(path, 0, body or "()")] if is_tuple else members(path, kind, body, outer):
            lines.add(f"{family} {member} {form}" + (f" @{place}" if family == "placed" else ""))
            pending += [(file, part) for part in re.findall(r"\b[A-Z]\w*", form.split()[0])]
    return lines


def present():
    types = definitions()
    return {line for family in ROOTS for line in describe(family, types)}


def version():
    return int(re.search(r"const VERSION: u32 = (\d+)", (CRATES / "store/src/format/mod.rs").read_text())[1])


def recorded(file):
    return set(file.read_text().splitlines())


def unreadable(then, now):
    """Why values that were stored as the lines `then` say couldn't be read as the lines `now` say."""
    then, now = ({(family, member): form for family, member, *form in map(str.split, lines)} for lines in [then, now])
    owners = {(family, member.rpartition(".")[0]) for family, member in then}
    for key, form in then.items():
        if key not in now:
            yield f"{key[1]} is gone: keep its stored name with #[serde(rename)]"
        elif now[key] != form if key[0] == "placed" else now[key][0] not in [form[0], f"Option<{form[0]}>"]:
            yield f"{key[1]} has changed from {' '.join(form)}"
    for (family, member), form in now.items():
        if (family, member) not in then and "." in member and (family, member.rpartition(".")[0]) in owners:
            if family == "placed":
                yield f"{member} is new in a type that is stored by position: add a variant at the end instead"
            elif not (form[0].startswith("Option<") or any(option.startswith("default") for option in form[1:])):
                yield f"{member} is new, and needs #[serde(default)]"


def test_no_stored_form_has_changed_without_its_version():
    released = RECORDS / f"{version()}.txt"
    if released.exists():
        assert present() == recorded(released), (
            "raise VERSION in store/src/format, and run `python tests/storage/test_formats.py`"
        )
    else:
        assert present() == recorded(UNRELEASED), "run `python tests/storage/test_formats.py`"


def test_every_released_format_can_still_be_read():
    now, released = present(), sorted(RECORDS.glob("[0-9]*.txt"))
    assert released
    assert [f"format {file.stem}: {why}" for file in released for why in unreadable(recorded(file), now)] == []


def test_no_column_type_is_stored_in_arrows_own_form():
    typed = [line for line in present() if re.search(r"\bDataType\b", line)]
    assert typed
    assert [line for line in typed if "stored_type" not in line] == []


def test_changes_that_would_strand_a_store_are_found():
    then = {"named T.a u32", "named E::A ()", "placed P::A () @0", "placed F.a u32 @0"}
    harmless = {
        "named T.b bool default",
        "named T.c Option<u32>",
        "named E::B ()",
        "named U.a u32",
        "placed P::B () @1",
    }
    assert list(unreadable(then, then | harmless)) == []
    for removed, added in [
        ("named T.a u32", "named T.renamed u32 default"),
        ("named T.a u32", "named T.a String"),
        ("named E::A ()", "named E::Renamed ()"),
        ("placed P::A () @0", "placed P::A () @1"),
        ("", "named T.b bool"),
        ("", "placed F.b u32 default @1"),
    ]:
        assert len(list(unreadable(then, then - {removed} | {added}))) == 1, added


if __name__ == "__main__":
    frozen = RECORDS / f"{version()}.txt"
    if frozen.exists():
        sys.exit(f"format {version()} is released: raise VERSION in crates/store/src/format/mod.rs first")
    UNRELEASED.write_text("".join(f"{line}\n" for line in sorted(present())))
    if sys.argv[1:] == ["release"]:
        UNRELEASED.rename(frozen)
