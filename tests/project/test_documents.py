"""The documents keep up with the code: their links and paths lead somewhere, and their examples run."""

import ast
import re
from pathlib import Path

import pytest

from harness import outcome

ROOT = Path(__file__).parents[2]
DOCUMENTS = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")])
FENCED = re.compile(r"^```(\w*)\n(.*?)^```", re.MULTILINE | re.DOTALL)


def prose(document):
    return FENCED.sub("", document.read_text())


def links(document):
    """The file and the anchor of each link within the repository."""
    for file, anchor in re.findall(r'\]\(([^:#)]*?)(?:#([^)]*?))?(?: "[^"]*")?\)', prose(document)):
        yield (document.parent / file).resolve() if file else document, anchor


def anchor_of(heading):
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


def anchors(document):
    return set(map(anchor_of, re.findall(r"^#+ (.*)", prose(document), re.MULTILINE)))


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda document: str(document.relative_to(ROOT)))
def test_links_lead_somewhere(document):
    for file, anchor in links(document):
        assert file.exists()
        assert not anchor or anchor in anchors(file), f"{file.name} has no #{anchor}"


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journal_lists_every_entry(folder):
    index = ROOT / folder / "README.md"
    assert not set(index.parent.glob("*.md")) - {index, *(file for file, _ in links(index))}


def marked_tests():
    """The file and the name of each test that is expected to fail, for all of its cases or for some.
    One that is ignored only for the time that it takes is not."""
    for file in ROOT.glob("tests/**/test_*.py"):
        marks = {"known_issue"}
        for node in ast.parse(file.read_text()).body:
            if marks & {part.id for part in ast.walk(node) if isinstance(part, ast.Name)}:
                if isinstance(node, ast.Assign):
                    marks |= {target.id for target in node.targets}
                else:
                    yield file, node.name
    for file in [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("tools/**/*.rs")]:
        yield from ((file, name) for name in re.findall(r'#\[(?:should_panic|ignore(?! = "takes )).*?\bfn (\w+)', file.read_text(), re.DOTALL))


def test_the_known_issues_name_just_the_tests_that_are_expected_to_fail():
    listed = re.findall(r'\]\(\.\./(\S+) "(\w+)"\)', (ROOT / "docs/known-issues.md").read_text())
    assert {(ROOT / file, name) for file, name in listed} == set(marked_tests())


def test_the_broken_promises_name_just_the_known_issues():
    """A verdict quotes an issue's title, or links its whole section."""
    verdicts = " ".join(re.findall(r"\| \*\*broken:\*\* (.*) \|", (ROOT / "docs/promises.md").read_text()))
    quotes, linked = re.findall(r'"(.*?)"', verdicts), re.findall(r"#([\w-]+)\)", verdicts)
    text = (ROOT / "docs/known-issues.md").read_text()
    assert not [quote for quote in quotes if quote not in text], "docs/promises.md quotes issues that are gone"
    for heading, section in re.findall(r"^## (.*)\n((?:(?!## ).*\n)*)", text, re.MULTILINE):
        issues = [] if anchor_of(heading) in linked else re.findall(r"^\| (.*?) \|", section, re.MULTILINE)[2:]
        unquoted = [issue for issue in issues if not any(quote in issue for quote in quotes)]
        assert not unquoted, "docs/promises.md must quote these in the verdicts of the promises that they break"


def test_no_test_has_a_wider_excuse_than_the_mark_of_a_known_issue():
    assert [file.name for file in ROOT.glob("tests/**/*.py") if re.search(r"\.xfai[l]\b", file.read_text())] == ["marks.py"]


def test_each_known_issue_has_a_title_and_says_what_to_do():
    rows = re.findall(r"^\| (?!when it happens|---)(.*) \|$", (ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    assert rows and not [row for row in rows if not re.fullmatch(r"\*\*[^|]+\.\*\* [^|]+ \| [^|]+ \| [^|]+", row)]


def test_the_readme_ends_with_the_open_bugs_in_short_lines_the_wrong_answers_first():
    last_section = (ROOT / "README.md").read_text().rpartition("\n## ")[2]
    assert last_section.startswith("Known issues")
    assert "(docs/known-issues.md)" in last_section and "(docs/limits.md)" in last_section
    lines = re.findall(r"^- (.*(?:\n .*)*)", last_section, re.MULTILINE)
    assert lines and not [line for line in lines if "\n" in line or len(line.split()) > 35]
    groups = re.findall(r"^\*\*(.*?)\*\*", last_section, re.MULTILINE)
    assert "Wrong answers" not in groups[1:]
    assert (groups[0] == "Wrong answers") == ("wrong-answers" in anchors(ROOT / "docs/known-issues.md"))


def test_the_architecture_names_code_that_exists():
    pages = ["ARCHITECTURE.md", "docs/internals/README.md", "docs/internals/failures.md"]
    paths = re.findall(r"`(\w+)/([\w/.]+)`", "".join(prose(ROOT / page) for page in pages))
    places = [ROOT / "crates" / crate / "src" / rest for crate, rest in paths if (ROOT / "crates" / crate).is_dir()]
    assert places and not [place for place in places if not place.exists() and not place.with_suffix(".rs").exists()]


def test_the_readme_shows_what_happens(cluster):
    example = next(code for language, code in FENCED.findall((ROOT / "README.md").read_text()) if language == "sql")
    for statement, shown in re.findall(r"([^;]+);(?: +-- (.*))?", example):
        rows = cluster.sql(statement)
        assert not shown or [" | ".join(map(str, row)) for row in rows] == [shown]


def test_troubleshooting_quotes_errors_as_they_are_given(cluster):
    """Those that one session can provoke at once. The page's queries of the system views run too."""
    page = (ROOT / "docs/manual/troubleshooting.md").read_text()
    cluster.sql(
        "CREATE TABLE trips (id int PRIMARY KEY, price int, miles int)",
        "CREATE MATERIALIZED VIEW rates AS SELECT id, price / miles AS rate FROM trips",
        "INSERT INTO trips VALUES (2, 100, 0)",
        "SET background_ddl = on",
        "SET backfill_rate_limit = 0",
        "CREATE MATERIALIZED VIEW totals AS SELECT sum(price) FROM trips",
    )
    cluster.sql(*next(code for language, code in FENCED.findall(page) if language == "sql").splitlines())
    for statement in [
        "SELECT * FROM totals",
        "SELECT * FROM rates",
        "SUBSCRIBE rates SINCE 1",
        "ALTER TABLE trips DROP COLUMN miles",
        "CREATE MATERIALIZED VIEW r AS SELECT name FROM seamline.views",
        "BEGIN; INSERT INTO trips VALUES (3, 1, 1); SELECT * FROM rates",
    ]:
        with cluster.connect() as connection:
            error = outcome(connection, statement)
        assert f"{error.sqlstate}  {error.message}" in page.splitlines()
