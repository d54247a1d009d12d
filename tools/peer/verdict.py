"""Judges the cluster's exports and positions by the executor's own record."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal
from typing import Any

Rows = Sequence[Mapping[str, Any]]


def breaches(traded: Rows, orders: Rows, fills: Rows, positions: Rows) -> Iterator[str]:
    counts = Counter(trade["11"] for trade in traded)
    saved = {order["order_id"]: order for order in orders}
    yield from (f"F1: {order} traded {n} times" for order, n in counts.items() if n > 1)
    yield from (f"P1: {order} traded, and is in no export" for order in counts.keys() - saved.keys())
    for order_id, order in saved.items():
        # The executor refuses every cancel, and no new order.
        untraded = "rejected" if order["kind"] == "cancel" else "cancelled-unsent"
        if order["outcome"] != ("accepted" if order_id in counts else untraded):
            yield f"F2: {order_id} is {order['outcome']}, and traded {counts[order_id]} times"
    last: dict[str, tuple[int, int]] = {}
    held: Counter[tuple[str, str]] = Counter()
    for trade in (trade for trade in traded if trade["11"] in saved):
        order = saved[trade["11"]]
        strategy, place = order["strategy"], (int(order["position"]), int(order["ordinal"]))
        if place < last.get(strategy, place):
            yield f"F1: {trade['11']} traded after a later order of {strategy}"
        last[strategy] = place
        held[strategy, trade["55"]] += int(trade["32"]) * (1 if trade["54"] == "1" else -1)
    made = Counter((trade["11"], int(trade["32"]), Decimal(trade["31"])) for trade in traded)
    booked = Counter((f["order_id"], int(f["quantity"]), Decimal(f["price"])) for f in fills)
    if made != booked:
        yield f"F3: {(made - booked).total()} fills are missing, {(booked - made).total()} invented"
    held.subtract({(row["strategy"], row["symbol"]): row["quantity"] for row in positions})
    yield from (f"P8: the position of {key} is off by {n}" for key, n in held.items() if n)
