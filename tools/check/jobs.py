"""Runs commands side by side, the longest first, and reports each with its time."""

from __future__ import annotations

import json
import os
import subprocess
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

from .. import shares

ROOT = Path(__file__).resolve().parents[2]
OUT = ROOT / "target" / "check"
TIMES = Path(__file__).with_name("seconds.json")
# A job that has not been timed yet starts early, in case it is long.
UNKNOWN_S = 60
LIMIT_S = 3600
SHOWN_LINES = 150
CORES_PER_CLUSTER = 3


@dataclass(frozen=True)
class Job:
    name: str
    command: Sequence[str]
    directory: Path = ROOT
    # It waits for no real clock, so it may run on whatever the other jobs leave idle.
    patient: bool = False


@dataclass(frozen=True)
class Result:
    job: Job
    passed: bool
    seconds: float
    cpu_seconds: float
    output: Path

    def report(self) -> str:
        word = "pass" if self.passed else "FAIL"
        line = f"{word} {self.seconds:6.1f} s, {self.cpu_seconds:6.1f} s of CPU  {self.job.name}"
        if self.passed:
            return line
        printed = self.output.read_text(encoding="utf-8", errors="replace").splitlines()
        return "\n".join([line, *printed[-SHOWN_LINES:], f"All of it is in {self.output}"])


def run(job: Job) -> Result:
    output = OUT / f"{job.name.replace('/', '-')}.txt"
    output.parent.mkdir(parents=True, exist_ok=True)
    command = ["timeout", "--foreground", "--verbose", "--kill-after=30", str(LIMIT_S)]
    command += ["nice", "-n", "19"] if job.patient else []
    start = time.monotonic()
    with open(output, "wb") as file:
        process = subprocess.Popen(
            [*command, *job.command],
            cwd=job.directory,
            stdin=subprocess.DEVNULL,
            stdout=file,
            stderr=subprocess.STDOUT,
        )
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    cpu_seconds = usage.ru_utime + usage.ru_stime
    return Result(job, process.returncode == 0, time.monotonic() - start, cpu_seconds, output)


def run_all(jobs: Iterable[Job], cores_each: int = CORES_PER_CLUSTER) -> list[Result]:
    """Gives each job that is not patient cores of its own. The patient ones give way to those."""
    cores = len(os.sched_getaffinity(0))
    known = _known_seconds()
    pinned = shares.pool(cores_each)
    # With few cores a patient job would get none for minutes, so it takes its turn instead.
    floating = ThreadPoolExecutor(cores * 5 // 8) if cores >= 2 * cores_each else pinned
    results = []
    try:
        longest_first = sorted(jobs, key=lambda job: -known.get(job.name, UNKNOWN_S))
        running = [(floating if j.patient else pinned).submit(run, j) for j in longest_first]
        for done in as_completed(running):
            results.append(done.result())
            print(results[-1].report(), flush=True)
    finally:
        pinned.shutdown(cancel_futures=True)
        floating.shutdown(cancel_futures=True)
    return results


def record(results: Iterable[Result]) -> None:
    seconds = {result.job.name: round(result.seconds) for result in results}
    TIMES.write_text(json.dumps(seconds, indent=0, sort_keys=True) + "\n", encoding="utf-8")


def _known_seconds() -> dict[str, int]:
    return json.loads(TIMES.read_text(encoding="utf-8"))
