"""The promises about the operator's commands. Each check yields its breaches."""

from __future__ import annotations

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, fields, replace

from . import days
from .operators import CLOCK_ERROR_S, Command
from .record import Change, Record, Row, seconds
from .starvation import Starvation
from .watcher import Look

# What each command may log, once each.
ACTIONS = {
    **dict.fromkeys(("set", "attach", "subscribe", "retire"), ("REVISE",)),
    "upgrade": ("UPGRADE",),
    "apply": ("REVISE", "UPGRADE"),
    "rollback": ("ROLLBACK",),
    "set-positions": ("SET_POSITIONS",),
    "pause": ("PAUSE", "CANCEL_ORDERS"),
    "flatten": ("PAUSE",),
    "resume": ("RESUME",),
}
# As in Probe.java.
PRICE_PER_CODE = 10**10
PRICE_PER_DAY = 10**8
PROBE_NOTIONAL = 10**14
TALLYING = ("Probe", "Skipper")
# It falls behind by its own doing, so it is owed no timely orders.
LAGGARD = "Laggard"
# A new strategy trades within this time, if a site and a majority are there for it.
START_LIMIT_S = 3.0
# A desk's view is at most this old.
STALE_S = 2.0


@dataclass(frozen=True)
class Limits:
    """The risk limits, named as their options are."""

    max_quantity: int = 1_000_000
    max_notional: int = 10_000_000
    max_position: int = 100_000_000
    price_band_bps: int = 1000
    max_order_rate: int = 1000
    runaway_denials: int = 1000

    def asked(self, command: Command) -> Limits:
        values = {f.name: command.option("--" + f.name.replace("_", "-")) for f in fields(self)}
        return replace(self, **{name: int(value) for name, value in values.items() if value})


@dataclass(frozen=True)
class State:
    """What a strategy should be after some changes."""

    paused: bool = False
    retired: bool = False
    revisions: int = 0
    code: int = 1
    mark: int = 0
    data: int = 0
    limits: Limits = Limits()
    # The code, mark and data before the last upgrade, until a rollback returns to them.
    former: tuple[int, int, int] | None = field(default=None, compare=False)
    # Whether it may be latched off as a runaway.
    suspect: bool = field(default=False, compare=False)

    def asked(self, command: Command) -> State:
        """Returns this state with all that a command asks for."""
        verb = command.words[0].replace("flatten", "pause")
        if verb in ("pause", "resume"):
            suspect = self.suspect and (verb == "pause" or self.limits.runaway_denials == 1)
            return replace(self, paused=verb == "pause", suspect=suspect)
        if verb == "attach":
            return replace(self, data=int(re.findall(r"\d+", command.option("--data"))[0]))
        if verb in ("deploy", "set") and "--param" not in command.words:
            limits = self.limits.asked(command)
            return replace(self, limits=limits, suspect=self.suspect or limits.runaway_denials == 1)
        if verb in ("set", "upgrade", "apply"):
            code = {"": self.code, "Probe": 1}.get(command.option("--class"), 2)
            upgrades = verb == "upgrade" or code != self.code
            former = (self.code, self.mark, self.data) if upgrades else self.former
            mark = int(command.option("--param").split("=")[1])
            return replace(self, code=code, mark=mark, former=former)
        if verb == "rollback" and self.former:
            code, mark, data = self.former
            return replace(self, code=code, mark=mark, data=data, former=None)
        return replace(self, retired=True, former=None) if verb == "retire" else self


def history(record: Record, strategy: str) -> list[tuple[Change, Command]]:
    """Returns a strategy's logged changes in order, each with the command that made it."""
    by_author = {command.author: command for command in record.commands}
    own = (c for c in sorted(record.changes) if c.strategy == strategy and c.author in by_author)
    return [(change, by_author[change.author]) for change in own]


def _deploys(record: Record, strategy: str) -> list[Command]:
    return [c for c in record.commands if c.words[0] == "deploy" and c.option("--name") == strategy]


def first_state(record: Record, strategy: str) -> State:
    dear = strategy.startswith(TALLYING)
    state = State(limits=Limits(max_notional=PROBE_NOTIONAL) if dear else Limits())
    deploys = _deploys(record, strategy)
    return state.asked(deploys[0]) if deploys else state


def _states(record: Record, strategy: str) -> list[State]:
    """Returns the state after none of the changes, after one, and so on."""
    states = [first_state(record, strategy)]
    for change, command in history(record, strategy):
        state = states[-1] if change.action == "CANCEL_ORDERS" else states[-1].asked(command)
        revised = change.action not in (*ACTIONS["pause"], *ACTIONS["resume"])
        states.append(replace(state, revisions=state.revisions + revised))
    return states


