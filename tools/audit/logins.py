"""A FIX login has one socket, so no way is healthy while a site takes it over from the other."""

from __future__ import annotations

import math
from collections.abc import Iterator

from .faults import DISK_BLOCKS, KILLS, Fault, Phase
from .record import Record, seconds

# A second of silence, an election and the logon.
AFTER_CRASH_S = 3.0
# The venue must first give up a socket that is silent for three heartbeats.
AFTER_SILENCE_S = 7.0


def takeovers(record: Record) -> Iterator[tuple[float, float]]:
    """Yields the spans for which faults may keep the login closed, however long they really did."""
    for fault in record.faults if record.fix else ():
        # A login that had no site to go to is taken once a fault ends.
        for time in (time for time in (fault.start, fault.end) if time < math.inf):
            site = _holder(record, time)
            if not site or fault.hits("exchange"):
                yield time, time + AFTER_SILENCE_S
            elif time == fault.start and _harms(record, fault, site):
                crash = fault.do in KILLS and fault.hits(record.gateway(site))
                yield time, time + (AFTER_CRASH_S if crash else AFTER_SILENCE_S)


def _holder(record: Record, time: float) -> str:
    earlier = [row for row in record.logins if seconds(row["time_ns"]) < time]
    return earlier[-1]["site"] if earlier and earlier[-1]["event"] == "logon" else ""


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
