"""The promises about groups and self-trades, by the venue's record of what it held."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .operators import CLOCK_ERROR_S
from .record import PRICE_UNIT, Record, Row, seconds

# The members of every group, and the limits that they start with.
GLUTTON = "Glutton"
POSITION_GROUP, SYMBOL, MAX_POSITION = "shares", "S0", 1500
MAX_VALUE = {"gross": 300_000, "net": 150_000}
# The members that each limit on value has, by the last character of their names.
VALUED = {"gross": "012", "net": "345"}
# The record has only orders' prices, and a tick between two of them may lie this far outside.
UNSEEN_MOVE = 0.005


@dataclass
class Holding:
    """One strategy's shares in one symbol, if all its purchases fill, and if all its sales do."""

    most: int = 0
    least: int = 0


Holdings = dict[str, dict[str, Holding]]


def requests(record: Record) -> Iterator[tuple[Row, Row, Row | None]]:
    """Yields each change to the book with its new order, and the request that made it, if any."""
    taken = (*record.orders(), *record.gateways_own)
    accepted = {order["order_id"]: order for order in taken if order["result"] == "accepted"}
    for change in record.book:
        request = accepted[change["request_id"]] if change["request_id"] else None
        yield change, accepted[change["order_id"]], request


def _raises(record: Record) -> Iterator[tuple[Row, Holdings]]:
    """Yields each request by which more of a member's shares came to rest, and all held then."""
    held: Holdings = defaultdict(lambda: defaultdict(Holding))
    leaves: Counter[str] = Counter()
    for change, order, request in requests(record):
        if change["strategy"].startswith(GLUTTON):
            own, bought = held[change["strategy"]][change["symbol"]], int(change["bought"])
            more = int(change["leaves"]) - leaves[change["order_id"]]
            leaves[change["order_id"]] += more
            own.most += bought + more * (order["side"] == "buy")
            own.least += bought - more * (order["side"] == "sell")
            if request and request["event"] == "order" and more > 0:
                yield request, held


def _max_position(record: Record, start: float, end: float) -> int:
    """The highest limit that may have been in force in a span. One operator sets them in turn."""
    limits = [MAX_POSITION]
    for command in (c for c in record.commands if c.words[0] == "set-group" and c.code != 2):
        if command.code == 0 and command.end + CLOCK_ERROR_S < start:
            limits = []
        if command.start - CLOCK_ERROR_S < end:
            limits.append(int(command.option("--max-position").partition("=")[2]))
    return max(limits)


def uses(record: Record) -> Iterator[tuple[Row, str, float]]:
    """Yields each request with a limit that it bore on, and the part of that which was then used."""
    prices: dict[str, list[float]] = defaultdict(list)
    for order in record.orders():
        if order["strategy"].startswith(GLUTTON) and order["kind"] == "new":
            prices[order["symbol"]].append(int(order["price"]) / PRICE_UNIT)
    lowest = {symbol: min(seen) * (1 - UNSEEN_MOVE) for symbol, seen in prices.items()}
    highest = {symbol: max(seen) * (1 + UNSEEN_MOVE) for symbol, seen in prices.items()}
    for request, held in _raises(record):
        name = request["strategy"]

        def on_its_side(holding: Holding) -> int:
            return holding.most if request["side"] == "buy" else -holding.least

        if request["symbol"] == SYMBOL and on_its_side(held[name][SYMBOL]) > 0:
            shares = sum(max(0, on_its_side(own[SYMBOL])) for own in held.values())
            span = seconds(request["cause_time_ns"]), seconds(request["time_ns"])
            yield request, "position", shares / _max_position(record, *span)
        for kind in (kind for kind, members in VALUED.items() if name[-1] in members):
            value = 0.0
            for own in (own for member, own in held.items() if member[-1] in VALUED[kind]):
                if kind == "gross":
                    value += sum(max(h.most, -h.least) * lowest[s] for s, h in own.items())
                else:
                    # No prices that the run had could give less.
                    sides = ((on_its_side(h), s) for s, h in own.items())
                    value += max(0, sum(n * (lowest if n > 0 else highest)[s] for n, s in sides))
            yield request, kind, value / MAX_VALUE[kind]


def no_group_passes_a_limit(record: Record) -> Iterator[str]:
    for request, kind, part in uses(record):
        if part > 1:
            time = seconds(request["time_ns"])
            yield f"{request['order_id']} took a group to {part:.1%} of its {kind} at {time:.2f} s"


def restricted_symbols_only_close(record: Record) -> Iterator[str]:
    given = [c for c in record.commands if c.words[0] == "restrict"]
    for request, held in _raises(record) if given else ():
        own = held[request["strategy"]][request["symbol"]]
        opens = own.most > 0 if request["side"] == "buy" else own.least < 0
        begun = [c for c in given if c.start - CLOCK_ERROR_S < seconds(request["time_ns"])]
        last = next((c for c in reversed(begun) if request["symbol"] in c.words), None)
        if opens and last and last.code == 0 and "--undo" not in last.words:
            if last.end + CLOCK_ERROR_S < seconds(request["cause_time_ns"]):
                yield f"{request['order_id']} could open a position in a restricted symbol"


def firm_never_meets_itself(record: Record) -> Iterator[str]:
    """The test venues match no two orders. A real one would, if a purchase and a sale crossed."""
    prices: dict[tuple[str, str], dict[str, int]] = defaultdict(dict)
    last: Row | None = None
    for change, order, request in requests(record):
        # The venue has dealt with one request in full by the time that it takes the next.
        if request and last:
            bids, offers = (prices[last["symbol"], side].values() for side in ("buy", "sell"))
            if bids and offers and max(bids) >= min(offers):
                yield f"the firm's orders in {last['symbol']} crossed after {last['order_id']}"
        resting = prices[order["symbol"], order["side"]]
        if change["leaves"] == "0":
            resting.pop(change["order_id"], None)
        elif request and int(request["price"]):
            resting[change["order_id"]] = int(request["price"])
        last = request or last
