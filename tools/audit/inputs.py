"""The promises about ticks and signals, by what the probes' orders say that they have heard."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise, product

from . import changes, days
from .faults import KILLS, SITES
from .operators import CLOCK_ERROR_S, Command
from .publishers import Attempt
from .record import Record, Row, seconds
from .recording import KINDS, Tick
from .recovery import RECOVERY_S, restarts

# As in Probe.java. A tally's price has a band and a digest, and its quantity is its count plus 1.
MODULUS, FACTOR = 999_983, 31
CENTS_PER_BAND = 1_000_000
SIGNAL_BAND = 5
TICK_BANDS = range(10, 90)
# A venue that any strategy can reach gets orders far more often.
OUTAGE_S = 1.0


@dataclass(frozen=True)
class Tally:
    intent: Row
    band: int
    count: int
    digest: int

    @property
    def time(self) -> float:
        return seconds(self.intent["cause_time_ns"])


class Digests:
    """Gives the digest of any stretch of some numbers."""

    def __init__(self, numbers: Iterable[int]) -> None:
        self._upto = [0]
        for number in numbers:
            self._upto.append((FACTOR * self._upto[-1] + number) % MODULUS)

    def of(self, start: int, end: int) -> int:
        return (self._upto[end] - self._upto[start] * pow(FACTOR, end - start, MODULUS)) % MODULUS


def tallies(record: Record, bands: Sequence[int]) -> Iterator[Tally]:
    for intent in (i for i in record.intents if i["strategy"].startswith(changes.TALLYING)):
        band, digest = divmod(int(intent["price"]) // 100, CENTS_PER_BAND)
        if intent["kind"] == "new" and band in bands:
            yield Tally(intent, band, int(intent["quantity"]) - 1, digest)


def _batches(record: Record) -> list[list[Attempt]]:
    by_key: dict[tuple[str, int], list[Attempt]] = defaultdict(list)
    for attempt in record.signals:
        by_key[attempt.source, attempt.sequence].append(attempt)
    return list(by_key.values())


def repeats_get_one_answer(record: Record) -> Iterator[str]:
    retirements = [c for c in record.commands if c.words[0] == "retire" and c.code != 2]
    for attempts in _batches(record):
        said = f"batch {attempts[0].sequence} of {attempts[0].source}"
        if len(told := {attempt.first for attempt in attempts if attempt.code != 1}) > 1:
            yield f"{said} was told the numbers {sorted(told)}, where 0 is a refusal"
        for refused in (attempt for attempt in attempts if attempt.code == 2):
            if not any(c.words[1] == refused.strategy and c.start < refused.end for c in retirements):
                yield f"{said} was refused: {refused.answer}"


def confirmed(record: Record) -> list[Attempt]:
    """Each batch's first confirmation, by its number."""
    firsts = (next((a for a in attempts if a.code == 0), None) for attempts in _batches(record))
    return sorted(filter(None, firsts), key=lambda attempt: attempt.first)


def signals_count_once(record: Record) -> Iterator[str]:
    """At each tick, a probe has heard all that were confirmed before it, in the order told."""
    unsettled = [tries[0] for tries in _batches(record) if all(a.code == 1 for a in tries)]
    for strategy in sorted({attempt.strategy for attempt in record.signals}):
        batches = [attempt for attempt in confirmed(record) if attempt.strategy == strategy]
        # A batch that the close left unanswered may lie anywhere from its start on.
        until = min((a.start for a in unsettled if a.strategy == strategy), default=math.inf)
        values: list[int] = []
        for batch in batches:
            if batch.first != len(values) + 1:
                if batch.first <= len(values) or batch.end < until:
                    yield f"{strategy} had signal {batch.first} confirmed next after {len(values)}"
                break
            values += batch.values
        digests = Digests(values)
        for tally in (t for t in tallies(record, [SIGNAL_BAND]) if t.intent["strategy"] == strategy):
            said = f"{strategy} had heard {tally.count} signals at {tally.time:.2f} s"
            early = (batch for batch in batches if batch.end + CLOCK_ERROR_S < tally.time)
            if tally.count < (owed := max((b.first + len(b.values) - 1 for b in early), default=0)):
                yield f"{said}, of {owed} confirmed"
            elif tally.count > len(values):
                yield from [f"{said}, and {len(values)} were sent"] * (until == math.inf)
            elif tally.digest != digests.of(0, tally.count):
                yield f"{said}, but not those that were confirmed"


def as_number(tick: Tick) -> int:
    return KINDS.index(tick.kind) + 3 * 100 * tick.cents + 7 * tick.size


