"""The promises about halts. Each check yields its breaches."""

from __future__ import annotations

import math
from collections.abc import Iterator
from dataclasses import dataclass

from .faults import ALLOWANCE_S, DISK_LOSSES, HALTS, STOP_LIMIT_S, phases
from .operators import CLOCK_ERROR_S, CLOSER, VIEWER, Command
from .record import Hold, Record, seconds

ALL = "*"
LAB = "lab"
# The lab does not record when its own halts and liftings were answered.
LAB_ANSWER_S = 1.0
CANCEL_LIMIT_S = 1.0


@dataclass(frozen=True)
class Halt:
    """A halt as its operator saw it. `reason` is its own name in the log."""

    reason: str
    scope: str
    start: float
    answered: float
    reached: tuple[str, ...]
    logged: bool
    cancels: bool

    def covers(self, strategy: str) -> bool:
        return self.scope in (ALL, strategy)


def _scope(command: Command) -> str:
    return ALL if "--all" in command.words else command.words[1]


def given(record: Record) -> Iterator[Halt]:
    for command in (c for c in record.commands if c.words[0] == "halt" and c.code != 2):
        told = command.json()
        yield Halt(
            command.author,
            _scope(command),
            command.start - CLOCK_ERROR_S,
            command.end,
            tuple(told.get("reached", ())),
            told.get("logged", False),
            "--cancel-orders" in command.words,
        )
    nodes = sorted({row["endpoint"].partition("/")[0] for row in record.status})
    for fault in (f for f in record.faults if f.do in HALTS):
        start, answered = fault.start, fault.start + LAB_ANSWER_S
        near = [f for f in record.faults if f.start < answered and start < f.end]
        asked = (n for n in nodes if "." in n and (fault.target == "all" or fault.hits(n)))
        reached = tuple(n for n in asked if not any(f.stops(n) for f in near))
        yield Halt("", ALL, start, answered, reached, False, fault.do != "halt")


def _lifts(record: Record, strategy: str) -> list[Command]:
    lifts = (c for c in record.commands if c.words[0] == "lift" and c.code != 2)
    return [lift for lift in lifts if _scope(lift) in (ALL, strategy)]


def _lab_lifts(record: Record, halt: Halt) -> list[float]:
    return [f.end for f in record.faults if f.do in HALTS and f.end > halt.start]


def _earliest_lifting(record: Record, halt: Halt, strategy: str) -> float:
    """A lifting that had ended before a halt was given cannot end that halt."""
    lifts = (lift for lift in _lifts(record, strategy) if lift.end > halt.start + CLOCK_ERROR_S)
    starts = [lift.start - CLOCK_ERROR_S for lift in lifts]
    return min(starts + _lab_lifts(record, halt), default=math.inf)


def logged(record: Record, strategy: str) -> list[Hold]:
    """The halts and liftings of a strategy, in log order."""
    lane = record.lanes.get(strategy, 0)
    return sorted(h for h in record.holds if h.lane == lane and h.scope in (ALL, strategy))


def _places(record: Record, halt: Halt, strategy: str) -> list[int]:
    holds = logged(record, strategy)
    return [hold.position for hold in holds if not hold.lifts and hold.reason == halt.reason]


def _keeps(record: Record, halt: Halt, node: str) -> bool:
    losses = (f for f in record.faults if f.do in DISK_LOSSES and f.end > halt.start)
    return node in halt.reached and not any(fault.hits(node) for fault in losses)


def _bound_from(record: Record, halt: Halt, worker: str, log: str) -> float:
    """When a worker must have stopped. Until the log has the halt, only disks remember it."""
    keepers = (worker, f"{worker.split('.')[0]}.{log}")
    if worker in halt.reached and (halt.logged or any(_keeps(record, halt, n) for n in keepers)):
        return halt.answered + ALLOWANCE_S
    return halt.answered + STOP_LIMIT_S if halt.logged else math.inf


def _committed_by(record: Record, strategy: str, time: float) -> float:
    """A position past which all came after a time, even if the exchange's clock has fallen behind.

    That happens when it restarts after its wall clock has jumped.
    """
    lane = f"/{record.lanes.get(strategy, 0)}"
    rows = (r for r in record.status if r["endpoint"].endswith(lane) and r["role"] == "leader")
    soon = (row for row in rows if time <= seconds(row["time_ns"]) <= time + CLOCK_ERROR_S)
    return max((int(row["commit_position"]) for row in soon), default=math.inf)


def logged_by(record: Record, strategy: str, time: float) -> Iterator[Halt]:
    """The confirmed halts of a strategy that its lane had committed by a time."""
    committed = _committed_by(record, strategy, time)
    for halt in (h for h in given(record) if h.logged and h.covers(strategy)):
        if any(place <= committed for place in _places(record, halt, strategy)):
            yield halt


