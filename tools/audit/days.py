"""The promises about trading days. Each check yields its breaches."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator

from .record import Record, Row, seconds


def _opens(record: Record, strategy: str) -> list[Row]:
    lane = str(record.lanes.get(strategy, 0))
    return [row for row in record.days if row["lane"] == lane and row["event"] == "open"]


def number(record: Record, intent: Row) -> int:
    """The day on which an intent was decided."""
    opens = _opens(record, intent["strategy"])
    return max(1, sum(int(row["position"]) <= int(intent["position"]) for row in opens))


def open_ns(record: Record, intent: Row) -> int:
    return int(_opens(record, intent["strategy"])[number(record, intent) - 1]["time_ns"])


def end(record: Record, intent: Row) -> float:
    """When the day after an intent's own opened."""
    later = _opens(record, intent["strategy"])[number(record, intent) :]
    return seconds(later[0]["time_ns"]) if later else math.inf


def nights(record: Record) -> set[tuple[float, float]]:
    pairs = itertools.pairwise(record.days)
    return {
        (seconds(first["time_ns"]), seconds(then["time_ns"]))
        for first, then in pairs
        if first["event"] == "close" and first["lane"] == then["lane"]
    }


def each_day_in_turn(record: Record) -> Iterator[str]:
    """Every lane with a strategy logs each open and close once, in order, at the same times."""
    lanes = sorted({str(lane) for lane in record.lanes.values()}) if record.days else []
    times: dict[tuple[str, str], str] = {}
    last = max((int(row["day"]) for row in record.days), default=0)
    for lane in lanes:
        rows = [row for row in record.days if row["lane"] == lane]
        due = [(str(day), event) for day in range(1, last + 1) for event in ("open", "close")]
        seen = [(row["day"], row["event"]) for row in rows]
        if seen != due:
            yield f"lane {lane} logged the days as {seen}"
        for key, row in zip(seen, rows):
            if times.setdefault(key, row["time_ns"]) != row["time_ns"]:
                yield f"the lanes disagree on the time of day {key[0]}'s {key[1]}"


def no_order_outlives_its_day(record: Record) -> Iterator[str]:
    for order in record.taken():
        if order["result"] == "accepted" and seconds(order["time_ns"]) > end(record, order):
            yield f"{order['order_id']} of day {number(record, order)} traded on a later day"
