"""Writes and transactions: their atomicity, isolation and size."""
