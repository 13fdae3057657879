"""The store gives back the room of rows that are gone."""

import random

from harness import until


def test_wide_rows_that_an_update_makes_narrow_give_their_room_back(launch):
    cluster, rng = launch(workers=1, threads=1), random.Random(1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, body text)")
    with cluster.connect() as connection, connection.cursor().copy("COPY t FROM STDIN") as copy:
        for key in range(1000):
            copy.write_row((key, rng.randbytes(10_000).hex()))

    def stored_bytes():
        cluster.sql("FLUSH")
        return cluster.value("SELECT rows_bytes FROM seamline.storage WHERE name = 't'")

    before = stored_bytes()
    cluster.sql("UPDATE t SET body = NULL WHERE id < 900")
    until(lambda: stored_bytes() < before / 2, "the old bodies are dropped")
