"""A reader of the stream has exactly what the venue did, whatever befell it and its desks."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from .record import Record, seconds
from .timing import RESUME_LIMIT_S

# The desks stop soon after the close, so the reader need not have what happened this late.
LAST_S = 2.0
# A lane counts as still being read if it gave a row this close to the reader's last.
FLOWING_S = 0.5
# On starved cores a reader can still be catching up from a fault, but by no more than this.
MOST_BEHIND_S = 10.0


def _due_until(record: Record) -> float:
    """Under a lasting fault the reader keeps to the desk that answers."""
    ended = max((f.over for f in record.faults if f.over < math.inf), default=-math.inf)
    if ended + RESUME_LIMIT_S - LAST_S > record.duration:
        return min(fault.start for fault in record.faults) - LAST_S - record.report_delay
    return min(record.duration, _caught_up_to(record)) - LAST_S - record.report_delay


def _caught_up_to(record: Record) -> float:
    """Returns how far the slowest lane had come, of those still being read as the desks stopped."""
    rows = [row for row in record.streamed or [] if row["event"] == "orders"]
    last_read = max((float(row.get("read", 0)) for row in rows), default=0.0)
    flowing = {
        row["lane"]
        for row in rows
        if float(row.get("read", 0)) > max(record.duration, last_read - FLOWING_S)
    }
    taken = {order["order_id"]: seconds(order["time_ns"]) for order in record.taken()}
    reached = (
        max(taken.get(row["order_id"], 0.0) for row in rows if row["lane"] == lane)
        for lane in flowing
    )
    return max(min(reached, default=math.inf), record.duration - MOST_BEHIND_S)


def has_the_venues_fills(record: Record) -> Iterator[str]:
    if record.streamed is None:
        return
    made: dict[tuple[str, ...], list[tuple[float, int]]] = defaultdict(list)
    for row in (row for row in record.book if row["bought"] != "0"):
        key = (row["order_id"], row["strategy"], row["symbol"])
        made[key].append((seconds(row["time_ns"]), int(row["bought"])))
    read: dict[tuple[str, ...], list[int]] = defaultdict(list)
    taken_back: dict[tuple[str, ...], int] = {}
    for row in (row for row in record.streamed if row["event"] == "fills"):
        key = (row["order_id"], row["strategy"], row["symbol"])
        bought = int(row["quantity"]) * (1 if row["side"] == "buy" else -1)
        # The FIX venue records a correction as its net, and the stream as a bust and a fill.
        halfway = record.fix and (row.get("kind"), row.get("reason")) == ("bust", "correction")
        if halfway and key not in taken_back:
            taken_back[key] = bought
        else:
            read[key].append(taken_back.pop(key, 0) + bought)
    for order in (order for order in taken_back if len(made[order]) <= len(read[order])):
        yield f"the stream ends with half a correction of {order[0]} that the venue did not make"
    until = _due_until(record)
    for order in sorted(made.keys() | read.keys()):
        due = max(len(read[order]), sum(time < until for time, _ in made[order]))
        if read[order] != (true := [bought for _, bought in made[order][:due]]):
            yield f"the stream has the fills {read[order]} of {order[0]}, and the venue {true}"


def has_each_outcome_once(record: Record) -> Iterator[str]:
    if record.streamed is None:
        return
    true = {intent["order_id"]: intent["outcome"] for intent in record.intents}
    true |= {order["order_id"]: order["result"] for order in record.taken()}
    read = Counter((r["order_id"], r["outcome"]) for r in record.streamed if r["event"] == "orders")
    for (order_id, outcome), count in read.items():
        if count > 1 or outcome != true.get(order_id):
            yield f"the stream has {order_id} as {outcome} {count} times; it was {true.get(order_id)}"
    until = _due_until(record)
    times = {intent["order_id"]: intent["cause_time_ns"] for intent in record.intents}
    times |= {order["order_id"]: order["time_ns"] for order in record.taken()}
    for order_id, outcome in true.items():
        if seconds(times[order_id]) < until and (order_id, outcome) not in read:
            yield f"the stream lacks {order_id}, from {seconds(times[order_id]):.2f} s"
