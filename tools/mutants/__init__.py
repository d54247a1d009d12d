"""Drops one rule at a time from a copy of the code, and shows that a check notices."""
