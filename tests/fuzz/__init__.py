"""Random schemas, changes and queries, from a seed. PostgreSQL judges the answers."""

import os
from random import Random, SystemRandom

from .queries import Queries, View
from .schema import Schema

__all__ = ["Queries", "Schema", "View", "seeds"]


def seeds(wanted):
    """So many fresh ones, or a range such as `17..20`."""
    if ".." in wanted:
        return range(*map(int, wanted.split("..")))
    # All of pytest's processes must draw the same.
    run = os.environ.get("PYTEST_XDIST_TESTRUNUID")
    first = (Random(run) if run else SystemRandom()).randrange(10**9)
    return range(first, first + int(wanted))
