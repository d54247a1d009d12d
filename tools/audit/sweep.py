"""Makes each link, disk and process slow in turn, and holds the orders' waits to tight limits."""

from __future__ import annotations

import math
import zlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

from . import availability
from .faults import SITES, Fault
from .record import Record
from .scenario import Scenario, Table, under_load

LEVELS_MS = (5, 20, 50, 100, 300, 1000)
RISING_MS = (5, 10, 20, 30, 50, 75, 100, 150, 200, 300, 500, 1000)
ONSET_S = 4.0
HOLD_S = 5.0
RISING_STEP_S = 0.75
# The run goes on for this long after the part is well again, to show the way back too.
AFTER_S = 3.0
LONGEST_WAIT_S = 0.25
SETTLED_AFTER_S = 1.0
P99_MARGIN_S = 0.005
# A machine that adds more to p99 than this is too noisy for a sweep, and gets no more allowance.
MOST_FOR_THE_MACHINE_S = 0.025
# Before this, the nodes' code is still being compiled.
WARM_S = 2.0
# What a process that is steadily slow runs between two stops.
BETWEEN_STOPS_S = 0.005

# Gives a part's faults from a site, its slowness, whether that comes and goes, and a span.
Part = Callable[[str, float, bool, float, float], list[Fault]]


def _name(node: str, site: str) -> str:
    """`site`, `log` and `worker` stand for the site in turn, and `other` for its opposite."""
    other = SITES[1 - SITES.index(site)]
    names = {"site": site, "other": other, "log": f"{site}.log", "worker": f"{site}.worker1"}
    return names.get(node, node)


def _period(slowness: float) -> float:
    return max(0.5, 2 * slowness)


def _links(*links: tuple[str, str]) -> Part:
    def faults(site: str, add: float, fitful: bool, start: float, end: float) -> list[Fault]:
        steady = [
            Fault("delay", _name(a, site), start, end, _name(b, site), amount=add) for a, b in links
        ]
        hiccups = [replace(f, do="hiccup", one_way=True, every=_period(add)) for f in steady]
        return hiccups if fitful else steady

    return faults


def _disk(node: str) -> Part:
    def faults(site: str, add: float, fitful: bool, start: float, end: float) -> list[Fault]:
        spell = max(add, 0.1) if fitful else end - start
        count = math.ceil((end - start) / _period(add)) if fitful else 1
        starts = (start + n * _period(add) for n in range(count))
        return [Fault("slow-disk", _name(node, site), t, t + spell, amount=add) for t in starts]

    return faults


def _process(node: str) -> Part:
    def faults(site: str, add: float, fitful: bool, start: float, end: float) -> list[Fault]:
        every = _period(add) if fitful else add + BETWEEN_STOPS_S
        return [Fault("stutter", _name(node, site), start, end, amount=add, every=every)]

    return faults


def _parts() -> Iterator[tuple[str, Part]]:
    yield "site-to-other", _links(("site", "other"))
    yield "site-and-other", _links(("site", "other"), ("other", "site"))
    for one, other in (
        ("site", "witness"), ("site", "exchange"), ("log", "exchange"), ("worker", "exchange"),
        ("log", "worker"),
    ):  # fmt: skip
        yield f"{one}-to-{other}", _links((one, other))
        yield f"{other}-to-{one}", _links((other, one))
        yield f"{one}-and-{other}", _links((one, other), (other, one))
    yield "exchange-to-both", _links(("exchange", "site"), ("exchange", "other"))
    for node in ("log", "worker", "witness"):
        yield f"disk-of-{node}", _disk(node)
    for node in ("site", "log", "worker", "witness"):
        yield f"process-of-{node}", _process(node)


