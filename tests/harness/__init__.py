"""What the tests stand on. It reaches Seamline only as a user can: by its command line and stock clients."""

from .cluster import LAGGING_COMMITS, Clock, Cluster, patiently, refused
from .oracle import Oracle, outcome
from .postgres import Postgres, Upstream
from .producer import Delete, Stream, churn, recover
from .tables import Table
from .waiting import PATIENCE_S, in_background, until

__all__ = [
    "LAGGING_COMMITS",
    "PATIENCE_S",
    "Clock",
    "Cluster",
    "Delete",
    "Oracle",
    "Postgres",
    "Stream",
    "Table",
    "Upstream",
    "churn",
    "in_background",
    "outcome",
    "patiently",
    "recover",
    "refused",
    "until",
]
