"""Each chapter of the manual runs from top to bottom in one session, and gives what its comments show."""

import re

import pytest

from harness import outcome
from project.test_documents import FENCED, ROOT, links

#: A statement, and the comments on its line and on those right below it.
STEP = re.compile(r"([^;]+);((?:(?: +|\n)-- .*)*)")
#: In an example that needs a bucket, a broker or another database.
OTHER_SYSTEM = re.compile(r"://|connector =")


def run_sql(connection, script):
    steps = STEP.findall(script)
    assert len(steps) == script.count(";") > 0
    for statement, comments in steps:
        result = outcome(connection, statement)
        given = f"ERROR {result.sqlstate}" if result.sqlstate else "\n".join(map(as_shown, result.rows))
        shown = "\n".join(re.findall(r"-- (.*)", comments))
        assert ("ERROR" in shown) == bool(result.sqlstate), (statement, given, result.message)
        assert re.fullmatch(".+".join(map(re.escape, shown.split("..."))), given, re.DOTALL), (statement, given)


def as_shown(row):
    return b" | ".join(value or b"" for value in row).decode()


@pytest.mark.parametrize(
    "chapter", ["concepts", "getting-data-in", "views", "getting-data-out", "transactions", "operating"]
)
def test_the_examples_show_what_happens(launch, tmp_path, chapter):
    cluster = launch(external=tmp_path)
    worker = cluster.workers[0]
    page = (ROOT / f"docs/manual/{chapter}.md").read_text().replace("/tmp/lake", str(tmp_path))
    page = page.replace("postgresql://seamline@127.0.0.1:4567/seamline", worker.sql).replace(
        "grpc://127.0.0.1:4568", worker.flight
    )
    with cluster.connect() as connection:
        for language, code in FENCED.findall(page):
            if language == "sql" and not OTHER_SYSTEM.search(code):
                run_sql(connection, code)
            elif language == "python":
                exec(code, {})


def test_the_index_lists_every_page():
    pages = {page.resolve() for page in ROOT.glob("docs/**/*.md")} - {ROOT / "docs/README.md"}
    assert not pages - {file for file, _ in links(ROOT / "docs/README.md")}
