"""Random schemas, changes and queries, from a seed. Each query has one right answer, which PostgreSQL gives."""

from .queries import Queries
from .schema import Schema

__all__ = ["Queries", "Schema"]
