"""Says where the slowest orders of a run waited, and what its first fault cost.

python3 PATH/timeline.py RUN_DIRECTORY

All figures are in ms. Stages are in the order of stages.csv, and times count from the fault if there is one.
"""

import csv
import sys
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

SETTLED_MS = 1000
BEAT_MS = 25


class Order(NamedTuple):
    cause_ms: float
    lane: str
    worker: str
    stages_ms: list[float]

    @property
    def wait_ms(self) -> float:
        return sum(self.stages_ms)

    def __str__(self) -> str:
        return f"@{self.cause_ms:.0f} L{self.lane}w{self.worker} {self.wait_ms:.0f}=" + "+".join(f"{ms:.0f}" for ms in self.stages_ms)


def rows(run: Path, table: str) -> list[dict[str, str]]:
    with (run / f"{table}.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def spread(values: list[float]) -> str:
    ranked = sorted(values)
    return f"{ranked[len(ranked) // 2]:.1f}/{ranked[len(ranked) * 99 // 100]:.1f}"


def episodes(orders: list[Order], count: int, apart_ms: float) -> list[Order]:
    """Returns the slowest orders of which no two in a lane are near in time."""
    found: list[Order] = []
    for order in sorted(orders, key=lambda each: -each.wait_ms):
        if len(found) < count and all(order.lane != o.lane or abs(order.cause_ms - o.cause_ms) > apart_ms for o in found):
            found.append(order)
    return sorted(found)


def beat(orders: list[Order]) -> str:
    """Finds the part of each second that has most of the slowest orders, as a burst would, and times the others."""
    slowest = sorted(orders, key=lambda each: -each.wait_ms)[: len(orders) // 100 + 1]
    count, start = max((sum((order.cause_ms - ms) % 1000 < BEAT_MS for order in slowest), ms) for ms in range(1000))
    others = [order.wait_ms for order in orders if (order.cause_ms - start) % 1000 >= BEAT_MS]
    return f"{count} of the {len(slowest)} slowest are in the same {BEAT_MS} ms of each second; the rest of it: {spread(others or [0])}"


def main(run: Path) -> None:
    faults = rows(run, "faults")
    zero_ns = int(faults[0]["time_ns"]) if faults else 0

    def since(time_ns: str) -> float:
        return (int(time_ns) - zero_ns) / 1e6

    places = {row["strategy"]: (row["lane"], row["worker"]) for row in rows(run, "strategies")}
    orders = [
        Order(since(row["cause_time_ns"]), *places[row["strategy"]], [int(ns) / 1e6 for ns in list(row.values())[3:]])
        for row in rows(run, "stages")
    ]
    if not faults:
        print("slowest:", *episodes(orders, 6, 100), sep=" | ")
        print(beat(orders))
        return
    fences = defaultdict(list)
    longest: dict[tuple[str, str], tuple[float, float]] = {}
    for row in rows(run, "exchange"):
        lane, worker = places[row["strategy"]]
        if row["event"] == "fence" and 0 < since(row["time_ns"]) < SETTLED_MS:
            fences[lane, worker].append(since(row["time_ns"]))
        elif row["cause"] == "tick" and abs(cause_ms := since(row["cause_time_ns"])) < SETTLED_MS:
            longest[lane, worker] = max(longest.get((lane, worker), (0, 0)), (since(row["time_ns"]) - cause_ms, cause_ms))
    print("fences:", *(f"L{lane}w{w} {min(times):.0f}-{max(times):.0f}" for (lane, w), times in sorted(fences.items())))
    print("longest:", *(f"L{lane}w{w} {wait:.0f}@{cause:.0f}" for (lane, w), (wait, cause) in sorted(longest.items())))
    print("slowest:", *episodes([order for order in orders if order.cause_ms > -50], 8, 40), sep=" | ")
    for lane in sorted({order.lane for order in orders}):
        if later := [order for order in orders if order.lane == lane and order.cause_ms > SETTLED_MS]:
            stages = zip(*(order.stages_ms for order in later), strict=True)
            print(f"L{lane} down {spread([order.wait_ms for order in later])}:", *(spread(list(stage)) for stage in stages))
    print(beat([order for order in orders if order.cause_ms > SETTLED_MS]))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
