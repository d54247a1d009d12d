"""Each single fault on each target, chosen pairs of faults, and the loss of all members."""

from __future__ import annotations

import itertools
import math
import zlib
from collections.abc import Iterator
from dataclasses import replace

from .faults import HALTS, MEMBERS, SITES, Fault
from .scenario import Scenario, Table, under_load

START_S = 4.0
END_S = 10.0
DURATION_S = 17.0
# The night lasts from 7.5 s to 9.5 s.
TWO_DAYS = (2, 2.0)
WORKERS = ("north.worker1", "south.worker1")
TARGETS = (*SITES, *MEMBERS, "exchange", *WORKERS)
ON_ANY_TARGET = {
    "kill": 0, "reboot": 0, "wipe": 0, "rollback": 1.5, "corrupt": 0, "pause": 0, "isolate": 0,
    "disk-full": 0, "disk-stall": 0, "slow-disk": 0.7, "clock-jump": -3600,
}  # fmt: skip
LINKS = (
    *itertools.combinations((*SITES, "witness", "exchange"), 2),
    *((f"{site}.log", "exchange") for site in SITES),
    *((worker, "exchange") for worker in WORKERS),
    *((f"{site}.log", f"{site}.worker1") for site in SITES),
)


def systematic(cluster: Table, peak_ticks_per_second: int) -> Iterator[Scenario]:
    for name, faults in _cases():
        seed = zlib.crc32(name.encode())
        settings = {**cluster, "witness_quota": "1MB"} if name.startswith("quota") else cluster
        days = TWO_DAYS if name.startswith("night") else (1, 0.0)
        yield under_load(name, seed, DURATION_S, 1, faults, settings, peak_ticks_per_second, days)


def _cases() -> Iterator[tuple[str, list[Fault]]]:
    for fault in _single_faults():
        yield _name(fault), [fault]
    split = replace(_fault("cut", "north"), peer="south")
    for site in SITES:
        for fault in _handicaps(site):
            early, late = replace(fault, start=START_S - 1), replace(fault, start=START_S + 0.8)
            yield f"split-after-{_name(fault)}", [early, split]
            yield f"split-before-{_name(fault)}", [split, late]
    for site, other in itertools.permutations(SITES):
        yield from _combinations(site, other)
    # No replica keeps up, so every answer about the books is old.
    yield "overload", [_fault("slow", site, 1000) for site in SITES]
    for do in ("kill", "reboot"):
        yield f"all-members-{do}", [_fault(do, member) for member in MEMBERS]
        yield f"all-nodes-{do}", [_fault(do, t) for t in (*SITES, "witness", "exchange")]
    yield from _halts()
    for do, target in itertools.product(("kill", "wipe", "isolate", "pause"), (*SITES, "exchange")):
        yield f"night-{do}-{target}", [_fault(do, target)]
    yield "night-all-reboot", [_fault("reboot", t) for t in (*SITES, "witness", "exchange")]


def _halts() -> Iterator[tuple[str, list[Fault]]]:
    """A halt must outlast what strikes the nodes that it reached, up to its lifting in calm."""
    for do, target in itertools.product(sorted(HALTS), ("all", *SITES, "north.log", WORKERS[1])):
        yield f"{do}-{target}", [_fault(do, target)]
    for site in SITES:
        halt, cut_off = Fault("halt", site, 2, END_S + 3), Fault("isolate", site, 1, 6)
        yield f"halted-{site}-as-minority", [replace(cut_off, keep=("exchange",)), halt]
        for do in ("kill", "reboot", "wipe", "rollback", "corrupt"):
            blow = Fault(do, site, 4, 5, amount=1)
            yield f"halted-{site}-then-{do}", [halt, blow]
            blow = blow if do in ("kill", "reboot") else replace(blow, target=f"{site}.worker1")
            yield f"halted-{site}-as-minority-then-{do}", [cut_off, halt, blow]


def _single_faults() -> Iterator[Fault]:
    for (do, amount), target in itertools.product(ON_ANY_TARGET.items(), TARGETS):
        yield _fault(do, target, amount)
    yield from (replace(_fault("stutter", target, 0.3), every=0.5) for target in TARGETS)
    for target in (*SITES, "north.log", "south.log", *WORKERS):
        yield replace(_fault("isolate", target), keep=("exchange",))
    for one, other in LINKS:
        if (one, other) == ("witness", "exchange"):
            continue
        yield replace(_fault("cut", one), peer=other)
        yield replace(_fault("hiccup", one, 0.7), peer=other, every=1)
        for sender, receiver in ((one, other), (other, one)):
            yield replace(_fault("cut", sender), peer=receiver, one_way=True)
            yield replace(_fault("delay", sender, 0.7), peer=receiver)
    for target in (*SITES, *WORKERS):
        yield _fault("pause-at-send", target)
        yield _fault("slow", target, 1000)
        yield _fault("handover", target)
        yield Fault("snapshot", target, START_S)
    yield from (Fault("vouch", member, START_S) for member in MEMBERS)
    yield from (Fault("site-gone", site, START_S) for site in SITES)


def _combinations(site: str, other: str) -> Iterator[tuple[str, list[Fault]]]:
    isolation = replace(_fault("isolate", site), keep=("exchange",))
    # Only a backlog gives a cut-off side orders to send. Its twin lags too, or would take over.
    # The backlog is shallow, since what lies deeper is stale and would not be sent anyway.
    lag = Fault("slow", site, START_S - 0.25, END_S, amount=50)
    lags = [lag, replace(lag, target=other, end=START_S)]
    yield f"backlog-{_name(isolation)}", [*lags, isolation]
    # At its quota the witness pauses trading, until the site is back or is declared gone.
    yield f"quota-return-{site}", [Fault("kill", site, START_S, START_S + 4.5)]
    gone = Fault("site-gone", site, START_S + 0.5)
    yield f"quota-gone-{site}", [Fault("kill", site, 1, END_S), gone]
    for fault in (_fault("kill", site), isolation, replace(_fault("cut", site), peer=other)):
        yield f"lasting-{_name(fault)}", [replace(fault, end=math.inf)]
    reboot = Fault("reboot", other, START_S + 1, START_S + 2)
    vouch = Fault("vouch", f"{other}.log", END_S)
    yield f"lasting-kill-{site}-then-vouch", [Fault("kill", site, START_S), reboot, vouch]


def _handicaps(site: str) -> Iterator[Fault]:
    """What keeps a site from trading, so that the tie-break must choose the other."""
    yield _fault("kill", site)
    yield _fault("kill", f"{site}.worker1")
    yield _fault("disk-stall", f"{site}.log")
    yield replace(_fault("cut", f"{site}.log"), peer="exchange")
    yield replace(_fault("cut", f"{site}.worker1"), peer="exchange")


def _name(fault: Fault) -> str:
    words = [fault.do, fault.target, *(f"keep-{kept}" for kept in fault.keep)]
    if fault.peer:
        words += ["to" if fault.one_way or fault.do == "delay" else "and", fault.peer]
    return "-".join(words)


def _fault(do: str, target: str, amount: float = 0) -> Fault:
    return Fault(do, target, START_S, END_S, amount=amount)
