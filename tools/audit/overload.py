"""The promises about strategies that fall behind. Each check yields its breaches."""

from __future__ import annotations

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from . import days, inputs
from .faults import ALLOWANCE_S
from .record import Record, Row, seconds
from .recording import KINDS
from .starvation import Starvation

# As in Skipper.java. The second shows that it has skipped ticks of the symbol since its last hedge.
BANDS = (6, 7)
LIMIT_S = 1.0
# Even under the least ration, each of a skipper's symbols has its turn within this.
TURN_NS = 4 * 10**9


def skippers_hold_the_latest_prices(record: Record) -> Iterator[str]:
    """Of the ticks that it has heard or been told of, it has heard the last of each kind."""
    hedges = list(inputs.tallies(record, BANDS))
    times: dict[str, list[int]] = defaultdict(list)
    views: dict[str, list[dict[str, int]]] = defaultdict(lambda: [dict.fromkeys(KINDS, 0)])
    open_ns = days.open_ns(record, hedges[0].intent) if hedges else math.inf
    for tick in (tick for tick in record.ticks if 1000 * tick.time_us >= open_ns):
        times[tick.symbol].append(1000 * tick.time_us)
        views[tick.symbol].append(views[tick.symbol][-1] | {tick.kind: inputs.as_number(tick)})
    for hedge in (h for h in hedges if record.ticks and not inputs.may_lose(record, h)):
        symbol, cause_ns = hedge.intent["symbol"], int(hedge.intent["cause_time_ns"])
        said = f"at {hedge.time:.3f} s, {hedge.intent['strategy']}"
        least, most = (bisect.bisect(times[symbol], cause_ns - ago) for ago in (TURN_NS, 0))
        if not least <= hedge.count <= most:
            yield f"{said} knew of {hedge.count} ticks of {symbol}, and the market had had {most}"
        elif hedge.digest != inputs.Digests(views[symbol][hedge.count].values()).of(0, len(KINDS)):
            yield f"{said} did not hold the latest prices of {symbol}"


def _first_trouble(record: Record) -> float:
    return min((event.start for event in (*record.faults, *record.commands)), default=math.inf)


def skippers_hedge_in_time(record: Record) -> Iterator[str]:
    arrivals = {order["order_id"]: seconds(order["time_ns"]) for order in record.taken()}
    starvation, trouble = Starvation(record), _first_trouble(record)
    for hedge in inputs.tallies(record, BANDS):
        time, taken = hedge.time, arrivals.get(hedge.intent["order_id"], math.inf)
        if time + LIMIT_S < taken and starvation.deadline(time, LIMIT_S) < min(taken, trouble):
            yield f"a hedge of {hedge.intent['strategy']} from {time:.2f} s came at {taken:.2f} s"


def lapses(record: Record) -> Iterator[tuple[str, float, float]]:
    """Yields a strategy whose intents all expired for a while, since when, and the deadline."""
    starvation = Starvation(record)
    for strategy in record.workers:
        own = (i for i in record.intents if i["strategy"] == strategy and i["max_age_ns"])
        for outcome, run in itertools.groupby(own, lambda intent: intent["outcome"]):
            expiries = [_expiry(intent) for intent in run if outcome == "cancelled-unsent"]
            if expiries and expiries[0] + LIMIT_S < expiries[-1]:
                due = starvation.deadline(expiries[0], LIMIT_S + ALLOWANCE_S)
                if due < min(expiries[-1], _first_trouble(record)):
                    yield strategy, expiries[0], due


def _expiry(intent: Row) -> float:
    return seconds(intent["cause_time_ns"]) + seconds(intent["max_age_ns"])


def late_quotes_are_pulled(record: Record) -> Iterator[str]:
    quotes = {intent["order_id"] for intent in record.intents if intent["max_age_ns"]}
    for strategy, since, due in lapses(record):
        own = (r for r in record.book if r["strategy"] == strategy and seconds(r["time_ns"]) < due)
        leaves = {change["order_id"]: int(change["leaves"]) for change in own}
        for order_id in (o for o in leaves if leaves[o] and o in quotes):
            yield f"{strategy} was late from {since:.2f} s, and {order_id} rested at {due:.2f} s"
