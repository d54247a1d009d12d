"""Cancels and replaces at a FIX venue, by its record of each order. Checks yield breaches."""

from __future__ import annotations

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from . import logins
from .faults import ALLOWANCE_S, SITES, SLOWNESSES, merged, phases
from .record import Record, Row, once, seconds
from .starvation import Starvation

# The gateway acts "at once" on what it hears, and has this long on a login that is sound.
REACTION_S = 1.0
# It repeats a cancel that the venue has refused after this time, and doubles that up to the last.
FIRST_RETRY_S, LAST_RETRY_S = 0.5, 8.0
# It rejects a change that holds up others for this long, or for half of the time that one has left.
STUCK_S = 0.2
# It calls a login lost once its holder has been silent for twice this.
LOST_S = 0.05


class State(NamedTuple):
    """An order from a time on. `cut` is what was taken off it then, other than by a fill."""

    time: float
    filled: int
    leaves: int
    cut: int


@once
def _states(record: Record) -> dict[str, list[State]]:
    sides = {intent["order_id"]: intent["side"] for intent in record.intents}
    states: dict[str, list[State]] = defaultdict(list)
    for change in record.book:
        own, bought, leaves = states[change["order_id"]], int(change["bought"]), int(change["leaves"])  # fmt: skip
        last = own[-1] if own else State(0, 0, 0, 0)
        filled = last.filled + (bought if sides.get(change["order_id"]) == "buy" else -bought)
        cut = 0 if bought else max(0, last.leaves - leaves)
        own.append(State(seconds(change["time_ns"]), filled, leaves, cut))
    return states


class Deadlines:
    """When the gateway has had its time, not counting what faults and the machine took."""

    def __init__(self, record: Record) -> None:
        self._record, self._starvation = record, Starvation(record)
        upsets = [(phase.start, phase.start + record.failover) for phase in phases(record.faults)]
        upsets += logins.closures(record)
        self._held = {
            login: merged(upsets + [(t.start, t.end) for t in logins.troubles(record) if t.login == login])
            for login in {"", *(write.login for write in record.writes)}
        }  # fmt: skip

    def after(self, start: float, order_id: str, pause: float = 0) -> float:
        slow = (f for f in self._record.faults if f.do in SLOWNESSES and "worker" not in f.target + f.peer)
        slow = (f for f in slow if f.start < start + pause + REACTION_S and start < f.end + f.amount)
        limit = pause + REACTION_S + 2 * self._record.report_delay + 4 * sum(f.amount for f in slow)
        for since, until in self._held[self._record.login(order_id)]:
            if since < start + limit and start < until:
                start = until
        return self._starvation.deadline(start, limit) + sum(
            self._starvation.of(process, start, start + limit) for process in ("exchange", "shaper")
        )


def _rejected_unsent(record: Record, kind: str) -> Iterator[tuple[Row, Row | None]]:
    """Yields each with the next request of its strategy that arrived, before which it was rejected."""
    unsent, taken = record.rejected_unsent(), {o["order_id"]: o for o in record.taken()}
    following: dict[str, Row] = {}
    for intent in reversed(record.intents):
        if intent["order_id"] in taken:
            following[intent["strategy"]] = taken[intent["order_id"]]
        elif intent["order_id"] in unsent and intent["kind"] == kind:
            yield intent, following.get(intent["strategy"])


def _ended(states: list[State]) -> float:
    """An order that never rested has always been over."""
    return next((s.time for s in states if not s.leaves), math.inf) if states else -math.inf


def _rejected_by(record: Record, following: Row | None) -> float:
    return seconds(following["time_ns"]) if following else record.duration


@once
def stuck_cancels(record: Record) -> list[tuple[str, float]]:
    """The orders that rested on after the gateway had rejected a cancel, and by when it had."""
    rejected = _rejected_unsent(record, "cancel")
    pairs = ((record.roots[i["order_id"]], _rejected_by(record, after)) for i, after in rejected)
    return [(order, time) for order, time in pairs if time < _ended(_states(record)[order])]