def _cases() -> Iterator[tuple[str, list[Fault]]]:
    """The sites take turns, since the layout is the same seen from either."""
    end = ONSET_S + HOLD_S
    for name, part in _parts():
        for n, ms in enumerate(LEVELS_MS):
            yield f"{name}-steady-{ms}ms", part(SITES[n % 2], ms / 1000, False, ONSET_S, end)
            yield f"{name}-fitful-{ms}ms", part(SITES[1 - n % 2], ms / 1000, True, ONSET_S, end)
        steps = ((ONSET_S + n * RISING_STEP_S, ms / 1000) for n, ms in enumerate(RISING_MS))
        rising = (part("north", add, False, at, at + RISING_STEP_S) for at, add in steps)
        yield f"{name}-rising", [fault for step in rising for fault in step]
    far = _links(("other", "witness"), ("witness", "other"))
    for n, ms in enumerate((20, 50, 100, 150)):
        # The link's own round trip is 10 ms.
        site, add = SITES[n % 2], (ms - 10) / 2000
        yield (
            f"witness-{ms}ms-away",
            [Fault("kill", site, ONSET_S), *far(site, add, False, ONSET_S, end)],
        )


def swept(cluster: Table, ticks_per_second: int) -> Iterator[Scenario]:
    """Each case has a cluster of its own, which has not yet learnt to avoid the slow part."""
    for name, faults in _cases():
        yield _scenario(f"sweep-{name}", faults, cluster, ticks_per_second)


def untimed(cluster: Table, ticks_per_second: int) -> Iterator[Scenario]:
    """A few cases for any machine: seconds of slowness and of patience, and only P9's own limits."""
    parts = dict(_parts())
    for name, site, add in (
        ("site-and-other", "north", 0.4),
        ("log-to-worker", "south", 3.0),
        ("disk-of-log", "north", 3.0),
    ):
        faults = parts[name](site, add, False, 2, 10)
        scenario = _scenario(f"slow-{name}", faults, cluster, ticks_per_second)
        patient = [{**group, "max_age": "5s"} for group in scenario.strategies]
        yield replace(scenario, strategies=patient)


def _scenario(name: str, faults: Sequence[Fault], cluster: Table, ticks: int) -> Scenario:
    duration = max(f.end for f in faults if f.end < math.inf) + AFTER_S
    drawn = under_load(name, zlib.crc32(name.encode()), duration, 1, faults, cluster, ticks)
    rates = [{"from": "0s", "ticks_per_second": ticks, "orders_per_second": 500}]
    tables = {
        "cluster": {"workers_per_site": 1, **cluster},
        "links": {"spin": False},
        "market": {**drawn.tables["market"], "rates": rates},
    }
    return replace(drawn, tables=tables)


def figures(record: Record) -> dict[str, float]:
    """Returns the longest wait beside a healthy way, and how far p99 was above the best way's.

    That is taken from 1 s after the onset until the part is well. The same figure from before the
    onset, which is what this machine adds to any way, is taken off.
    """
    if not record.name.startswith("sweep-"):
        return {}
    onset = min(fault.start for fault in record.faults)
    end = max(fault.end for fault in record.faults if fault.end < math.inf)
    owed = availability.owed(record)
    owed = [w for w in owed if w.intent["cause"] == "tick" and w.known > WARM_S]
    best = {strategy: availability.BestWay(record, strategy) for strategy in record.workers}

    def excess(start: float, stop: float) -> float:
        inside = (w for w in owed if start <= w.known < stop)
        over = sorted(
            w.lasted - best[w.intent["strategy"]].during(w.known, min(w.taken, w.due))
            for w in inside
        )
        return over[math.ceil(0.99 * len(over)) - 1] if over else 0.0

    machine = min(max(0.0, excess(WARM_S, onset - LONGEST_WAIT_S)), MOST_FOR_THE_MACHINE_S)
    return {
        "longest": max((w.lasted - max(0, w.way - 0.02) for w in owed), default=0.0),
        "excess": excess(onset + SETTLED_AFTER_S, end) - machine,
        "machine": machine,
    }


def waits_are_short(record: Record) -> Iterator[str]:
    measured = figures(record)
    if measured.get("longest", 0) > LONGEST_WAIT_S:
        yield f"an order waited {measured['longest'] * 1000:.0f} ms beside a healthy way"
    if measured.get("excess", 0) > P99_MARGIN_S:
        yield f"p99 was {measured['excess'] * 1000:.1f} ms above that of the best way left"
