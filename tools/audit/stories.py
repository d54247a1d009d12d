"""Stories that need settings of their own: late reports, sick leaders, and faults at a FIX venue."""

from __future__ import annotations

import itertools
import random
import zlib
from collections.abc import Iterator, Sequence
from dataclasses import replace
from statistics import mean

from .availability import SICK_LEADER
from .changes import LAGGARD
from .drawn import LOGS, draw_faults
from .faults import SITES, Fault
from .operated import with_skippers
from .operators import PROBE_JAR
from .scenario import Scenario, Table, under_load
from .timing import GUEST

AFTER_S = 7.0
STALL_S = 1.5
# The takeover outlasts the age limit, and costs at most 2 s of the story's 200 intents a second.
FAR = ("FAR", r"an intent of \S+ from \S+ s expired( \(and [1-3]?\d?\d more\))?")
STORM_S = 30.0
HEAVY_STORM_S = 170.0
HEAVY_ORDERS_PER_SECOND = 1200
# Rounds of arithmetic for each tick, which take about 0.4 ms.
SURGE_WORK = 200_000


def late_reports(cluster: Table) -> Iterator[Scenario]:
    """The feed is thin and keeps up, so log time goes on while the books fall seconds behind."""
    links = [Fault("delay", f"{site}.log", 3, 15, "exchange", amount=2) for site in SITES]
    for name, faults, delay, orders in (
        ("late-reports-on-slow-links", links, "0ms", 1000),
        ("late-reports-at-the-exchange", [Fault("kill", "north", 8, 11)], "3s", 60),
    ):
        story = _story(name, faults, {**cluster, "lanes": 1}, 1000, orders, "5s")
        yield replace(story, tables={**story.tables, "exchange": {"report_delay": delay}})


def sick_leaders() -> Iterator[Scenario]:
    """The witness may choose either site, so each falls sick in turn."""
    split = Fault("cut", "north", 3, 19, "south")
    stalls = [Fault("disk-stall", f"{s}.log", at, at + STALL_S) for s, at in zip(SITES, (7, 14))]
    healed = [replace(split, start=2, end=5), replace(split, start=7, end=10)]
    stories = {"in-a-split": [split, *stalls]}
    for site in SITES:
        sickness = Fault("disk-stall", f"{site}.log", 10.8, 13.8)
        stories[f"disk-of-{site}"] = [*healed, sickness]
        stories[f"feed-of-{site}"] = [*healed, replace(sickness, do="cut", peer="exchange")]
    for (name, faults), timeout in itertools.product(stories.items(), ("40ms", "200ms")):
        cluster = {"failure_timeout": timeout}
        story = _story(f"{SICK_LEADER}-{name}-{timeout}", faults, cluster, 2000, 200, "500ms")
        yield replace(story, known_issue=FAR) if (name, timeout) == ("in-a-split", "200ms") else story


def guests(cluster: Table, ticks: int) -> Iterator[Scenario]:
    """One site keeps only its worker, and the other only its log node. Then more may happen."""
    for site, other in itertools.permutations(SITES):
        both = [Fault("kill", f"{site}.log", 2, 14), Fault("kill", f"{other}.worker1", 3, 14)]
        for name, faults in {
            "alone": both,
            "wiped": [replace(fault, do="wipe") for fault in both],
            "then-isolated": [*both, Fault("isolate", site, 9, 14, keep=("exchange",))],
            "of-a-lone-log": [replace(both[0], do="isolate"), both[1]],
            "then-halted": [*both, Fault("halt", other, 9, 18)],
        }.items():
            title = f"{GUEST}-{site}-{name}"
            yield under_load(title, zlib.crc32(title.encode()), 23, 1, faults, cluster, ticks)


def takeovers(cluster: Table, ticks: int) -> Iterator[Scenario]:
    """The venue answers 200 ms late, so each fault finds orders unanswered."""
    for site in SITES:
        log = f"{site}.log"
        for name, fault in {
            "kill": Fault("kill", site, 3, 9),
            "freeze": Fault("pause", log, 3, 9),
            "isolate": Fault("isolate", site, 3, 9, keep=("exchange",)),
            "cut": Fault("cut", log, 3, 9, "exchange"),
            "mute": Fault("cut", log, 3, 9, "exchange", one_way=True),
            "deafen": Fault("cut", "exchange", 3, 9, log, one_way=True),
            "slow": Fault("delay", log, 3, 9, "exchange", amount=0.7),
        }.items():
            title = f"takeover-{name}-{site}"
            story = under_load(title, zlib.crc32(title.encode()), 12, 1, [fault], cluster, ticks)
            tables = {**story.tables, "exchange": {"report_delay": "200ms"}}
            yield replace(story, tables=tables).at_a_fix_venue()


