"""Plants breaches in the records of real runs, to show that the checks see them.

Exit code 0: each check passed its record, and caught its breach. 1: not.
"""

from __future__ import annotations

import argparse
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from . import amendments, firm, inputs, manual
from .checker import CHECKS
from .record import Record, Row, read


def _lose_a_fill(record: Record) -> bool:
    fill = next((row for row in record.streamed or [] if row["event"] == "fills"), None)
    if fill and record.streamed:
        record.streamed.remove(fill)
    return fill is not None


def _pass_a_limit(record: Record) -> bool:
    """The order that came nearest to the limit on a position rests with a whole limit more."""
    uses = [(part, request) for request, kind, part in firm.uses(record) if kind == "position"]
    new = [use for use in uses if use[1]["kind"] == "new"]
    if new:
        order_id = max(new, key=lambda use: use[0])[1]["order_id"]
        change = next(change for change in record.book if change["order_id"] == order_id)
        change["leaves"] = str(int(change["leaves"]) + firm.MAX_POSITION)
    return bool(new)


def _cross_a_bid(record: Record) -> bool:
    """Every sale does so, since one that fills at once meets nothing."""
    bids: dict[str, Row] = {}
    planted = False
    for change, order, request in firm.requests(record):
        if change["leaves"] == "0":
            bids.pop(change["order_id"], None)
        elif request and int(request["price"]) and order["side"] == "buy":
            bids[change["order_id"]] = request
        elif request and order["side"] == "sell":
            for bid in (bid for bid in bids.values() if bid["symbol"] == order["symbol"]):
                request["price"] = bid["price"]
                planted = True
    return planted


def _change_a_signal(record: Record) -> bool:
    first = next(iter(inputs.confirmed(record)), None)
    if first:
        first.values[0] += 1
    return first is not None


def _repeat_an_order(record: Record) -> bool:
    by_hand = manual.intents(record, flattening=False)[:1]
    record.intents += [{**intent, "order_id": intent["order_id"] + "0"} for intent in by_hand]
    return bool(by_hand)


def _drop_a_cancel(record: Record) -> bool:
    """The gateway never makes up for a cancel that it rejected."""
    orders = [order for order, _ in amendments.stuck_cancels(replace(record, derived={}))][:1]
    record.book = [c for c in record.book if c["order_id"] not in orders or c["leaves"] != "0"]
    return bool(orders)


def _shift_the_marks(record: Record) -> bool:
    listings = (answer for answer in record.answers if record.ticks and answer.route == "positions")
    rows = [row for a in listings for row in a.body.get("positions", ()) if row.get("mark")]
    for row in rows:
        row["mark"] += 0.05
    return bool(rows)


# Each returns whether the run had a place for it.
PLANTS: dict[str, Callable[[Record], bool]] = {
    "stream": _lose_a_fill,
    "groups": _pass_a_limit,
    "self-trade": _cross_a_bid,
    "signals": _change_a_signal,
    "by hand": _repeat_an_order,
    "P1": _drop_a_cancel,
    "marks": _shift_the_marks,
}


def _breach(record: Record, promise: str) -> str:
    return next((breach for check in CHECKS[promise] for breach in check(record)), "")


def _is_caught(promise: str, runs: list[Path]) -> bool:
    for run in runs:
        record = read(run, 0)
        if breach := _breach(record, promise):
            print(f"{promise}: BROKEN in {run.name} with nothing planted: {breach}")
            return False
        record = read(run, 0)
        if PLANTS[promise](record):
            breach = _breach(record, promise)
            print(f"{promise}: {'caught' if breach else 'MISSED'} in {run.name}: {breach}")
            return bool(breach)
    print(f"{promise}: NO RUN has a place for its breach")
    return False


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.audit.plant", description=__doc__)
    parser.add_argument("runs", type=Path, nargs="+", help="directories that --keep has left")
    runs = parser.parse_args().runs
    try:
        caught = [_is_caught(promise, runs) for promise in PLANTS]
    except OSError as error:
        parser.exit(2, f"plant: {error}\n")
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
