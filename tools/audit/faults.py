"""Faults, and what a list of them does to nodes and links. Times are in seconds."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

SITES = ("north", "south")
MEMBERS = ("north.log", "south.log", "witness")
DISK_LOSSES = frozenset({"wipe", "rollback", "corrupt"})
KILLS = DISK_LOSSES | {"kill", "reboot"}
STOPS = KILLS | {"pause", "pause-at-send"}
DISK_BLOCKS = frozenset({"disk-full", "disk-stall"})
SLOWNESSES = frozenset({"delay", "hiccup", "slow-disk", "stutter"})
HALTS = frozenset({"halt", "halt-and-cancel"})
# These stop no node and silence no link.
HARMLESS = HALTS | {"snapshot", "clock-jump", "vouch"}
INSTANT = frozenset({"snapshot", "vouch", "site-gone"})
STOP_LIMIT_S = 3.0
# The links' own delay, scheduling, and the error in a fault's recorded times.
ALLOWANCE_S = 0.1
# A process may run for this long after its stop was recorded.
STOP_ERROR_S = 0.01


def members(log: str) -> tuple[str, ...]:
    """The members of the lanes that the log nodes called `log` or `log2` hold."""
    return (*(f"{site}.{log}" for site in SITES), "witness")


def covers(target: str, node: str) -> bool:
    return node == target or node.startswith(target + ".")


@dataclass(frozen=True)
class Fault:
    do: str
    target: str
    start: float
    end: float = math.inf
    peer: str = ""
    keep: tuple[str, ...] = ()
    one_way: bool = False
    # Its `add`, `by` or `copy_at` in seconds, or the factor of `slow`.
    amount: float = 0
    every: float = 0

    @property
    def over(self) -> float:
        """When it stops being in force. A command is over as soon as it is given."""
        return self.start if self.do in INSTANT else self.end

    def hits(self, node: str) -> bool:
        return covers(self.target, node)

    def stops(self, node: str) -> bool:
        return self.do in STOPS and self.hits(node)

    def harms_only(self, side: str) -> bool:
        """Whether it spares all nodes outside a site or the witness, and the links between them."""
        return covers(side, self.target) or covers(side, self.peer)

    def lies_on(self, sender: str, receiver: str) -> bool:
        return bool(self.peer) and self.hits(sender) and covers(self.peer, receiver)

    def silences(self, sender: str, receiver: str) -> bool:
        if self.do == "cut":
            backward = not self.one_way and self.lies_on(receiver, sender)
            return backward or self.lies_on(sender, receiver)
        if self.do == "isolate" and self.hits(sender) != self.hits(receiver):
            outsider = receiver if self.hits(sender) else sender
            return not any(covers(kept, outsider) for kept in self.keep)
        return False

    def adds(self, sender: str, receiver: str) -> float:
        """The most that it adds to the way from one node to another."""
        if self.silences(sender, receiver):
            return math.inf
        backward = self.do == "hiccup" and not self.one_way and self.lies_on(receiver, sender)
        return self.amount if backward or self.lies_on(sender, receiver) else 0

    def parts_the_sites(self) -> bool:
        """Whether it slows or silences the link between the log nodes, and nothing else of them."""
        ends = ("north.log", "south.log", "north.log2", "south.log2")
        across = any(self.adds(a, b) for a in ends for b in ends if a[:5] != b[:5])
        return across and any(self.adds(end, "witness") == 0 for end in ends if self.hits(end))

    def delays_orders_of(self, sender: str) -> float:
        if self.do in ("slow-disk", "stutter"):
            stalls = self.hits("exchange") or (self.do == "stutter" and self.hits(sender))
            return self.amount if stalls else 0
        return self.adds(sender, "exchange") if self.do in ("delay", "hiccup") else 0

    def holds_orders_of(self, sender: str, cause: float) -> bool:
        """A stopped sender holds only an order that it had before it stopped."""
        blocked = (self.do in DISK_BLOCKS or self.do == "pause") and self.hits("exchange")
        stopped = self.stops(sender) and cause <= self.start + STOP_ERROR_S
        return blocked or stopped or self.silences(sender, "exchange")


@dataclass(frozen=True)
class Phase:
    """A stretch of time during which the same faults are in force."""

    start: float
    end: float
    faults: tuple[Fault, ...]

    def runs(self, node: str) -> bool:
        return not any(fault.stops(node) for fault in self.faults)

    def talk(self, one: str, other: str) -> bool:
        silent = any(f.silences(one, other) or f.silences(other, one) for f in self.faults)
        return self.runs(one) and self.runs(other) and not silent

    def has_majority(self, worker: str, log: str) -> bool:
        own = f"{worker.split('.')[0]}.{log}"
        return self.talk(worker, own) and any(self.talk(own, m) for m in members(log) if m != own)

    def may_be_guest(self, worker: str, log: str) -> bool:
        """Whether a worker reaches the other site's log node, whose majority misses its own."""
        own = f"{worker.split('.')[0]}.{log}"
        (host,) = {f"{site}.{log}" for site in SITES} - {own}
        missed = not self.talk(own, host) and not self.talk(own, "witness")
        return missed and self.talk(worker, host) and self.talk(host, "witness")

    def parts_all(self, logs: Sequence[str]) -> bool:
        """Whether each site runs one of these log nodes, and none can talk with the other's."""
        north, south = ([f"{s}.{log}" for log in logs if self.runs(f"{s}.{log}")] for s in SITES)
        return bool(north and south) and not any(self.talk(a, b) for a in north for b in south)

    def parts_the_sites(self, logs: Sequence[str]) -> bool:
        """The same, or no link between the sites carries anything, whichever nodes run."""
        north, south = ([f"{site}.{node}" for node in (*logs, "worker1")] for site in SITES)
        links = Phase(self.start, self.end, tuple(f for f in self.faults if f.do not in STOPS))
        return self.parts_all(logs) or not any(links.talk(a, b) for a in north for b in south)

    def is_split(self, log: str) -> bool:
        """Whether the log nodes have lost each other, and no other link or node is affected."""
        ends = {*SITES, f"north.{log}", f"south.{log}"}
        only_cuts = all(f.do == "cut" and {f.target, f.peer} <= ends for f in self.faults)
        inner = any(f.target[:5] == f.peer[:5] for f in self.faults)
        return only_cuts and not inner and not self.talk(f"north.{log}", f"south.{log}")


def phases(faults: Sequence[Fault]) -> Iterator[Phase]:
    """Divides all time at the starts and ends of the faults that are not harmless."""
    harmful = [fault for fault in faults if fault.do not in HARMLESS]
    edges = sorted({-math.inf, math.inf, *(t for f in harmful for t in (f.start, f.over))})
    for start, end in itertools.pairwise(edges):
        yield Phase(start, end, tuple(f for f in harmful if f.start <= start < f.over))


def merged(spans: Sequence[tuple[float, float]]) -> list[tuple[float, float]]:
    """Joins spans that touch or overlap."""
    joined: list[tuple[float, float]] = []
    for start, end in sorted(spans):
        if joined and start <= joined[-1][1]:
            joined[-1] = (joined[-1][0], max(end, joined[-1][1]))
        else:
            joined.append((start, end))
    return joined
