"""The tutorial runs from top to bottom in one session, and each statement gives what its comment shows."""

import re

from harness import outcome
from project.test_documents import FENCED, ROOT


def test_the_tutorial_shows_what_happens(cluster):
    blocks = FENCED.findall((ROOT / "docs/manual/tutorial.md").read_text())
    script = "".join(code for language, code in blocks if language == "sql")
    steps = re.findall(r"([^;]+);(?: +-- (.*))?", script)
    assert len(steps) == script.count(";") > 0
    with cluster.connect() as connection:
        for statement, shown in steps:
            result = outcome(connection, statement)
            given = (
                f"ERROR {result.sqlstate}" if result.sqlstate else b"\n".join(map(b" | ".join, result.rows)).decode()
            )
            assert given == shown, (statement, result.message)


def test_the_readme_is_short():
    """Its known issues name all open bugs, and have a limit of their own."""
    text, _, known_issues = (ROOT / "README.md").read_text().partition("\n## Known issues")
    assert len(text.split()) <= 1050 and len(known_issues.split()) <= 950