def nothing_sent(record: Record) -> Iterator[str]:
    """Only cancels leave a halted worker, and what the halt held back never does."""
    for halt in given(record):
        for strategy in filter(halt.covers, record.workers):
            until = _earliest_lifting(record, halt, strategy)
            place = min(_places(record, halt, strategy), default=0)
            freed = _committed_by(record, strategy, until)
            for order in record.orders():
                if order["strategy"] != strategy or order["kind"] == "cancel":
                    continue
                arrival, worker = seconds(order["time_ns"]), record.sender(order)
                position = int(order["position"])
                early = arrival < until and position <= freed
                if arrival > halt.answered and (early or position < place):
                    bound = _bound_from(record, halt, worker, record.log(order))
                    if record.earliest_send(order) > bound:
                        late = f"{arrival - halt.answered:.2f} s after the halt {halt.reason}"
                        yield f"{worker} sent {order['order_id']} {late}"


def nothing_saved(record: Record) -> Iterator[str]:
    holds = {strategy: logged(record, strategy) for strategy in record.workers}
    for intent in (i for i in record.intents if i["kind"] != "cancel"):
        before = [h for h in holds[intent["strategy"]] if h.position < int(intent["position"])]
        if before and not before[-1].lifts:
            yield f"{intent['strategy']} saved {intent['order_id']} under {before[-1]}"


def reaches_the_log(record: Record) -> Iterator[str]:
    """A halt is logged if it says so, or if a node that was reached has kept its disk."""
    mended = all(fault.over < math.inf for fault in record.faults)
    for halt in given(record):
        keepers = [node for node in halt.reached if _keeps(record, halt, node)]
        for strategy in filter(halt.covers, record.workers):
            log = record.logs[record.lanes.get(strategy, 0)]
            kept = any(node.endswith(f".{log}") or halt.scope == ALL for node in keepers)
            # A node holds only the lanes of its own log.
            kept &= any(node.endswith(f".{log}") or "worker" in node for node in keepers)
            if (halt.logged or (kept and mended)) and not _places(record, halt, strategy):
                yield f"the halt {halt.reason} of {strategy} is not in the log"


def each_was_asked_for(record: Record) -> Iterator[str]:
    """The log names the user of each halt and lifting, and a viewer can give neither."""
    for hold in sorted(h for h in record.holds if h.user != LAB):
        verb = "lift" if hold.lifts else "halt"
        asked = (c for c in record.commands if c.words[0] == verb and c.code != 2)
        own = (c for c in asked if c.user == hold.user and (hold.lifts or c.author == hold.reason))
        # A halt of all is repeated by name for a strategy that is deployed under it.
        scopes = {hold.scope} if hold.lifts else {hold.scope, ALL}
        if hold.user == VIEWER or not any(_scope(command) in scopes for command in own):
            yield f"nobody with the right asked for {hold}"


def cancels_what_rests(record: Record) -> Iterator[str]:
    """On a whole cluster, no earlier order fills after a halt with `--cancel-orders`."""
    positions = {intent["order_id"]: int(intent["position"]) for intent in record.intents}
    for halt in (h for h in given(record) if h.cancels and h.reached):
        start = halt.answered + CANCEL_LIMIT_S
        if any(p.faults and p.start < start and halt.start < p.end for p in phases(record.faults)):
            continue
        for fill in (f for f in record.trail.fills if halt.covers(f["strategy"])):
            time = record.trail.seconds(fill["time"])
            place = min(_places(record, halt, fill["strategy"]), default=0)
            if time > start and positions[fill["order_id"]] < place:
                yield f"{fill['order_id']} filled {time - halt.answered:.2f} s after {halt.reason}"


def first_catching(record: Record, strategy: str, position: int) -> float:
    """When the first halt was given that the log places after a position."""
    halts = (halt for halt in given(record) if halt.covers(strategy))
    later = (h for h in halts if any(place > position for place in _places(record, h, strategy)))
    return min((halt.start for halt in later), default=math.inf)


def rests(record: Record, strategy: str) -> Iterator[tuple[float, float]]:
    """Yields the spans in which a strategy may have been halted."""
    holds = logged(record, strategy)
    closed = [hold.position for hold in holds if hold.lifts and hold.user == CLOSER]
    for halt in (h for h in given(record) if h.covers(strategy)):
        ends = [end + LAB_ANSWER_S for end in _lab_lifts(record, halt)]
        before_closing = max(_places(record, halt, strategy), default=0) < max(closed, default=0)
        for lift in (c for c in _lifts(record, strategy) if c.code == 0):
            knew = halt.logged and lift.start > halt.answered
            ends += [lift.end] if knew or (lift.user == CLOSER and before_closing) else []
        yield halt.start, min(ends, default=math.inf)
