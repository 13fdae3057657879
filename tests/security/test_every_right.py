"""Every kind of statement fails for a user who lacks any one right that it takes, and runs once the user has them all.

`statements.txt` lists the statements. A seed chooses the order of the grants, whether each comes directly or
through a group, which other rights the user has meanwhile, and the way in. Set `RIGHTS_SEED` for another.
"""

import contextlib
import os
import random
import re
from pathlib import Path

import psycopg
import pytest

from harness import Upstream, team
from security.test_rights import over_http

SEED = int(os.environ.get("RIGHTS_SEED", 1))
SHARES = 6
#: What a block refuses, whoever sends it.
NOT_IN_BLOCKS = r"connector|ALTER SINK|on_error|REFRESH TABLE|ALTER SYSTEM"
#: Without `UPDATE`, inserting a key that exists is a repetition.
REFUSALS = ("42501", "23505")
LINES = Path(__file__).with_name("statements.txt").read_text().splitlines()
ROWS = [[part.strip() for part in line.split("|")] for line in LINES if not line.startswith("#")]

WORLD = f"""CREATE ROLE team; CREATE ROLE staff; CREATE ROLE bob;
    CREATE USER ana PASSWORD '{team.PASSWORD}' IN ROLE staff;
    CREATE SCHEMA s; CREATE SCHEMA empty; GRANT CREATE ON SCHEMA s TO team;
    CREATE TABLE s.t (id int PRIMARY KEY, n int); CREATE TABLE s.u (id int PRIMARY KEY, n int);
    CREATE TABLE s.base (id int PRIMARY KEY, n int); CREATE TABLE s.counted (id serial PRIMARY KEY, at timestamptz);
    CREATE VIEW s.v AS SELECT * FROM s.base; CREATE FUNCTION s.f(n int) RETURNS int RETURN n + 1;
    INSERT INTO s.t VALUES (1, 1); INSERT INTO s.u VALUES (1, 2)"""
#: These take longer, so each is made only for the statements that name it.
EXTRAS = {
    r"s\.m\b": "CREATE MATERIALIZED VIEW s.m AS SELECT * FROM s.base",
    r"s\.i\b": "CREATE INDEX i ON s.counted (at)",
    r"s\.k": "CREATE TABLE s.k (n int) {topic}",
    r"s\.sent": "CREATE SINK s.sent FROM s.u {sink}",
}
STATE = """SELECT concat(relname, relnamespace, relowner, relacl, relnatts) FROM pg_class WHERE oid >= 16384
    UNION ALL SELECT concat(nspname, nspowner, nspacl) FROM pg_namespace
    UNION ALL SELECT concat(rolname, rolsuper) FROM pg_roles
    UNION ALL SELECT concat(roleid, member) FROM pg_auth_members
    UNION ALL SELECT concat('t', id, n) FROM s.t UNION ALL SELECT concat('u', id, n) FROM s.u ORDER BY 1"""
#: Rights that stand in for no other.
BESIDE_THE_POINT = [
    f"{it} s.{on}" for it in ("SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE") for on in ("t", "u", "base")
]
#: For the statements that have these words, a right that comes close.
NOT_ENOUGH = {"RESTART": "TRUNCATE s.counted", "TABLE s.k": "OWN s.k"}


def grant(right, to):
    match right.split():
        case "ROLE", role:
            return f"GRANT {role} TO {to}"
        case "ADMIN", role:
            return f"GRANT {role} TO {to} WITH ADMIN OPTION"
        case "OWN", name:
            noun = {"s.v": "VIEW", "s.m": "MATERIALIZED VIEW", "s.f": "FUNCTION", "empty": "SCHEMA"}.get(name, "TABLE")
            return f"ALTER {noun} {name} OWNER TO {to}"
        case privilege, name:
            noun = "TABLE" if "." in name else "DATABASE" if name == "seamline" else "SCHEMA"
            return f"GRANT {privilege} ON {noun} {name} TO {to}"


