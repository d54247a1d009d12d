"""How much of a run's cores the host kept from it, as Linux counted. The run's own load is no part."""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Callable, Collection, Sequence
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple, TypeVar

T = TypeVar("T")

# Beyond these shares, a run shows nothing about the product's speed.
MOST_USED_BY_OTHERS = 0.15
MOST_STOLEN_IN_A_SECOND = 0.1


class Sample(NamedTuple):
    """Seconds so far: on the clock, and those that the mean core worked or lost to a hypervisor."""

    time: float
    busy: float
    stolen: float


def sample(stat: str, cores: Collection[int], now: float) -> Sample:
    names = {f"cpu{core}" for core in cores}
    rows = [row for row in map(str.split, stat.splitlines()) if row and row[0] in names]
    unit = os.sysconf("SC_CLK_TCK") * len(cores)
    busy = sum(int(ticks) for row in rows for ticks in row[1:4])
    return Sample(now, busy / unit, sum(int(row[8]) for row in rows) / unit)


def withheld(samples: Sequence[Sample], own_seconds_a_core: float) -> str:
    """Says what the host took, if that was too much."""
    first, last = samples[0], samples[-1]
    others = (last.busy - first.busy - own_seconds_a_core) / (last.time - first.time)
    stolen = max((b.stolen - a.stolen) / max(1, b.time - a.time) for a, b in pairwise(samples))
    if stolen > MOST_STOLEN_IN_A_SECOND:
        return f"the hypervisor took {stolen:.0%} of its cores for a second"
    return f"other work took {others:.0%} of its cores" if others > MOST_USED_BY_OTHERS else ""


def watched(work: Callable[[], T]) -> tuple[T, str]:
    """Does work whose processes all end with it, and returns what was `withheld` meanwhile."""
    cores, done = os.sched_getaffinity(0), threading.Event()

    def look() -> Sample:
        return sample(Path("/proc/stat").read_text(encoding="ascii"), cores, time.monotonic())

    def watch() -> None:
        while not done.wait(1):
            samples.append(look())

    samples, before, watcher = [look()], sum(os.times()[:4]), threading.Thread(target=watch)
    watcher.start()
    try:
        result = work()
    finally:
        done.set()
        watcher.join()
    return result, withheld([*samples, look()], (sum(os.times()[:4]) - before) / len(cores))
