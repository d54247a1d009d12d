"""Each planted breach of a group's limit, of self-trade prevention or of the stream is caught."""

from __future__ import annotations

import unittest
from collections.abc import Sequence

from . import firm, stream
from .operators import Command
from .record import PRICE_UNIT, Record, Row
from .test_checker import SECOND


def traded(*orders: tuple[int, str, int, float], commands: Sequence[Command] = ()) -> Record:
    """One order a second: its glutton, symbol, shares bought and price. They all rest."""
    record = Record(20, [], {}, [], [], [], [], [], commands=list(commands))
    for second, (member, symbol, shares, price) in enumerate(orders, 1):
        time, quantity = str(second * SECOND), str(abs(shares))
        row = {"time_ns": time, "strategy": f"Glutton-{member}", "symbol": symbol}
        row["order_id"] = str(second)
        record.book.append(row | {"bought": "0", "leaves": quantity, "request_id": str(second)})
        record.exchange.append(row | {
            "event": "order", "kind": "new", "result": "accepted", "cause_time_ns": time,
            "side": "buy" if shares > 0 else "sell", "quantity": quantity,
            "price": str(round(price * PRICE_UNIT)),
        })  # fmt: skip
    return record


def end(record: Record, index: int, bought: int) -> Record:
    """Fills or cancels an order as soon as it has come."""
    ending = {"bought": str(bought), "leaves": "0", "request_id": ""}
    record.book.insert(index + 1, record.book[index] | ending)
    return record


def changed(record: Record, order: int, leaves: int, price: float = 0, by: str = "order") -> Record:
    """Changes an order in the instant of the last change: by a replace, or else unasked."""
    terms = {"time_ns": record.book[-1]["time_ns"], "quantity": str(leaves)}
    request_id = f"r{len(record.book)}" if price else ""
    first = next(row for row in record.book if row["order_id"] == str(order))
    record.book.append(first | terms | {"leaves": str(leaves), "request_id": request_id})
    if price:
        terms |= {"event": by, "kind": "replace", "price": str(round(price * PRICE_UNIT))}
        rows = record.exchange if by == "order" else record.gateways_own
        rows.append(record.exchange[order - 1] | terms | {"order_id": request_id})
    return record


def then(record: Record, shares: int, price: float) -> Record:
    """Adds an order in S0, and another elsewhere, by which the venue is done with the first."""
    more = traded(*[(9, "S9", 1, 1)] * 8, (1, "S0", shares, price), (2, "S1", 5, 1))
    record.book += more.book[-2:]
    record.exchange += more.exchange[-2:]
    return record


def passed(record: Record) -> set[str]:
    return {breach.split()[8] for breach in firm.no_group_passes_a_limit(record)}


class GroupTest(unittest.TestCase):
    def test_working_orders_count_as_filled_and_a_short_makes_no_room(self) -> None:
        self.assertEqual(set(), passed(traded((0, "S0", 1000, 1), (4, "S0", 500, 1))))
        over = ((0, "S0", 1000, 1), (1, "S0", -900, 2), (4, "S0", 501, 1))
        self.assertEqual({"position"}, passed(traded(*over)))
        self.assertEqual({"position"}, passed(end(traded(*over), 0, bought=1000)))
        self.assertEqual(set(), passed(end(traded(*over), 0, bought=0)))

    def test_gross_adds_both_sides_and_net_offsets_only_within_a_member(self) -> None:
        self.assertEqual({"gross"}, passed(traded((0, "S1", 1600, 100), (1, "S2", -1600, 100))))
        for buyer, sold, limits in ((3, -900, set()), (4, -900, {"net"}), (3, 0, {"net"})):
            record = traded((3, "S1", -900, 100), (buyer, "S2", 1600, 100))
            self.assertEqual(limits, passed(end(record, 0, bought=sold)))

    def test_a_lower_limit_binds_once_it_is_confirmed(self) -> None:
        words = ("set-group", "shares", "--max-position", "S0=200")
        for answered, code, limits in ((0.2, 0, {"position"}), (0.2, 1, set()), (2, 0, set())):
            lowering = Command("op", words, 0, answered, code, "")
            self.assertEqual(limits, passed(traded((0, "S0", 300, 1), commands=[lowering])))

    def test_a_restricted_symbol_may_only_be_closed(self) -> None:
        restriction = Command("op", ("restrict", "shares", "S1"), 1.1, 1.2, 0, "")
        for shares, breach in ((-100, False), (-101, True), (1, True)):
            record = traded((0, "S1", 100, 1), (0, "S1", shares, 1), commands=[restriction])
            self.assertEqual(breach, any(firm.restricted_symbols_only_close(end(record, 0, 100))))

    def test_no_two_of_the_firms_orders_rest_crossed(self) -> None:
        def meets(price: float, cancelled: bool = False, replaced_at: float = 0) -> bool:
            record = traded((0, "S0", 5, 10), (1, "S0", -5, price), (2, "S1", 5, 1))
            if replaced_at:
                terms = {"kind": "replace", "price": str(round(replaced_at * PRICE_UNIT))}
                record.exchange.insert(2, record.exchange[1] | terms | {"order_id": "r"})
                record.book.insert(2, record.book[1] | {"request_id": "r"})
            return any(firm.firm_never_meets_itself(end(record, 1, 0) if cancelled else record))

        self.assertFalse(meets(10.01))
        self.assertTrue(meets(10))
        self.assertFalse(meets(10, cancelled=True))
        self.assertTrue(meets(10.01, replaced_at=9.99))

    def test_a_restatement_is_not_taken_for_another_orders_replace_of_that_instant(self) -> None:
        def meets(first: float, second: float, replaced_at: float) -> bool:
            ladder = traded((0, "S0", 100, first), (0, "S0", 200, second))
            record = changed(changed(ladder, 2, 100), 1, 100, replaced_at)
            return any(firm.firm_never_meets_itself(then(record, -5, 10)))

        self.assertFalse(meets(10, 9.98, replaced_at=9.99), "the bid has moved away")
        self.assertTrue(meets(9.98, 10, replaced_at=9.99), "the restated bid is still there")

    def test_an_order_rests_at_the_price_of_the_gateways_own_trim(self) -> None:
        for before, after in ((10, 9.99), (9.99, 10)):
            record = changed(traded((0, "S0", 100, before)), 1, 50, after, by="cancel-all")
            self.assertEqual(after == 10, any(firm.firm_never_meets_itself(then(record, -5, 10))))

    def test_orders_that_rest_crossed_until_a_cancel_are_caught(self) -> None:
        record = changed(traded((0, "S0", 5, 10), (1, "S0", -5, 10)), 2, 0, 10)
        record.exchange[-1] |= {"kind": "cancel", "quantity": "5"}
        self.assertTrue(any(firm.firm_never_meets_itself(record)))


