"""A cluster with a sink to an Iceberg table, and that table's readers."""

from collections import Counter

from pyarrow.fs import FileSelector, S3FileSystem

from .catalog_front import CatalogFront
from .cluster import patiently
from .iceberg import CatalogBucket
from .waiting import until

UNAVAILABLE = 503, b"{}"
ALL_ROWS = "a sink writes all rows"


def bag(rows):
    return Counter(tuple(tuple(it) if isinstance(it, list) else it for it in row) for row in rows)


class Lake:
    """A warehouse, and the table `shop.v` in it."""

    def __init__(self, stack, launch):
        self.bucket, self._launch = stack.enter_context(CatalogBucket()), launch
        self.front = stack.enter_context(CatalogFront(self.bucket.address))
        self.catalog = self.bucket.pyiceberg
        self.s3 = S3FileSystem(endpoint_override=f"http://127.0.0.1:{self.bucket.port}", anonymous=True)

    def launch(self, **flags):
        places = ["s3://warehouse", self.front.address]
        flags = {"workers": 2, "external": places, "environment": self.bucket.flags()["environment"]} | flags
        self.cluster = self._launch(**flags)
        return self.cluster

    def sink(self, name="s", of="v", **options):
        given = {"connector": "iceberg", "catalog": self.front.address, "warehouse": "s3://warehouse"}
        given |= {"table": "shop.v", "primary_key": "id", "commit_interval": "50 ms"} | options
        listed = ", ".join(f"{option} = '{value}'" for option, value in given.items() if value is not None)
        return f"CREATE SINK {name} FROM {of} WITH ({listed})"

    def start(self, rows=1000, **options):
        """The sink is of a view of the table `t`."""
        self.cluster.sql(
            "CREATE TABLE t (id int PRIMARY KEY, n bigint, note text)",
            f"INSERT INTO t SELECT i, 0, md5(i::text) FROM generate_series(1, {rows}) i",
            "CREATE MATERIALIZED VIEW v AS SELECT * FROM t WHERE n >= 0",
        )
        self.cluster.await_ready("v")
        self.cluster.sql(self.sink(**options))
        self.settle()

    def table(self):
        return self.catalog.load_table("shop.v")

    def rows(self, snapshot=None, **scan):
        return bag(row.values() for row in self.table().scan(snapshot_id=snapshot, **scan).to_arrow().to_pylist())

    def snapshots(self):
        return sorted(self.table().snapshots(), key=lambda it: it.sequence_number)

    def versions(self):
        """The snapshots, but for those that only have their parents' rows in other files."""
        return [it for it in self.snapshots() if it.summary.operation.value != "replace"]

    def commit(self, statement):
        """Runs it, and waits for the sink's commit."""
        before = self.table().current_snapshot().summary["seamline.epoch"]
        patiently(self.cluster.sql, statement)
        until(lambda: self.table().current_snapshot().summary["seamline.epoch"] != before, "the sink has committed")

    def live_rows(self):
        """By the current snapshot's summary."""
        summaries = [it.summary for it in self.snapshots()]
        return summaries and int(summaries[-1]["total-records"]) - int(summaries[-1]["total-position-deletes"])

    def settle(self, view="v"):
        """Waits until pyiceberg reads the view's rows, and returns those."""
        expected = bag(patiently(self.cluster.sql, f"SELECT * FROM {view}"))
        until(lambda: self.table().current_snapshot() and self.rows() == expected, "the table has the view's rows")
        return expected

    def check_all_readers(self, view="v"):
        expected = self.settle(view)
        with self.bucket.duckdb() as duckdb:
            assert bag(duckdb.sql("SELECT * FROM lake.shop.v").fetchall()) == expected
        assert bag(self.copied(view)) == expected

    def copied(self, view):
        options = f"FORMAT iceberg, CATALOG '{self.front.address}', WAREHOUSE 's3://warehouse'"
        return self.cluster.sql(
            "DROP TABLE IF EXISTS copied",
            f"CREATE TABLE copied AS SELECT * FROM {view} WHERE false",
            f"COPY copied FROM 'shop.v' ({options})",
            "SELECT * FROM copied",
        )

    def read(self, path):
        with self.s3.open_input_file(path.removeprefix("s3://")) as file:
            return file.read()

    def write(self, path, contents):
        with self.s3.open_output_stream(path.removeprefix("s3://")) as file:
            file.write(contents)

    def delete(self, path):
        self.s3.delete_file(path.removeprefix("s3://"))

    def data_files(self):
        return [task.file.file_path for task in self.table().scan().plan_files()]

    def stored(self):
        """The names of the sink's files."""
        files = self.s3.get_file_info(FileSelector("warehouse/shop/v", recursive=True))
        return {file.base_name for file in files if file.base_name.startswith("seamline-")}

    def needed(self):
        """The names of all snapshots' files."""
        while True:
            table = self.table()
            try:
                return self._files_of(table)
            except OSError:
                # Unless a snapshot has expired meanwhile.
                if self.table().metadata_location == table.metadata_location:
                    raise

    @staticmethod
    def _files_of(table):
        paths = set()
        for snapshot in table.snapshots():
            paths.add(snapshot.manifest_list)
            for manifest in snapshot.manifests(table.io):
                paths |= {
                    manifest.manifest_path,
                    *(it.data_file.file_path for it in manifest.fetch_manifest_entry(table.io)),
                }
        return {path.rpartition("/")[2] for path in paths}

    def await_down(self, saying, cluster=None):
        query = "SELECT coalesce(error, '') FROM seamline.sinks WHERE name = 's'"
        until(lambda: saying in (cluster or self.cluster).value(query), f"the sink says: {saying}")

    def full_writes(self):
        return len(self.cluster.logged(ALL_ROWS))
