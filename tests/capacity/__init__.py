"""Freshness, overload and memory: what happens near a cluster's limits."""
