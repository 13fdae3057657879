"""Makes `definitions/SEAM0027.tar.xz`: a store with definitions that only earlier releases could make.

python -m stores.definitions FIRST_RELEASES_BINARY BINARY_OF_FORMAT_27
"""

import os
import sys
import tarfile
from pathlib import Path

import harness.cluster
from harness import Cluster, patiently, team

ARCHIVE = Path(__file__).with_name("definitions") / "SEAM0027.tar.xz"
PROMOTION = "ALTER USER ana ROLE admin;"
LONGEST = "a" * 63

#: Views of the first release, on relations that have gained columns since.
ON_SYSTEM_VIEWS = """CREATE VIEW roles AS SELECT * FROM pg_roles WHERE rolname = 'seamline';
    CREATE VIEW methods AS SELECT *, amtype = 't' AS is_for_tables FROM pg_am"""

#: What Ana defines in format 27.
OF_ANA = [
    f"CREATE TABLE ana.{LONGEST} (id int, amount text)",
    f"CREATE VIEW ana.moved AS SELECT * FROM ana.{LONGEST} AS t",
    f'CREATE VIEW ana."x.{LONGEST[2:]}" AS SELECT * FROM pay',
    f'ALTER TABLE ana.{LONGEST} SET SCHEMA "ana.x"',
    "CREATE MATERIALIZED VIEW ana.stolen AS SELECT * FROM ana.moved",
    f"CREATE VIEW ana.noted AS SELECT $1$; {PROMOTION} $1$ AS note",
    f"CREATE MATERIALIZED VIEW ana.kept AS SELECT $1$; {PROMOTION} $1$ AS note FROM orders",
    f"CREATE TABLE ana.notes (id int, note text DEFAULT $1$); {PROMOTION} ($1$)",
    f"CREATE FUNCTION ana.f() RETURNS pg_catalog.int4(') RETURN NULL; {PROMOTION} --[') RETURN NULL",
]


def make(first, later):
    os.environ["PGPASSWORD"] = team.PASSWORD
    harness.cluster.BINARY = first
    with Cluster(workers=2) as cluster:
        cluster.sql(ON_SYSTEM_VIEWS)
        cluster.kill()
        harness.cluster.BINARY = later
        cluster.start()
        patiently(cluster.sql, "CREATE VIEW later_methods AS SELECT *, amtype = 't' AS is_for_tables FROM pg_am")
        ana = team.log_in(team.set_up(cluster, team.TABLES), "ana")
        for statement in OF_ANA:
            ana.execute(statement)
        cluster.kill()
        cluster.nodes.clear()
        ARCHIVE.parent.mkdir(exist_ok=True)
        with tarfile.open(ARCHIVE, "w:xz") as archive:
            for name in "store", "key":
                archive.add(cluster.folder / name, name)


if __name__ == "__main__":
    make(*map(Path, sys.argv[1:]))
