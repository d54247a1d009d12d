"""Runs commands side by side, the longest first, and reports each with its time."""

from __future__ import annotations

import json
import os
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path

from .. import shares

ROOT = Path(__file__).resolve().parents[2]
OUT = ROOT / "target" / "check"
TIMES = Path(__file__).with_name("seconds.json")
# A job that has not been timed yet starts early and gets cores of its own, in case it is long.
UNKNOWN_S = 60
# On 8 cores, a patient job can wait for most of an hour.
LIMIT_S = 4800
SHOWN_LINES = 150
CORES_PER_CLUSTER = 3
CORES_PER_LIGHT_JOB = 4
# What the patient jobs' heaps may add up to. The clusters beside them take about 9 GB.
PATIENT_HEAPS_GB = 17


class Kind(Enum):
    CLUSTER = auto()  # It starts nodes, so it gets cores of its own.
    LIGHT = auto()  # It has a real clock but little work, so it runs on any core.
    PATIENT = auto()  # It waits for no real clock, so it runs on what the others leave idle.


@dataclass(frozen=True)
class Job:
    name: str
    command: Sequence[str]
    directory: Path = ROOT
    kind: Kind = Kind.CLUSTER
    cores: int = CORES_PER_CLUSTER
    heap_gb: int = 0


@dataclass(frozen=True)
class Result:
    job: Job
    passed: bool
    seconds: float
    cpu_seconds: float
    # That of its largest process.
    peak_gb: float
    output: Path

    def report(self) -> str:
        word = "pass" if self.passed else "FAIL"
        line = f"{word} {self.seconds:6.1f} s, {self.cpu_seconds:6.1f} s of CPU"
        line += f", {self.peak_gb:4.1f} GB  {self.job.name}"
        if self.passed:
            return line
        printed = self.output.read_text(encoding="utf-8", errors="replace").splitlines()
        return "\n".join([line, *printed[-SHOWN_LINES:], f"All of it is in {self.output}"])


def run(job: Job) -> Result:
    output = OUT / f"{job.name.replace('/', '-')}.txt"
    output.parent.mkdir(parents=True, exist_ok=True)
    command = ["timeout", "--foreground", "--verbose", "--kill-after=30", str(LIMIT_S)]
    command += ["nice", "-n", "19"] if job.kind is Kind.PATIENT else []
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
    seconds = time.monotonic() - start
    return Result(job, process.returncode == 0, seconds, cpu_seconds, usage.ru_maxrss / 2**20, output)


class Heaps:
    """Holds a job back until its heap fits beside those of the running ones."""

    def __init__(self, total_gb: int) -> None:
        self._free_gb = total_gb
        self._changed = threading.Condition()

    @contextmanager
    def room(self, heap_gb: int) -> Iterator[None]:
        with self._changed:
            self._changed.wait_for(lambda: self._free_gb >= heap_gb)
            self._free_gb -= heap_gb
        try:
            yield
        finally:
            with self._changed:
                self._free_gb += heap_gb
                self._changed.notify_all()


def run_all(jobs: Iterable[Job]) -> list[Result]:
    """Gives each cluster cores of its own, the narrow ones first. The rest run beside them."""
    cores = len(os.sched_getaffinity(0))
    queue = sorted(jobs, key=lambda job: -usual_seconds(job.name))
    # With few cores a patient job would get none for minutes, so every job takes its turn instead.
    floaters = [job for job in queue if job.kind is not Kind.CLUSTER and cores >= 2 * job.cores]
    others = [job for job in queue if job not in floaters]
    heaps = Heaps(PATIENT_HEAPS_GB)

    def run_patiently(job: Job) -> Result:
        with heaps.room(job.heap_gb):
            return _run_and_report(job)

    with ExitStack() as pools:

        def closing(pool: ThreadPoolExecutor) -> ThreadPoolExecutor:
            pools.callback(pool.shutdown, cancel_futures=True)
            return pool

        light = closing(ThreadPoolExecutor(max(1, cores // CORES_PER_LIGHT_JOB))).map(
            _run_and_report, [job for job in floaters if job.kind is Kind.LIGHT]
        )
        patient = closing(ThreadPoolExecutor(cores)).map(
            run_patiently, [job for job in floaters if job.kind is Kind.PATIENT]
        )
        results: list[Result] = []
        for width in sorted({job.cores for job in others}):
            pinned = closing(shares.pool(width))
            results += pinned.map(_run_and_report, [job for job in others if job.cores == width])
        return [*results, *light, *patient]


def _run_and_report(job: Job) -> Result:
    result = run(job)
    print(result.report() + "\n", end="", flush=True)
    return result


def record(results: Iterable[Result]) -> None:
    seconds = {result.job.name: round(result.seconds) for result in results}
    TIMES.write_text(json.dumps(seconds, indent=0, sort_keys=True) + "\n", encoding="utf-8")


def usual_seconds(name: str) -> int:
    return json.loads(TIMES.read_text(encoding="utf-8")).get(name, UNKNOWN_S)
