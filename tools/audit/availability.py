"""P9: one sick part costs no orders. Each check yields its breaches. Times are in seconds."""

from __future__ import annotations

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from . import changes, days, halts, logins
from .faults import ALLOWANCE_S, DISK_BLOCKS, KILLS, SITES, Fault, Phase, merged, phases
from .record import Record, Row, once, seconds
from .recovery import catch_up, recovered
from .starvation import Starvation
from .watcher import Look

# A way that takes longer is not "in good time".
GOOD_TIME_S = 0.25
# A strategy whose intents wait this long does not trade, and the operator must be told by then.
OUTAGE_S = 2.0
# A run is not judged if waits for a core excuse more than this share of the intents that were owed.
MOST_STARVED = 0.01
# How the names of the stories begin in which a sound site is always ready to take over.
SICK_LEADER = "sick-leader"
# The alerts that say that some strategy's orders do not go out.
STOP_ALERTS = frozenset({
    "StrategyNotTrading", "StrategyNotStarted", "StrategySuspended", "StrategyFaulted",
    "StrategyHalted", "LaneWithoutLeader", "LaneHalted",
})  # fmt: skip
# The subject of an alert that stands for more than ten.
MANY = "many"


@dataclass(frozen=True)
class Way:
    """The exchange, one site's log node and workers, and one other member of the log."""

    log: str
    workers: tuple[str, ...]
    partner: str
    idle: float

    @property
    def nodes(self) -> tuple[str, ...]:
        return self.log, self.partner, "exchange", *self.workers

    def takes(self, faults: Sequence[Fault]) -> float:
        """The most time from a tick to its order that these faults explain."""
        return self.idle + sum(map(self._added, faults))

    def _added(self, fault: Fault) -> float:
        nodes = self.nodes
        if fault.do in ("slow", "handover"):
            return math.inf if any(map(fault.hits, self.workers)) else 0
        if fault.do in DISK_BLOCKS or any(map(fault.stops, nodes)):
            return math.inf if any(map(fault.hits, nodes)) else 0
        if fault.do in ("slow-disk", "stutter"):
            # A tick may meet one sync or stop that is under way, and then its own.
            return 2 * fault.amount * sum(map(fault.hits, nodes))
        legs = (
            [("exchange", node) for node in (self.log, *self.workers)],
            [(self.log, self.partner)],
            [(self.log, worker) for worker in self.workers],
        )
        there = sum(max(fault.adds(a, b) for a, b in leg) for leg in legs)
        return there + sum(max(fault.adds(b, a) for a, b in leg) for leg in legs)


def _workers(record: Record, strategy: str) -> list[str]:
    held = (worker for (name, _), worker in record.holders.items() if name == strategy)
    return sorted({record.workers[strategy], *held})


def ways(record: Record, strategy: str) -> list[Way]:
    log = record.logs[record.lanes.get(strategy, 0)]
    numbers, trip = _workers(record, strategy), record.round_trips
    return [
        Way(
            f"{site}.{log}",
            tuple(f"{site}.worker{number}" for number in numbers),
            partner,
            trip.get(f"{site}_exchange", 0) + trip.get(link, 0) + 2 * trip.get("jitter", 0),
        )
        for site, other in (SITES, SITES[::-1])
        for partner, link in ((f"{other}.{log}", "north_south"), ("witness", f"{site}_witness"))
    ]


@once
def _upheavals(record: Record) -> set[Phase]:
    """The site that loses a tie-break falls behind, and no fault's record says which.

    So any other fault may strike the chosen site, until the loser has caught up.
    """
    every = list(phases(record.faults))
    splits = merged([(p.start, p.end) for p in every if any(f.parts_the_sites() for f in p.faults)])
    return {
        phase
        for phase in every
        if not all(fault.parts_the_sites() for fault in phase.faults)
        and any(since <= phase.start < until + catch_up(until - since) for since, until in splits)
    }


