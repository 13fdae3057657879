"""The documents keep up with the code: their links and paths lead somewhere, and the README's example runs."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
DOCUMENTS = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/**/*.md")])
FENCED = re.compile(r"^```(\w*)\n(.*?)^```", re.MULTILINE | re.DOTALL)


def prose(document):
    return FENCED.sub("", document.read_text())


def links(document):
    """The file and the anchor of each link within the repository."""
    for file, anchor in re.findall(r'\]\(([^:#)]*?)(?:#([^)]*?))?(?: "[^"]*")?\)', prose(document)):
        yield (document.parent / file).resolve() if file else document, anchor


def anchors(document):
    headings = re.findall(r"^#+ (.*)", prose(document), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda document: str(document.relative_to(ROOT)))
def test_links_lead_somewhere(document):
    for file, anchor in links(document):
        assert file.exists()
        assert not anchor or anchor in anchors(file), f"{file.name} has no #{anchor}"


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journal_lists_every_entry(folder):
    index = ROOT / folder / "README.md"
    assert not set(index.parent.glob("*.md")) - {index, *(file for file, _ in links(index))}


def test_the_readme_leads_to_every_known_issue():
    assert (ROOT / "docs/known-issues.md", "") in links(ROOT / "README.md")
    section = (ROOT / "docs/known-issues.md").read_text()
    marked = {f"tests/{file.name}" for file in ROOT.glob("tests/test_*.py") if re.search(r"\bknown_issue\(", file.read_text())}
    assert set(re.findall(r"tests/test_\w+\.py", section)) == marked


def test_the_architecture_names_code_that_exists():
    paths = re.findall(r"`(\w+)/([\w/.]+)`", prose(ROOT / "ARCHITECTURE.md") + prose(ROOT / "docs/internals.md"))
    places = [ROOT / "crates" / crate / "src" / rest for crate, rest in paths if (ROOT / "crates" / crate).is_dir()]
    assert places and not [place for place in places if not place.exists() and not place.with_suffix(".rs").exists()]


def test_the_readme_shows_what_happens(cluster):
    example = next(code for language, code in FENCED.findall((ROOT / "README.md").read_text()) if language == "sql")
    for statement, shown in re.findall(r"([^;]+);(?: +-- (.*))?", example):
        rows = cluster.sql(statement)
        assert not shown or [" | ".join(map(str, row)) for row in rows] == [shown]
