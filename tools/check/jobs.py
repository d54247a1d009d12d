"""Runs commands side by side, the longest first, and reports each with its time."""

from __future__ import annotations

import json
import os
import subprocess
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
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
    cores: int = CORES_PER_CLUSTER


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


def run_all(jobs: Iterable[Job]) -> list[Result]:
    """Gives each job that is not patient cores of its own, the narrow ones first.

    The patient ones run beside them all, and give way.
    """
    cores = len(os.sched_getaffinity(0))
    known = _known_seconds()
    queue = sorted(jobs, key=lambda job: -known.get(job.name, UNKNOWN_S))
    # With few cores a patient job would get none for minutes, so it takes its turn instead.
    floaters = [job for job in queue if job.patient and cores >= 2 * job.cores]
    others = [job for job in queue if job not in floaters]
    results = []
    with ExitStack() as pools:
        floating = ThreadPoolExecutor(max(1, cores * 5 // 8))
        pools.callback(floating.shutdown, cancel_futures=True)
        floated = floating.map(_run_and_report, floaters)
        for width in sorted({job.cores for job in others}):
            pinned = shares.pool(width)
            pools.callback(pinned.shutdown, cancel_futures=True)
            results += pinned.map(_run_and_report, [job for job in others if job.cores == width])
        return [*results, *floated]


def _run_and_report(job: Job) -> Result:
    result = run(job)
    print(result.report() + "\n", end="", flush=True)
    return result


def record(results: Iterable[Result]) -> None:
    seconds = {result.job.name: round(result.seconds) for result in results}
    TIMES.write_text(json.dumps(seconds, indent=0, sort_keys=True) + "\n", encoding="utf-8")


def _known_seconds() -> dict[str, int]:
    return json.loads(TIMES.read_text(encoding="utf-8"))
