"""How long the lab's machine kept each process waiting for a core, as its kernel counted."""

from __future__ import annotations

import bisect
import math
from collections import defaultdict

from .record import Record, seconds

# The usual time between two of the lab's looks, and the most that one takes.
LOOK_S = 0.2
# Waits count only this near to one that took half the time between two looks, or a whole `LOOK_S`.
NEAR_S = 2.0


class Starvation:
    def __init__(self, record: Record) -> None:
        self._looks = [*sorted({seconds(row["time_ns"]) for row in record.health}), math.inf]
        self._waits: dict[str, list[tuple[float, float]]] = defaultdict(list)
        for row in (row for row in record.health if row["finding"] == "starved"):
            wait = seconds(row["waited_ns"]) if "waited_ns" in row else LOOK_S
            self._waits[row["subject"]].append((seconds(row["time_ns"]), wait))

    def starves(self, process: str, start: float, end: float) -> bool:
        """Whether a process was short of cores around a span. Any machine has small waits."""
        last_look = self._looks[bisect.bisect_left(self._looks, end + NEAR_S)]
        for time, wait in self._waits.get(process, ()):
            earlier = bisect.bisect_left(self._looks, time)
            since = time - self._looks[earlier - 1] if earlier else LOOK_S
            if start - NEAR_S <= time <= last_look and wait >= min(since / 2, LOOK_S):
                return True
        return False

    def of(self, process: str, start: float, end: float) -> float:
        """The most by which waits can have delayed a process in a span.

        That is what it waited then, and the backlog from before, which it works off in between.
        """
        start -= LOOK_S
        last_look = self._looks[bisect.bisect_left(self._looks, end)]
        backlog, as_of, within = 0.0, start, 0.0
        for time, wait in self._waits.get(process, ()):
            if time < start:
                backlog = max(0, backlog - max(0, time - wait - as_of)) + wait
                as_of = time
            elif time <= last_look or time - wait < end:
                within += wait  # The kernel counts a wait once it is over.
        return max(0, backlog - (start - as_of)) + within

    def of_status(self, desk: str, start: float, end: float) -> float:
        """Likewise for a desk's status, which waits for the desk and then for the slowest node."""
        nodes = (name for name in self._waits if name != "exchange" and not name.endswith(".desk"))

        def delay(process: str) -> float:
            return self.of(process, start, end) if self.starves(process, start, end) else 0

        return delay(desk) + max(map(delay, nodes), default=0)

    def deadline(self, start: float, limit: float) -> float:
        """When the slowest node has had `limit` of time in which it did not wait for a core."""
        due = start + limit
        while (later := start + limit + self.of_status("exchange", start, due)) > due:
            due = later
        return due
