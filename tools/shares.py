"""Runs shell commands side by side, each on cores of its own, and prints the output of each whole.

Usage: python3 -m tools.shares COMMAND...
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

CORES_PER_CLUSTER = 8


def pool(jobs: int | None = None) -> ThreadPoolExecutor:
    """A thread's processes inherit its cores, so one cluster's start cannot starve another."""
    cores = sorted(os.sched_getaffinity(0))
    jobs = jobs or max(1, len(cores) // CORES_PER_CLUSTER)
    size = len(cores) // jobs
    shares = [cores[job * size : (job + 1) * size] or cores for job in range(jobs)]
    return ThreadPoolExecutor(jobs, initializer=lambda: os.sched_setaffinity(0, shares.pop()))


def _succeeds(command: str) -> bool:
    done = subprocess.run(
        command, shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False
    )
    output = done.stdout.decode(errors="replace")
    print(f"$ {command}\n{output}Exit code {done.returncode}.", flush=True)
    return done.returncode == 0


if __name__ == "__main__":
    with pool() as threads:
        outcomes = list(threads.map(_succeeds, sys.argv[1:]))
    sys.exit(0 if all(outcomes) else 1)