def state_at(record: Record, strategy: str, position: int) -> State:
    passed = sum(change.position < position for change, _ in history(record, strategy))
    return _states(record, strategy)[passed]


def one_history(record: Record) -> Iterator[str]:
    """All log nodes, in all their lives, name the same changes, and each was asked for."""
    by_author = {command.author: command for command in record.commands}
    numbers: dict[str, list[int]] = defaultdict(list)
    for change in sorted(record.changes):
        numbers[change.strategy].append(change.number)
        words = by_author[change.author].words if change.author in by_author else ("", "")
        if change.action not in ACTIONS.get(words[0], ()) or words[1] != change.strategy:
            yield f"nobody asked for {change}"
    for strategy, seen in numbers.items():
        if seen != list(range(1, len(seen) + 1)):
            yield f"the changes of {strategy} are numbered {seen}"
    for (author, action), count in Counter((c.author, c.action) for c in record.changes).items():
        if count > 1:
            yield f"{action} by {author} was logged {count} times"


def answers_are_true(record: Record) -> Iterator[str]:
    """A refused command changed nothing. A confirmed one held at some time while it ran."""
    for command in record.commands:
        said = f"{command.author} ({' '.join(command.words)})"
        if command.code not in (0, 1, 2) or "\tat " in command.answer:
            yield f"{said} crashed with exit code {command.code}"
        if command.words[0] not in ACTIONS:
            continue
        changes = history(record, command.words[1])
        own = [n for n, (_, author) in enumerate(changes, 1) if author is command]
        if command.code == 2 and own:
            yield f"{said} was refused, but is change {own[0]}"
        if command.code != 0:
            continue
        numbered = [(n, other) for n, (_, other) in enumerate(changes, 1)]
        first = max((n for n, o in numbered if o.code == 0 and o.end < command.start), default=0)
        last = min((n - 1 for n, o in numbered if o.start > command.end), default=len(changes))
        states = _states(record, command.words[1])
        if not any(s.asked(command) == s for s in states[first : last + 1]):
            yield f"{said} was confirmed, but did not take effect"
        if not all(first < n <= last for n in own):
            yield f"{said} is change {own[0]}, out of the order in which commands were given"
        if not own and re.search("the new|It has no open orders", command.answer):
            yield f"{said} was confirmed, but is not in the log"


def deploys_are_true(record: Record) -> Iterator[str]:
    # The nodes run on after the lab's last look, and the evidence ends there.
    last_look = max((seconds(row["time_ns"]) for row in record.health), default=math.inf)
    for name in sorted({c.option("--name") for c in record.commands if c.words[0] == "deploy"}):
        codes = {c.code or int(c.end > last_look) for c in _deploys(record, name)}
        if 0 in codes and name not in record.workers:
            yield f"the deployment of {name} was confirmed, but is not in the log"
        if codes == {2} and name in record.workers:
            yield f"the deployment of {name} was refused, but is in the log"


def saved(record: Record) -> Iterator[tuple[Row, State]]:
    """Yields each intent but the cancels, with what its strategy should have been by then."""
    changes = {strategy: history(record, strategy) for strategy in record.workers}
    states = {strategy: _states(record, strategy) for strategy in record.workers}
    for intent in (i for i in record.intents if i["strategy"] in states and i["kind"] != "cancel"):
        strategy, position = intent["strategy"], int(intent["position"])
        yield intent, states[strategy][sum(c.position < position for c, _ in changes[strategy])]


def stopped_means_stopped(record: Record) -> Iterator[str]:
    for intent, state in saved(record):
        if (state.paused and intent["cause"] != "manual") or state.retired:
            yield f"{intent['strategy']} saved {intent['order_id']} while paused or retired"


def stopped_is_never_shown_trading(record: Record) -> Iterator[str]:
    """Between a confirmed pause or retirement and any `resume`, no desk shows it as trading."""
    for stop in (c for c in record.commands if c.words[0] in ("pause", "retire") and c.code == 0):
        name = stop.words[1]
        resumes = (c for c in record.commands if list(c.words[:2]) == ["resume", name])
        # An unconfirmed command may be logged at any later time.
        starts = (c.start for c in resumes if c.code == 1 or c.end > stop.start)
        until = min(starts, default=math.inf) - STALE_S
        for look in (k for k in record.looks if stop.end + STALE_S < k.time < until):
            calm = not any(f.start < look.time + 1 and stop.end < f.over + 7 for f in record.faults)
            if calm and name in look.trading and _can_know(record, look, stop.end + STALE_S):
                yield f"{look.desk} showed {name} as trading at {look.time:.1f} s, though stopped"


