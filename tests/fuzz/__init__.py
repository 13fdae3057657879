"""Random schemas, changes and queries, from a seed. PostgreSQL judges the answers."""

from .queries import Queries, View
from .schema import Schema

__all__ = ["Queries", "Schema", "View"]