def storm(seed: int, cluster: Table, ticks: int, length: float = STORM_S) -> Scenario:
    """One fault after another, each aimed at a FIX socket or at one of its ends."""
    rng, faults, time = random.Random(f"storm {seed}"), [], 3.0
    while time < length:
        site, other = rng.sample(SITES, 2)
        # A short fault ends before the venue gives the socket up, and a long one after.
        end = round(time + rng.choice([rng.uniform(0.3, 1.3), rng.uniform(2, 4.5)]), 2)
        log = f"{site}.log"
        choices = [
            *(Fault(do, n, time, end) for do in ("kill", "pause") for n in (log, site, "exchange")),
            Fault("cut", log, time, end, "exchange"),
            Fault("cut", log, time, end, "exchange", one_way=True),
            Fault("cut", "exchange", time, end, log, one_way=True),
            Fault("delay", log, time, end, "exchange", amount=rng.choice([0.2, 0.7, 2])),
            Fault("cut", site, time, end, other),
            Fault("isolate", site, time, end, keep=("exchange",)),
            Fault("disk-stall", log, time, end),
            Fault("kill", f"{site}.worker1", time, end),
        ]
        faults.append(rng.choice(choices))
        time = round(end + rng.uniform(0.2, 2.5), 2)
    duration = faults[-1].end + AFTER_S
    return under_load(f"storm-{seed}", seed, duration, 1, faults, cluster, ticks).at_a_fix_venue()


def heavy_storm(seed: int, cluster: Table, ticks: int) -> Scenario:
    """A long storm with many orders."""
    story = _with_orders(storm(seed, cluster, ticks, HEAVY_STORM_S), HEAVY_ORDERS_PER_SECOND)
    return replace(story, name=f"heavy-storm-{seed}")


def venue_storm(cluster: Table, ticks: int) -> Scenario:
    """Under load, the venue dies, a socket is slow, and the venue freezes for a moment."""
    faults = [
        Fault("kill", "exchange", 4, 6),
        Fault("delay", "south.log", 16, 19, "exchange", amount=0.2),
        Fault("pause", "exchange", 22, 22.3),
    ]
    story = under_load("venue-storm", 1, 26, 1, faults, cluster, ticks).at_a_fix_venue()
    return _with_orders(story, HEAVY_ORDERS_PER_SECOND // 2).with_surprises()


def _with_orders(story: Scenario, per_second: int) -> Scenario:
    """It keeps the steps of the rate that the seed has drawn."""
    market = story.tables["market"]
    factor = per_second / mean(r["orders_per_second"] for r in market["rates"])
    rates = [r | {"orders_per_second": round(r["orders_per_second"] * factor)} for r in market["rates"]]  # fmt: skip
    return replace(story, tables={**story.tables, "market": {**market, "rates": rates}})


def surge(seed: int, ticks: int) -> Scenario:
    """For 12 s, ticks come faster than the skippers can work. Faults strike in the second half."""
    rng = random.Random(f"surge {seed}")
    faults = [
        replace(fault, start=fault.start + 8, end=fault.end + 8)
        for fault in draw_faults(rng, 1, LOGS[:1], 8)
    ]
    cluster = {"lanes": rng.choice([1, 2]), "failure_timeout": rng.choice(["100ms", "500ms"])}
    story = under_load(f"surge-{seed}", seed, 24, 1, faults, cluster, ticks)
    rates = [
        {"from": f"{4 * step}s", "ticks_per_second": ticks // lull, "orders_per_second": 200}
        for step, lull in enumerate((40, 1, 1, 1, 40, 40))
    ]
    tables = {**story.tables, "market": {"symbols": 20, "rates": rates}}
    laggard = {"jar": PROBE_JAR, "class": LAGGARD, "count": 1, "symbols": 20}
    strategies = [*story.strategies, laggard | {"parameters": {"work": SURGE_WORK}}]
    return with_skippers(replace(story, tables=tables, strategies=strategies), SURGE_WORK)


def _story(
    name: str, faults: Sequence[Fault], cluster: Table, ticks: int, orders: int, max_age: str
) -> Scenario:
    duration = max(fault.end for fault in faults) + AFTER_S
    rates = [{"from": "0s", "ticks_per_second": ticks, "orders_per_second": orders}]
    drawn = under_load(name, zlib.crc32(name.encode()), duration, 1, faults, cluster, ticks)
    tables = {
        "cluster": drawn.tables["cluster"],
        "links": {"spin": False},
        "market": {"symbols": 4, "rates": rates},
    }
    strategies = [{"kind": "momentum", "count": 4, "symbols": 4, "max_age": max_age}]
    return replace(drawn, tables=tables, strategies=strategies)