def _closed(record: Record, way: Way) -> list[tuple[float, float]]:
    """The spans in which a way was sick, each with the time that its own parts get to recover."""
    spans: list[tuple[float, float]] = []
    upheavals, outage, due, needs_all = _upheavals(record), 0.0, -math.inf, False
    for phase in phases(record.faults):
        if phase.start >= due:
            outage, needs_all = 0, False
        kills = [f for f in phase.faults if f.do in KILLS and any(map(f.hits, way.nodes))]
        # A node that cannot trust its disk must hear the others, so their faults hold it up.
        needs_all = needs_all or any(kill.do != "kill" for kill in kills)
        if way.takes(phase.faults) > GOOD_TIME_S or phase in upheavals or (needs_all and phase.faults):  # fmt: skip
            started = (recovered(record)[kill] for kill in kills)
            # Trouble with the exchange keeps no node from following the log.
            inner = [f for f in phase.faults if "exchange" not in (f.target, f.peer)]
            if way.takes(inner) > GOOD_TIME_S or phase in upheavals:
                outage += phase.end - phase.start
            due = max(due, record.failover + max([phase.end + catch_up(outage), *started]))
            spans.append((phase.start, due))
        else:
            outage = max(0, outage - (phase.end - phase.start))
    return merged(spans)


class BestWay:
    """How long a strategy's quickest healthy way took, at each time."""

    def __init__(self, record: Record, strategy: str) -> None:
        closed = {way: _closed(record, way) for way in ways(record, strategy)}
        every = list(phases(record.faults))
        self._upsets = [phase.start for phase in every]
        self._starts = sorted({*self._upsets, *(end for own in closed.values() for _, end in own)})
        self._takes = [
            [
                math.inf
                if any(since <= time < until for since, until in spans)
                else way.takes(every[bisect.bisect(self._upsets, time) - 1].faults)
                for way, spans in closed.items()
            ]
            for time in self._starts
        ]

    def during(self, start: float, end: float) -> float:
        """The time of the best way that stayed open throughout, or infinity."""
        first, last = bisect.bisect(self._starts, start) - 1, bisect.bisect(self._starts, end)
        return min(map(max, zip(*self._takes[first:last])))

    def is_steady(self, start: float, end: float) -> bool:
        return bisect.bisect(self._upsets, start) == bisect.bisect(self._upsets, end)


@dataclass(frozen=True)
class Wait:
    """An intent that nothing an operator did, and no night, can have held back."""

    intent: Row
    # When the exchange made its cause known, when it was due at the latest, and when it was taken.
    known: float
    due: float
    taken: float
    # The time of the best way that was open from its cause until it was due.
    way: float
    # Whether no fault began or ended then, or within a failover's time before.
    steady: bool

    @property
    def lasted(self) -> float:
        return self.taken - self.known


@once
def waits(record: Record) -> list[Wait]:
    return list(_waits(record))


def _waits(record: Record) -> Iterator[Wait]:
    arrivals = {order["order_id"]: seconds(order["time_ns"]) for order in record.taken()}
    best = {strategy: BestWay(record, strategy) for strategy in record.workers}
    rests = {
        strategy: [*changes.rests(record, strategy), *halts.rests(record, strategy)]
        for strategy in record.workers
    }
    nights = days.nights(record)
    failover = record.failover
    holdups, answered = logins.holdups(record), record.rejected_unsent()
    for intent in (intent for intent in record.intents if intent["order_id"] not in answered):
        strategy, cause = intent["strategy"], seconds(intent["cause_time_ns"])
        known = cause + (record.report_delay if intent["cause"] == "report" else 0)
        limit = seconds(intent["max_age_ns"]) if intent["max_age_ns"] else math.inf
        due = min(cause + limit, known + OUTAGE_S)
        if any(since < due and cause < until for since, until in (*rests[strategy], *nights)):
            continue
        way = best[strategy].during(cause, due)
        held = holdups[strategy]
        begun = bisect.bisect(held, (due,))
        free = max(known, held[begun - 1][1]) if begun else known
        steady = best[strategy].is_steady(cause - failover, due)
        needs = way + ALLOWANCE_S + (0 if steady else failover)
        taken = arrivals.get(intent["order_id"], math.inf)
        owed = free + needs <= due
        if known < free and taken < math.inf:
            # One that outlived a takeover has its 2 s anew once the login is back.
            again = any(free < until and since < free + OUTAGE_S for since, until in held)
            owed = taken > free + OUTAGE_S and not again
            way = best[strategy].during(cause, free + OUTAGE_S)
        yield Wait(intent, known, due, taken, way if owed else math.inf, steady)


def owed(record: Record) -> list[Wait]:
    return [wait for wait in waits(record) if wait.way <= GOOD_TIME_S]


@once
def _missed(record: Record) -> list[tuple[Wait, bool]]:
    """The intents that were late beside a healthy way, and whether waits for a core explain each."""
    full = [look.time for look in record.looks if "WitnessFull" in look.alerts]
    late = (wait for wait in owed(record) if wait.lasted > OUTAGE_S)
    late = (wait for wait in late if not any(abs(time - wait.known) < OUTAGE_S for time in full))
    starvation = Starvation(record)
    return [(wait, _starved(record, starvation, wait)) for wait in late]