def rejected_cancels_are_made_up_for(record: Record) -> Iterator[str]:
    """The gateway's own cancel must come, and again while the venue refuses it."""
    deadlines = Deadlines(record)
    refusals: dict[str, list[float]] = defaultdict(list)
    for row in (*record.gateways_own, *record.orders()) if stuck_cancels(record) else ():
        if (row["kind"], row["result"]) == ("cancel", "rejected"):
            bisect.insort(refusals[record.root(row["order_id"])], seconds(row["time_ns"]))
    for order, rejected in stuck_cancels(record):
        ended = _ended(_states(record)[order])
        steps = [rejected, *(time for time in refusals[order] if rejected < time < ended), ended]
        for since, came in zip(steps, steps[1:]):
            refused = bisect.bisect(refusals[order], since)
            pause = min(FIRST_RETRY_S * 2 ** (refused - 1), LAST_RETRY_S) if refused else 0
            if came > since + REACTION_S and came > deadlines.after(since, order, pause):
                yield f"{order} rested until {came:.2f} s with no cancel, since one was rejected by {since:.2f} s"  # fmt: skip


def only_stuck_replaces_are_rejected(record: Record) -> Iterator[str]:
    for intent, following in _rejected_unsent(record, "replace"):
        rejected = _rejected_by(record, following)
        order = record.roots[intent["order_id"]]
        if following and rejected < _ended(_states(record)[order]):
            limit = seconds(intent["max_age_ns"] or 0)
            waited = rejected - seconds(intent["cause_time_ns"])
            early = waited < min(STUCK_S, limit / 2) - ALLOWANCE_S
            if not limit or (early and not _was_lost(record, record.login(order), rejected)):
                yield f"{intent['order_id']} was rejected unsent, while its order rested"


def _was_lost(record: Record, login: str, time: float) -> bool:
    """A change to an order on a lost login is rejected at once."""
    spans = [(t.start, t.end) for t in logins.troubles(record) if t.login == login]
    if any(start < time < end + STUCK_S for start, end in [*spans, *logins.closures(record)]):
        return True
    starvation = Starvation(record)
    return any(starvation.of(record.gateway(site), time - STUCK_S, time) > LOST_S for site in SITES)


def replaces_name_the_exact_total(record: Record) -> Iterator[str]:
    """That is what is to rest, and what had filled as far as the gateway can have known."""
    asked = {intent["order_id"]: int(intent["quantity"]) for intent in record.intents}
    replaces = (o for o in record.orders() if record.fix and o["kind"] == "replace")
    by_order: dict[str, list[Row]] = defaultdict(list)
    for replace in (replace for replace in replaces if replace["order_id"] in asked):
        by_order[record.roots[replace["order_id"]]].append(replace)
    deadlines = Deadlines(record)
    for order, own in by_order.items():
        states = _states(record)[order]
        for replace in own:
            name, time = replace["order_id"], seconds(replace["time_ns"])
            earlier = [state for state in states if state.time < time]
            base = int(record.written[name][-1].total) - asked[name]
            fills = [0, *(state.filled for state in earlier)]
            untils = [*(state.time for state in earlier), time]
            until = max((t for n, t in zip(fills, untils) if n == base), default=None)
            cause = seconds(replace["cause_time_ns"])
            if until is None or (cause > until + REACTION_S and cause > deadlines.after(until, order)):
                yield f"{name} counted {base} shares as filled, which its order did not have then"
            excess = int(replace["quantity"]) - asked[name]
            if excess > 0 and replace["result"] == "accepted":
                anew = (seconds(r["time_ns"]) for r in own if r["result"] == "accepted")
                trimmed = min([_trimmed(states, time, excess), *(t for t in anew if t > time)])
                if trimmed > deadlines.after(time, order):
                    yield f"{name} left {excess} shares too many resting until {trimmed:.2f} s"


def _trimmed(states: list[State], since: float, excess: int) -> float:
    """When requests had taken an excess off, or the order ended. A fill takes nothing off."""
    for state in (state for state in states if state.time >= since):
        excess -= state.cut * (state.time > since)
        if excess <= 0 or not state.leaves:
            return state.time
    return math.inf
