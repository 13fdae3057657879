"""Loads Delta Lake and Iceberg tables, and gives their rows in a form that can be compared with their own readers'."""

from psycopg.rows import dict_row


class Loader:
    """A cluster, and the notices of its last load."""

    def __init__(self, cluster):
        self.cluster, self.notices = cluster, []

    def load(self, columns, path, options, listed=""):
        """The rows of a new table `t` with these columns, by their `id`."""
        self.cluster.sql("DROP TABLE IF EXISTS t", f"CREATE TABLE t ({columns})")
        with self.cluster.connect() as connection:
            self.notices.clear()
            connection.add_notice_handler(lambda notice: self.notices.append(notice.message_primary))
            count = connection.execute(f"COPY t {listed} FROM '{path}' ({options})").rowcount
            rows = connection.cursor(row_factory=dict_row).execute("SELECT * FROM t").fetchall()
        assert count == len(rows)
        return by_id(rows)


def by_id(rows):
    """Dictionaries, or an Arrow table's rows as such."""
    rows = rows if isinstance(rows, list) else rows.to_pylist(maps_as_pydicts="strict")
    return sorted(rows, key=lambda row: row.get("id", 0))
