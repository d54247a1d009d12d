"""The promises about orders by hand and `flatten`, by the venue's record of what it held."""

from __future__ import annotations

import json
from collections import Counter, defaultdict
from collections.abc import Iterator

from .books import Book, History
from .operators import CLOCK_ERROR_S
from .record import Record, Row, seconds


def intents(record: Record, *, flattening: bool) -> list[Row]:
    """The trader sends only market orders, and `flatten` none."""
    by_hand = (i for i in record.intents if i["cause"] == "manual" and i["kind"] == "new")
    return [intent for intent in by_hand if (intent["price"] != "0") == flattening]


def orders_count_once(record: Record) -> Iterator[str]:
    saved: dict[tuple[str, int], list[str]] = defaultdict(list)
    for intent in intents(record, flattening=False):
        saved[intent["strategy"], int(intent["quantity"])].append(intent["order_id"])
    asked = {(ticket.strategy, ticket.quantity) for ticket in record.tickets}
    for key, ids in saved.items():
        if len(ids) > (key in asked):
            yield f"the order {key} was asked for {int(key in asked)} times, and saved as {ids}"
    filled: Counter[str] = Counter()
    for change in record.book:
        filled[change["order_id"]] += int(change["bought"])
    for ticket in (ticket for ticket in record.tickets if ticket.code != 1):
        told, ids = json.loads(ticket.answer), saved.get((ticket.strategy, ticket.quantity), [])
        if ids != ([told["orderId"]] if ticket.code == 0 else []):
            yield f"{ticket} was saved as {ids}"
        elif ids and told["state"] not in ("saved", "resting"):
            if told["shares"] != abs(filled[ids[0]]):
                yield f"{ticket} filled {filled[ids[0]]}"


def _history(record: Record, strategy: str) -> History:
    history = History()
    for change in (change for change in record.book if change["strategy"] == strategy):
        history.add(change)
    return history


def flat_means_flat(record: Record) -> Iterator[str]:
    for command in (c for c in record.commands if c.words[0] == "flatten" and c.code == 0):
        span = command.start - CLOCK_ERROR_S, command.end + CLOCK_ERROR_S
        if Book({}, {}) not in _history(record, command.words[1]).between(*span):
            yield f"{command.author} was told that {command.words[1]} was flat, and it never was"


def flattening_only_closes(record: Record) -> Iterator[str]:
    slices = {intent["order_id"] for intent in intents(record, flattening=True)}
    orders = [order for order in record.taken() if order["order_id"] in slices]
    histories = {name: _history(record, name) for name in {order["strategy"] for order in orders}}
    for order in orders:
        before = seconds(int(order["time_ns"]) - 1)
        [book] = histories[order["strategy"]].between(before, before)
        held = book.positions.get(order["symbol"], 0)
        if int(order["quantity"]) > (held if order["side"] == "sell" else -held):
            yield f"{order['order_id']} was to {order['side']} {order['quantity']}, holding {held}"