def no_tick_is_lost(record: Record) -> Iterator[str]:
    """Each tally is of the market's last ticks in a symbol, since the last break that was told."""
    market: dict[str, list[Tick]] = defaultdict(list)
    counts: dict[tuple[str, int], int] = {}
    for tick in record.ticks:
        market[tick.symbol].append(tick)
        counts[tick.symbol, 1000 * tick.time_us] = len(market[tick.symbol])
    digests = {symbol: Digests(map(as_number, ticks)) for symbol, ticks in market.items()}
    stretches: dict[tuple[str, str, int], tuple[int, int, int]] = {}
    # Each command explains one late start in a symbol.
    used: set[tuple[str, str]] = set()
    for tally in tallies(record, TICK_BANDS) if record.ticks else ():
        strategy, symbol = tally.intent["strategy"], tally.intent["symbol"]
        said = f"at {tally.time:.3f} s, {strategy}"
        # A gateway opens its day a moment after the lab has opened the venue's.
        logged_ns = days.open_ns(record, tally.intent)
        open_ns = 0 if record.fix else logged_ns
        end = counts.get((symbol, int(tally.intent["cause_time_ns"]) - open_ns), 0)
        if (start := end - tally.count) < 0 or tally.digest != digests[symbol].of(start, end):
            yield f"{said} had heard other ticks of {symbol} than the market's"
            continue
        band, began, reached = stretches.get((strategy, symbol, open_ns), (TICK_BANDS[0], 0, 0))
        stretches[strategy, symbol, open_ns] = (tally.band, start, end)
        if end <= reached or began != start < reached:
            yield f"{said} had heard a tick of {symbol} twice"
        elif tally.band != band:
            heard = seconds(open_ns + 1000 * market[symbol][reached - 1].time_us) if reached else 0
            yield from [f"{said} had been told of lost ticks"] * (not may_lose(record, tally, heard))
        elif start != began:
            missed = seconds(open_ns + 1000 * market[symbol][start - 1].time_us)
            if missed >= seconds(logged_ns):
                late = {(c.author, symbol) for c in _additions(record, tally, missed, not reached)}
                if late <= used:
                    yield f"{said} had missed the tick of {symbol} at {missed:.3f} s, untold"
                used.update(sorted(late - used)[:1])


def may_lose(record: Record, tally: Tally, since: float = -math.inf) -> bool:
    """Whether both feed handlers were out at once. One that lives keeps the session's ticks."""
    outages = (
        [
            # One that was killed must fetch them again first.
            (f.start, restarts(record)[f] + RECOVERY_S if f.do in KILLS else f.end)
            for f in record.faults
            if f.stops(record.gateway(site))
        ]
        for site in SITES
    )
    return record.itch and any(
        max(north[0], south[0], since) < min(north[1], south[1], tally.time)
        for north, south in product(*outages)
    )


def _additions(record: Record, tally: Tally, missed: float, first: bool) -> Iterator[Command]:
    """The commands that add a symbol, and may have taken effect only after a tick's time."""
    strategy, number = tally.intent["strategy"], tally.intent["symbol"].removeprefix("S")
    own = (c for c in record.commands if strategy in c.words and c.code != 2)
    for command in (command for command in own if command.start < tally.time + RECOVERY_S):
        verb = command.words[0]
        if verb == "deploy" and first:
            granted = (int(epoch) for name, epoch in record.grants if name == strategy)
            end = _passed(record, strategy, min(granted, default=0)) if command.code else command.end
            # A new strategy starts only once it can send orders.
            end += changes.START_LIMIT_S + _outages(record, end, missed)
        elif verb == "apply" or (verb == "subscribe" and command.option("--add") == number):
            logged = (c.position for c in record.changes if c.author == command.author)
            end = _passed(record, strategy, max(logged, default=0)) if command.code else command.end
            end += CLOCK_ERROR_S
        else:
            continue
        if missed < end:
            yield command


def _passed(record: Record, strategy: str, position: int) -> float:
    """The time of the first tick that is known to lie past a position. 0 stands for no entry."""
    lane = record.lanes.get(strategy, 0)
    later = (i for i in record.intents if int(i["position"]) > position and i["cause"] == "tick")
    times = (seconds(i["cause_time_ns"]) for i in later if record.lanes.get(i["strategy"], 0) == lane)
    return min(times, default=math.inf) if position else -math.inf


def _outages(record: Record, start: float, end: float) -> float:
    """For how much of a span a fault kept all strategies' orders from the venue."""
    arrivals = [0, *(seconds(order["time_ns"]) for order in record.orders()), record.duration]
    return sum(
        max(0, min(end, until) - max(start, since))
        for since, until in pairwise(arrivals)
        if until - since > OUTAGE_S and any(f.start < until and since < f.over for f in record.faults)
    )
