"""A FIX login has one socket, so no way is healthy while a site takes it over from the other."""

from __future__ import annotations

import math
from collections.abc import Iterator

from .faults import DISK_BLOCKS, Fault, Phase
from .record import Record, seconds

# The venue keeps a silent socket for three heartbeats, and the lab's kills are silent too.
TAKEOVER_S = 5.0
# The venue itself may have to start first.
RECONNECTION_S = 7.0


def takeovers(record: Record) -> Iterator[tuple[float, float]]:
    """Yields the spans for which faults may keep the login closed, however long they really did."""
    for fault in record.faults if record.fix else ():
        # A login that had no site to go to is taken once a fault ends.
        for time in (time for time in (fault.start, fault.end) if time < math.inf):
            if not _holders(record, time) or fault.hits("exchange"):
                yield time, time + RECONNECTION_S
        if any(_harms(record, fault, site) for site in _holders(record, fault.start)):
            yield fault.start, fault.start + TAKEOVER_S


def _holders(record: Record, time: float) -> set[str]:
    last = {row["login"]: row for row in record.logins if seconds(row["time_ns"]) < time}
    return {row["site"] for row in last.values() if row["event"] == "logon" and row["site"]}


def _harms(record: Record, fault: Fault, site: str) -> bool:
    node, log = record.gateway(site), record.logs[-1]
    active = tuple(f for f in record.faults if f.start <= fault.start < f.over)
    then = Phase(fault.start, fault.end, active)
    return (
        (fault.do in (*DISK_BLOCKS, "slow-disk", "stutter") and fault.hits(node))
        or fault.adds(node, "exchange") + fault.adds("exchange", node) > 0
        or then.parts_all([log])
        or not then.has_majority(node, log)
    )
