"""Builds once, and runs every check from queues that keep all cores busy."""