def _can_know(record: Record, look: Look, due: float) -> bool:
    return due + Starvation(record).of_status(look.desk, due - STALE_S, look.time) < look.time


def probes_show_each_change(record: Record) -> Iterator[str]:
    """Each change counts once, from its position on, and state outlives changes and moves."""
    counts: Counter[str] = Counter()
    for intent, state in saved(record):
        strategy = intent["strategy"]
        if strategy.startswith("Probe") and int(intent["price"]) >= PRICE_PER_CODE:
            quantity = 1 + 10_000 * state.revisions + 100 * state.mark + state.data
            night_count = days.number(record, intent) - 1
            price = PRICE_PER_CODE * state.code + PRICE_PER_DAY * night_count
            due = (quantity, price + 100 * counts[strategy])
            shown = (int(intent["quantity"]), int(intent["price"]))
            counts[strategy] += 1
            if shown != due:
                yield f"{strategy} shows {shown}, not {due}, at position {intent['position']}"


def moves_last(record: Record) -> Iterator[str]:
    """After a confirmed move or drain, only the right worker emits, until another is ordered."""
    moves = [c for c in record.commands if c.words[0] in ("move", "drain", "rebalance")]
    for move in (m for m in moves if m.code == 0 and m.words[0] != "rebalance"):
        if "--undo" in move.words:
            continue
        for strategy in move.words[1:2] if move.words[0] == "move" else record.workers:
            rivals = (m for m in moves if m is not move and m.code != 2)
            rivals = (m for m in rivals if m.words[0] != "move" or m.words[1] == strategy)
            # An unconfirmed command may be logged at any later time.
            open_ended = (m.start for m in rivals if m.code != 0 or m.end > move.start)
            until = min(open_ended, default=math.inf) - CLOCK_ERROR_S
            for worker in _hosts(record, strategy, move.end, until):
                if (worker == move.words[-1]) != (move.words[0] == "move"):
                    yield f"{strategy} is on worker {worker} after {' '.join(move.words)}"


def _hosts(record: Record, strategy: str, start: float, end: float) -> set[str]:
    """The workers that a status names in a span, and those of the grants made in it."""
    hosts = set()
    for look in (c for c in record.commands if c.words[0] == "status"):
        if start < look.start and look.end < end:
            listed = look.json().get("strategies", ())
            hosts |= {str(s["worker"]) for s in listed if s["name"] == strategy}
    ticks = (i for i in record.intents if i["strategy"] == strategy and i["cause"] == "tick")
    inside = [int(i["position"]) for i in ticks if start < seconds(i["cause_time_ns"]) < end - 1]
    if inside:
        grants = ((int(e), w) for (s, e), w in record.holders.items() if s == strategy)
        hosts |= {worker for epoch, worker in grants if inside[0] < epoch < inside[-1]}
    return hosts


def planned_stops_cost_nothing(record: Record) -> Iterator[str]:
    """A run whose one fault is the restart of a node in maintenance cancels no intent."""
    steps = [c for c in record.commands if c.words[0] == "maintenance"]
    if len(steps) < len(record.commands) or not steps:
        return
    if steps[0].code != 0 or steps[-1].code != 0:
        yield f"maintenance of {steps[0].words[2]} was not confirmed"
    if cancelled := sum(intent["outcome"] == "cancelled-unsent" for intent in record.intents):
        yield f"{cancelled} intents were cancelled around a planned stop"


def rests(record: Record, strategy: str) -> Iterator[tuple[float, float]]:
    """Yields the spans in which a strategy may have been absent, late, paused, retired or latched."""
    yield from [(-math.inf, math.inf)] * strategy.startswith(LAGGARD)
    if deploys := _deploys(record, strategy):
        unconfirmed = max([deploys[-1].end, *(fault.over for fault in record.faults)])
        logged = min((c.end for c in deploys if c.code == 0), default=unconfirmed)
        yield -math.inf, logged + START_LIMIT_S
    changes = history(record, strategy)
    for n, state in enumerate(_states(record, strategy)[1:]):
        if state.paused or state.retired or state.suspect:
            later = (c.end for _, c in changes[n + 1 :] if c.code == 0)
            yield changes[n][1].start - CLOCK_ERROR_S, min(later, default=math.inf)
