"""The promises about reduce-only. Each check yields its breaches."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterator

from .operators import CLOCK_ERROR_S, Command
from .record import Record, Reduction, Row

ALL = "*"


def _given(record: Record, strategy: str) -> list[Command]:
    given = (c for c in record.commands if c.words[0] == "reduce-only")
    return [c for c in given if c.words[1] in ("--all", strategy)]


def _logged(record: Record, strategy: str) -> list[Reduction]:
    own = (r for r in record.reductions if r.lane == record.lanes.get(strategy, 0))
    return sorted(r for r in own if r.scope in (ALL, strategy))


def answers_are_true(record: Record) -> Iterator[str]:
    """A confirmed command is in the lane of each strategy that it names, and a refused one in none."""
    for strategy in record.workers:
        authors = {reduction.author for reduction in _logged(record, strategy)}
        for command in _given(record, strategy):
            if command.code == (2 if command.author in authors else 0):
                yield f"{command.author} ended with {command.code}, unlike the log of {strategy}"


def only_positions_shrink(record: Record) -> Iterator[str]:
    """A probe's position may have been set by hand, so its fills do not give it."""
    for strategy in (name for name in record.workers if not name.startswith("Probe")):
        if not (logged := _logged(record, strategy)):
            continue
        fills = [fill for fill in record.trail.fills if fill["strategy"] == strategy]
        for intent in (i for i in record.intents if i["strategy"] == strategy):
            position = int(intent["position"])
            before = [reduction.on for reduction in logged if reduction.position < position]
            if before and before[-1] and intent["kind"] == "new":
                held: Counter[str] = Counter()
                for fill in (f for f in fills if int(f["fill_position"]) <= position):
                    held[fill["symbol"]] += _shares(fill)
                shares, own = _shares(intent), held.pop(intent["symbol"], 0)
                fits = shares * own < 0 and abs(shares) <= abs(own)
                # Only a must-send order has no age limit. No example names the group of a hedge.
                hedges = not intent["max_age_ns"] and any(shares * n < 0 for n in held.values())
                if not fits and not hedges:
                    yield f"{strategy} saved {intent['order_id']} under reduce-only, holding {own}"


def _shares(row: Row) -> int:
    return int(row["quantity"]) * (1 if row["side"] == "buy" else -1)


def rests(record: Record, strategy: str) -> Iterator[tuple[float, float]]:
    """Yields the spans in which reduce-only may have left a strategy nothing to send."""
    given = [command for command in _given(record, strategy) if command.code != 2]
    undoings = [c for c in given if "--undo" in c.words and c.code == 0]
    for command in (c for c in given if "--undo" not in c.words):
        ends = [undoing.end for undoing in undoings if undoing.start > command.end]
        # An unconfirmed command may be logged at any later time.
        end = (min if command.code == 0 else max)(ends, default=math.inf)
        yield command.start - CLOCK_ERROR_S, end
