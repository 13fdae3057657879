"""Iceberg's writers: pyiceberg and DuckDB, and SeaweedFS's REST catalog for both."""

import importlib
import json
import os
import urllib.request
from pathlib import Path

import duckdb
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog

from .bucket import Bucket, is_listening
from .waiting import until

# Otherwise pyarrow frames its uploads, and a SeaweedFS without logins stores the frames too.
os.environ.setdefault("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required")


def local_catalog(folder):
    """Its tables are in `folder/shop`."""
    catalog = SqlCatalog("local", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace_if_not_exists("shop")
    return catalog


def duckdb_with_iceberg():
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    for name in "avro", "httpfs", "iceberg":
        package = Path(importlib.import_module(f"duckdb_extension_{name}").__path__[0])
        connection.load_extension(str(next(package.rglob("*.duckdb_extension"))))
    return connection


class CatalogBucket(Bucket):
    """The warehouse `s3://warehouse`, with the namespace `shop`."""

    has_catalog = True

    def __enter__(self):
        super().__enter__()
        self.address = f"http://127.0.0.1:{self.catalog_port}"
        headers = {"X-Amz-Target": "S3Tables.CreateTableBucket", "Content-Type": "application/x-amz-json-1.1"}
        body = json.dumps({"name": "warehouse"}).encode()
        urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{self.port}/", body, headers))
        until(lambda: is_listening(self.catalog_port), "the catalog listens")
        storage = {"s3.endpoint": f"http://127.0.0.1:{self.port}", "s3.region": "us-east-1", "s3.anonymous": "true"}
        self.pyiceberg = RestCatalog(
            "rest", uri=self.address, warehouse="s3://warehouse", auth={"type": "noop"}, **storage
        )
        self.pyiceberg.create_namespace("shop")
        return self

    def duckdb(self):
        """A connection in which the warehouse is `lake`."""
        connection = duckdb_with_iceberg()
        connection.sql(f"CREATE SECRET (TYPE s3, ENDPOINT '127.0.0.1:{self.port}', URL_STYLE 'path', USE_SSL false)")
        connection.sql(f"""ATTACH 's3://warehouse' AS lake
            (TYPE iceberg, ENDPOINT '{self.address}', AUTHORIZATION_TYPE 'none', ACCESS_DELEGATION_MODE 'none')""")
        return connection
