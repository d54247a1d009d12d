"""Divides the cores between jobs that run side by side."""

import os
from concurrent.futures import ThreadPoolExecutor


def pool(cores_each: int, jobs: int | None = None) -> ThreadPoolExecutor:
    """A thread's processes inherit its cores, so one cluster's start cannot starve another."""
    cores = sorted(os.sched_getaffinity(0))
    jobs = jobs or max(1, len(cores) // cores_each)
    size = len(cores) // jobs
    shares = [cores[job * size : (job + 1) * size] or cores for job in range(jobs)]
    return ThreadPoolExecutor(jobs, initializer=lambda: os.sched_setaffinity(0, shares.pop()))