def attempt(cluster, statement, dice):
    """The SQLSTATE that `ana` gets, by a random way in, or none."""
    doors = ["simple", "prepared", "pipeline", "string", "http"]
    doors += [] if re.search(NOT_IN_BLOCKS, statement) else ["block"]
    door = "copy" if "STD" in statement else "simple" if ";" in statement else dice.choice(doors)
    if door == "http":
        answer = over_http(cluster, "ana", f"{statement}; SELECT 1")
        return answer if isinstance(answer, str) else None
    with contextlib.closing(team.log_in(cluster, "ana")) as ana:
        try:
            with {"pipeline": ana.pipeline, "block": ana.transaction}.get(door, contextlib.nullcontext)():
                if door == "copy":
                    with ana.cursor().copy(statement) as copy:
                        list(copy if "STDOUT" in statement else [])
                else:
                    ana.execute(f"SELECT 1; {statement}" if door == "string" else statement, binary=door == "prepared")
        except psycopg.Error as error:
            return error.sqlstate


def check(cluster, rights, statement, dice):
    """What is amiss with one statement."""
    # With any privilege, a GRANT is only warned of what it can't give.
    others = [it for it in BESIDE_THE_POINT if it not in rights and dice.random() < 0.5 and "GRANT" not in statement]
    others += [right for name, right in NOT_ENOUGH.items() if name in statement]
    others += {"ROLE admin": ["ROLE writer"], "ROLE writer": ["ROLE reader"]}.get(", ".join(rights), [])
    grants = [grant(it, dice.choice(["ana", "staff"])) for it in others + rights]
    if rights:
        before = cluster.sql("; ".join(grants[:-1] or ["SELECT 1"]), STATE)
        if (answer := attempt(cluster, statement, dice)) not in REFUSALS or cluster.sql(STATE) != before:
            return [f"without {rights[-1]}, {statement} gives {answer}, or changes something"]
        cluster.sql(grants[-1])
    answer = attempt(cluster, statement, dice)
    return [f"with {rights}, {statement} gives {answer}"] if answer else []


@pytest.mark.parametrize("share", range(SHARES))
def test_a_statement_takes_each_of_its_rights_and_no_other(stack, launch, mock, monkeypatch, tmp_path, share):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    (tmp_path / "in.csv").write_text("7,7\n")
    mock.create("in", 1)
    receiver = stack.enter_context(Upstream())
    cluster = launch(workers=2, external=tmp_path)
    cluster.sql(team.USERS[0])
    cluster.sql("REVOKE TEMPORARY ON DATABASE seamline FROM PUBLIC; CREATE TABLE open (n int)")
    cluster.sql("CREATE FUNCTION same(n int) RETURNS int RETURN n")
    dice, amiss = random.Random(f"{SEED} {share}"), []
    for _, listed, statement in ROWS[share::SHARES]:
        rights = listed.split(", ") if listed else []
        for last in rights or [None]:
            out = f"out{dice.getrandbits(32)}"
            places = {"folder": tmp_path, "topic": mock.source("in"), "sink": receiver.source(out)}
            extras = [it for name, it in EXTRAS.items() if re.search(name, f"{listed} {statement}")]
            cluster.sql(WORLD, "REVOKE reader FROM ana", *(it.format(**places) for it in extras))
            order = sorted(dice.sample(rights, len(rights)), key=lambda it, last=last: it == last)
            amiss += check(cluster, order, statement.format(**places), dice)
            cluster.sql("DROP TABLE IF EXISTS t; DROP SCHEMA IF EXISTS s, empty, new CASCADE")
            cluster.sql("DROP OWNED BY ana, staff, team", "DROP ROLE IF EXISTS ana, bob, staff, team, new")
    assert not amiss, "\n".join(amiss)


def test_every_kind_of_statement_is_listed():
    folder = Path(__file__).parents[2] / "crates/sql/src/parse"
    syntax = re.search(r"^pub enum Syntax \{(.*?)^\}", (folder / "mod.rs").read_text(), re.M | re.S)[1]
    parser = "".join(file.read_text() for file in folder.glob("*.rs"))
    kinds = re.findall(r"^    ([A-Z]\w+)", syntax, re.M) + re.findall(r"\b(?:Command|\w+Change)::[A-Z]\w+", parser)
    # Four only hold others, and only pg_dump sends the last.
    wrappers = {"Command", "Command::Access", "Command::Together", "Command::User", "DumpFunction"}
    assert set(kinds) - wrappers == {kind for kind, _, _ in ROWS}
