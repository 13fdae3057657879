"""SQL's functions, types and clauses, compared with PostgreSQL."""