class StreamTest(unittest.TestCase):
    def test_a_fill_that_is_missed_repeated_or_changed_is_caught(self) -> None:
        record = end(traded((0, "S0", -5, 1)), 0, bought=-5)
        fill = record.exchange[0] | {"event": "fills"}
        bust = fill | {"quantity": "-5"}
        record.book.append(record.book[-1] | {"bought": "5"})
        read: list[Row]
        for read, breach in (
            ([fill, bust], False),
            ([], True),
            ([fill], True),
            ([bust, fill], True),
            ([fill, bust, bust], True),
            ([fill | {"quantity": "4"}, bust], True),
            ([fill, bust, fill | {"order_id": "x"}], True),
        ):
            record.streamed = read
            self.assertEqual(breach, any(stream.has_the_venues_fills(record)), read)

    def test_a_correction_at_a_fix_venue_needs_both_its_halves_once(self) -> None:
        record = end(traded((0, "S0", 6, 1)), 0, bought=6)
        record.fix = True
        record.book.append(record.book[-1] | {"bought": "-2"})
        fill = record.exchange[0] | {"event": "fills"}
        bust = fill | {"quantity": "-6", "kind": "bust", "reason": "correction"}
        anew = fill | {"quantity": "4"}
        for read in ([bust, anew], [bust], [anew], [bust, bust, anew], [bust, anew, anew]):
            record.streamed = [fill, *read]
            self.assertEqual(read != [bust, anew], any(stream.has_the_venues_fills(record)))
        record.streamed = [fill, bust, anew, bust]
        self.assertTrue(any(stream.has_the_venues_fills(record)))

    def test_only_a_reader_that_is_still_catching_up_may_lack_the_end(self) -> None:
        record = traded((0, "S0", 5, 1), (0, "S0", 5, 1))
        record.duration = 40.0
        for first_s, second_s, read_s, breach in (
            (33, 35, 41, False),
            (33, 35, 39, True),
            (33, 30, 41, True),
            (25, 27, 41, True),
        ):
            for rows in (record.exchange, record.intents):
                for row, time_s in zip(rows, (first_s, second_s)):
                    row["time_ns"] = row["cause_time_ns"] = str(time_s * 10**9)
            first = {"event": "orders", "order_id": "1", "outcome": "accepted", "lane": "0"}
            record.streamed = [first | {"read": str(read_s)}]
            self.assertEqual(breach, any(stream.has_each_outcome_once(record)), (second_s, read_s))

    def test_an_outcome_that_is_missed_repeated_or_changed_is_caught(self) -> None:
        record = traded((0, "S0", 5, 1))
        for outcomes in (["accepted"], [], ["accepted"] * 2, ["accepted", "cancelled-unsent"]):
            record.streamed = [{"event": "orders", "order_id": "1", "outcome": o} for o in outcomes]
            self.assertEqual(outcomes != ["accepted"], any(stream.has_each_outcome_once(record)))
