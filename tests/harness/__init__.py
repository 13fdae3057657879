"""What the tests stand on. It reaches Seamline only as a user can: by its command line and stock clients."""

from .cluster import LAGGING_COMMITS, RESUME_S, Clock, Cluster, patiently, refused, seamline, seconds_until
from .marks import known_issue, shows_bug
from .oracle import Oracle, outcome
from .postgres import Postgres, Upstream
from .producer import Delete, Stream, churn, recover
from .tables import Table
from .waiting import PATIENCE_S, in_background, until

__all__ = [
    "LAGGING_COMMITS",
    "PATIENCE_S",
    "RESUME_S",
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
    "known_issue",
    "outcome",
    "patiently",
    "recover",
    "refused",
    "seamline",
    "seconds_until",
    "shows_bug",
    "until",
]
