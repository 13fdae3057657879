"""Loads and exports of files and lakehouse tables."""
