"""Divides the cores between jobs that run side by side."""

import os
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise


def pool(cores_each: int, jobs: int | None = None) -> ThreadPoolExecutor:
    """A thread's processes inherit its cores, so one cluster's start cannot starve another."""
    cores = sorted(os.sched_getaffinity(0))
    jobs = jobs or max(1, len(cores) // cores_each)
    edges = [job * len(cores) // jobs for job in range(jobs + 1)]
    shares = [cores[start:end] or cores for start, end in pairwise(edges)]
    return ThreadPoolExecutor(jobs, initializer=lambda: os.sched_setaffinity(0, shares.pop()))