def starved_beyond(record: Record, share: float) -> str:
    """Says how many intents needed the excuse of too few cores, if over a share of all did."""
    starved, judged = sum(excused for _, excused in _missed(record)), len(owed(record))
    return f"it had too few cores for {starved} of {judged} intents" * (starved > share * judged)


def healthy_way_is_used(record: Record) -> Iterator[str]:
    for wait in (wait for wait, excused in _missed(record) if not excused):
        fate = "expired" if wait.taken == math.inf else f"waited {wait.lasted:.2f} s"
        yield (
            f"an intent of {wait.intent['strategy']} from {wait.known:.2f} s {fate}, "
            f"beside a way of {wait.way * 1000:.0f} ms"
        )
    yield from filter(None, [starved_beyond(record, 0.5)])


def sick_leader_costs_nothing(record: Record) -> Iterator[str]:
    """These stories get no time for a failover or for catching up: no intent may expire."""
    if record.name.startswith(SICK_LEADER):
        for wait in (wait for wait in waits(record) if wait.taken == math.inf):
            yield f"an intent of {wait.intent['strategy']} from {wait.known:.2f} s expired"


def _starved(record: Record, starvation: Starvation, wait: Wait) -> bool:
    """Whether waits for a core used up the time of each way that no fault closed."""
    faults = [f for f in record.faults if f.start <= wait.due and wait.known < f.over]
    failover = record.failover

    def is_late(way: Way) -> bool:
        processes = ("shaper", *way.nodes)
        if not any(starvation.starves(process, wait.known, wait.due) for process in processes):
            return False

        def starved(start: float) -> float:
            return sum(starvation.of(process, start, wait.due) for process in processes)

        # Waits as long as the failure timeout can set off a failover too.
        lately = starved(wait.known - failover)
        if lately >= record.failure_timeout:
            added = lately + failover
        else:
            added = starved(wait.known) + (0 if wait.steady else failover)
        return lately > 0 and wait.known + way.takes(faults) + added + ALLOWANCE_S > wait.due

    left = [w for w in ways(record, wait.intent["strategy"]) if w.takes(faults) <= GOOD_TIME_S]
    return bool(left) and all(map(is_late, left))


def outages_are_told(record: Record) -> Iterator[str]:
    """A desk's status and its alerts both tell of an outage, by its first answer after 2 s."""
    starvation, desks = Starvation(record), {look.desk for look in record.looks}
    for strategy, start, end in _outages(record):
        told = start + OUTAGE_S
        due = {desk: told + starvation.of_status(desk, start, told) for desk in desks}
        last: dict[str, float] = {}
        for look in (k for k in record.looks if due[k.desk] <= k.time < end - 0.5):
            last.setdefault(look.desk, look.time)
        seen = [k for k in record.looks if start <= k.time <= last.get(k.desk, due[k.desk])]
        said = f"{strategy} sent nothing from {start:.2f} s to {end:.2f} s, and after 2 s"
        if last and all(strategy in look.trading for look in seen):
            yield f"{said} the status showed it trading"
        elif last and not any(_names(record, look, strategy) for look in seen):
            yield f"{said} there was no alert for it"


def _names(record: Record, look: Look, strategy: str) -> bool:
    """Whether an alert about stopped trading names a strategy, its worker or a log that it needs."""
    own = {strategy, MANY, f"lane {record.lanes.get(strategy, 0)}", *["gateway"] * record.fix}
    own |= {f"worker {number}" for number in _workers(record, strategy)}
    return any(name in STOP_ALERTS and about in own for name, about in zip(look.alerts, look.subjects))


def _outages(record: Record) -> Iterator[tuple[str, float, float]]:
    """Yields the spans in which a strategy always had an intent waiting, and none was taken."""
    by_strategy: dict[str, list[Wait]] = defaultdict(list)
    for wait in waits(record):
        by_strategy[wait.intent["strategy"]].append(wait)
    for strategy, own in by_strategy.items():
        start = end = -math.inf
        for wait in own:
            if wait.known > end + 0.5:
                yield from [(strategy, start, end)] if end > start + OUTAGE_S else []
                start = wait.known
            end = max(end, wait.due if wait.taken == math.inf else wait.taken)
            if wait.taken < math.inf:
                yield from [(strategy, start, wait.taken)] if wait.taken > start + OUTAGE_S else []
                start = end = wait.taken
        yield from [(strategy, start, end)] if end > start + OUTAGE_S else []
