"""No user but an admin can take all the room that the catalog has."""

import psycopg
import pytest

from harness import team


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE VIEW ana.v{n} AS SELECT '{text}' AS text",
        "CREATE SCHEMA s{n}; COMMENT ON SCHEMA s{n} IS '{text}'",
    ],
    ids=["views", "comments"],
)
def test_one_user_leaves_room_in_the_catalog_for_the_others(launch, monkeypatch, statement):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    cluster = team.set_up(launch(workers=1, memory="128MiB"), team.TABLES, "GRANT CREATE ON DATABASE seamline TO ana")
    ana, numbers = team.log_in(cluster, "ana"), iter(range(200))
    for size in 200_000, 20_000:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            for n in numbers:
                ana.execute(statement.format(n=n, text="x" * size))
    bob = team.log_in(cluster, "bob")
    bob.execute(f"CREATE VIEW bob.v AS SELECT '{'x' * 100_000}' AS text")
    assert bob.execute("SELECT length(text) FROM bob.v").fetchall() == [(100_000,)]
