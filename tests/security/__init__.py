"""Logins, rights, and what one user may learn of or take from another."""
