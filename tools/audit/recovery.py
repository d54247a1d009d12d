"""When a part that was sick must serve again. Times are in seconds."""

from __future__ import annotations

import math

from .faults import KILLS, Fault
from .record import Record, once, seconds

# Any part has caught up this long after its fault has ended and its process answers.
RECOVERY_S = 7.0
# One that kept its memory needs this long, and as long again as it was out.
SETTLE_S = 2.0


def catch_up(outage: float) -> float:
    return min(RECOVERY_S, SETTLE_S + outage)


@once
def restarts(record: Record) -> dict[Fault, float]:
    """For each kill, when all that it hit had answered again, or the run's grace was over."""
    kills = (fault for fault in record.faults if fault.do in KILLS)
    return {kill: min(_answered(record, kill), kill.end + record.grace) for kill in kills}


@once
def recovered(record: Record) -> dict[Fault, float]:
    """For each kill, when all that it hit must serve. The exchange has nothing to catch up with."""
    due = {}
    for kill, started in restarts(record).items():
        answered = _answered(record, kill)
        outage = 0 if kill.hits("exchange") else answered - kill.start
        due[kill] = min(started + RECOVERY_S, answered + catch_up(outage))
    return due


def _answered(record: Record, kill: Fault) -> float:
    answers: dict[str, float] = {}
    for row in record.status:
        node, time = row["endpoint"].partition("/")[0], seconds(row["time_ns"])
        if kill.hits(node) and time > kill.end:
            answers.setdefault(node, time)
    if kill.hits("exchange"):
        looks = [row for row in record.health if seconds(row["time_ns"]) > kill.end]
        silent = {r["time_ns"] for r in looks if (r["finding"], r["subject"]) == ("behind", "exchange")}  # fmt: skip
        heard = (seconds(row["time_ns"]) for row in looks if row["time_ns"] not in silent)
        answers["exchange"] = min(heard, default=kill.end)
    return max([kill.end, *answers.values()])
