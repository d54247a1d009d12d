"""Scenarios with random, overlapping faults. A seed always gives the same scenario."""

from __future__ import annotations

import itertools
import math
import random
from collections.abc import Sequence

from .faults import DISK_LOSSES, INSTANT, SITES, Fault, covers, members, phases
from .scenario import Scenario, Table, under_load

WEIGHTS = {
    "kill": 4, "reboot": 3, "wipe": 3, "rollback": 3, "corrupt": 3, "pause": 3,
    "pause-at-send": 2, "isolate": 3, "cut": 5, "delay": 2, "slow": 1, "clock-jump": 1,
    "disk-full": 2, "disk-stall": 2, "snapshot": 1, "handover": 2, "vouch": 1, "site-gone": 1,
    "hiccup": 2, "slow-disk": 2, "stutter": 2,
}  # fmt: skip
# The last faults end this long before the close, so that the run shows trading resume.
CALM_END_S = 8.0
# A lost disk counts as lost until the cluster has been free of faults for this long.
CATCH_UP_S = 4.0
LOGS = ("log", "log2")


def drawn(seed: int, cluster: Table, peak_ticks_per_second: int) -> Scenario:
    rng = random.Random(f"faults {seed}")
    duration = rng.randint(18, 25)
    workers = rng.randint(1, 2)
    faults = draw_faults(rng, workers, LOGS[:1], duration - CALM_END_S)
    settings = {
        "lanes": rng.choice([2, 2, 2, 1, 4]),
        "leaders": rng.choice(["crossed", "crossed", "crossed", "home"]),
        "failure_timeout": rng.choice(["40ms", "40ms", "40ms", "100ms", "200ms", "500ms"]),
        **cluster,
    }
    name, days = f"random-{seed}", draw_calendar(rng)
    return under_load(name, seed, duration, workers, faults, settings, peak_ticks_per_second, days)


def draw_calendar(rng: random.Random) -> tuple[int, float]:
    return rng.choice([1, 1, 1, 2, 3, 4]), rng.choice([0.1, 0.5, 1.5])


def draw_faults(
    rng: random.Random, workers: int, logs: Sequence[str], last: float, given: Sequence[Fault] = ()
) -> list[Fault]:
    faults = list(given)
    wanted = rng.randint(3, 9)
    while len(faults) < wanted:
        fault = _draw_fault(rng, workers, _members(logs), last, faults)
        if within_model([*faults, fault]):
            faults.append(fault)
    return sorted(faults, key=lambda fault: fault.start)


def _members(logs: Sequence[str]) -> list[str]:
    return list(dict.fromkeys(member for log in logs for member in members(log)))


def within_model(faults: Sequence[Fault]) -> bool:
    """Whether no two log members, and no two twins, are ever without a good disk at once.

    Declaring a site gone gives up its copy, so it counts as the loss of its disks. Vouching for
    a bad disk is the operator's error.
    """
    losses = [f for f in faults if f.do in DISK_LOSSES or f.do == "site-gone"]
    for first, second in itertools.combinations(sorted(losses, key=lambda f: f.start), 2):
        if _are_copies(first, second) and second.start < _caught_up(first, faults):
            return False
    vouched = {f.target for f in faults if f.do == "vouch"}
    return not any(f.do in DISK_LOSSES and f.hits(m) for f in faults for m in vouched)


def _are_copies(first: Fault, second: Fault) -> bool:
    groups = [*map(members, LOGS), *([f"{site}.worker{n}" for site in SITES] for n in (1, 2))]
    pairs = (pair for group in groups for pair in itertools.permutations(group, 2))
    return any(first.hits(one) and second.hits(other) for one, other in pairs)


def _caught_up(loss: Fault, faults: Sequence[Fault]) -> float:
    calm = (p for p in phases(faults) if not p.faults and p.start >= loss.over)
    return next(p.start + CATCH_UP_S for p in calm if p.end - p.start >= CATCH_UP_S)


def _draw_fault(
    rng: random.Random, workers: int, voters: Sequence[str], last: float, others: Sequence[Fault]
) -> Fault:
    [do] = rng.choices(list(WEIGHTS), list(WEIGHTS.values()))
    worker_names = [f"{site}.worker{n + 1}" for site in SITES for n in range(workers)]
    anyone = [*SITES, *SITES, *voters, *voters, "exchange", *worker_names]
    if do == "site-gone":
        target = rng.choice(SITES)
    elif do == "vouch":
        target = rng.choice(voters)
    elif do in ("pause-at-send", "slow", "snapshot", "handover"):
        target = rng.choice([*SITES, *worker_names])
    else:
        target = rng.choice(anyone)
    start = _draw_start(rng, last - 0.5, others)
    length = rng.choice([rng.uniform(0.05, 0.6), rng.uniform(0.6, 3), rng.uniform(3, 6)])
    end = math.inf if do in INSTANT else min(start + length, last)
    peer = rng.choice([n for n in anyone if not covers(target, n) and not covers(n, target)])
    slowness = rng.choice([0.02, 0.08, 0.3, 1.0, 2.5])
    amounts = {
        **dict.fromkeys(("delay", "hiccup", "slow-disk", "stutter"), slowness),
        "slow": rng.choice([10, 100, 1000]),
        "clock-jump": rng.choice([-3600, -2, 2, 3600]),
        "rollback": rng.uniform(0.2, start),
    }
    keep = rng.choice([(), ("exchange",), (peer,)]) if target != "exchange" else ()
    return Fault(
        do,
        target,
        start,
        end,
        peer=peer if do in ("cut", "delay", "hiccup") else "",
        keep=keep if do == "isolate" else (),
        one_way=do in ("cut", "hiccup") and rng.random() < 0.5,
        amount=amounts.get(do, 0),
        every=slowness * rng.choice([1.1, 2, 10]) if do in ("hiccup", "stutter") else 0,
    )


def _draw_start(rng: random.Random, latest: float, others: Sequence[Fault]) -> float:
    """Half the faults strike just after another's start or end, in mid-failover or mid-recovery."""
    if others and rng.random() < 0.5:
        other = rng.choice(others)
        soon = rng.choice([other.start, other.over]) + rng.choice([0.2, 2]) * rng.random()
        if soon <= latest:
            return soon
    return rng.uniform(1, latest)
