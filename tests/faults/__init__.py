"""Nodes, disks, clocks and networks that fail."""
