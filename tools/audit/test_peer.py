"""Each planted breach at the second FIX engine is caught."""

from __future__ import annotations

import unittest
from decimal import Decimal

from ..peer import instruments, venues
from ..peer.verdict import breaches


def broken(traded: str = "ab", accepted: str = "ab", booked: str = "ab", held: int = 2) -> set[str]:
    """The intents `a`, `b` and `c` each buy a share."""
    trades = [{"11": order, "55": "S", "54": "1", "32": "1", "31": "5"} for order in traded]
    orders = [
        {"order_id": order, "strategy": "s", "position": position, "ordinal": 0}
        | {"kind": "new", "outcome": "accepted" if order in accepted else "cancelled-unsent"}
        for position, order in enumerate("abc")
    ]
    fills = [{"order_id": order, "quantity": "1", "price": "5.00"} for order in booked]
    positions = [{"strategy": "s", "symbol": "S", "quantity": held}]
    return {breach[:2] for breach in breaches(trades, orders, fills, positions)}


class PeerTest(unittest.TestCase):
    def test_each_breach_is_caught(self) -> None:
        self.assertEqual(set(), broken())
        self.assertEqual({"F1"}, broken(traded="abb", booked="abb", held=3))
        self.assertEqual({"F1"}, broken(traded="ba"))
        self.assertEqual({"F2"}, broken(accepted="a"))
        self.assertEqual({"F2"}, broken(accepted="abc"))
        self.assertEqual({"F3"}, broken(booked="abb"))
        self.assertEqual({"P1"}, broken(traded="abx", booked="abx"))
        self.assertEqual({"P8"}, broken(held=1))


class TwoVenuesTest(unittest.TestCase):
    def test_an_order_that_is_lost_repeated_misrouted_or_reordered(self) -> None:
        common = {"event": "order", "strategy": "s", "ordinal": "0"}
        common |= {"result": "accepted", "outcome": "accepted"}
        orders = [common | {"order_id": n, "position": n, "venue": v} for n, v in zip("123", "aba")]
        one, two, three = orders
        self.assertEqual([], [*venues.order_breaches({"a": [one, three], "b": [two]}, orders)])
        for at_a, at_b in (
            ([one], [two]),
            ([one, three], [two, two]),
            ([one], [two, three]),
            ([three, one], [two]),
        ):
            self.assertTrue(any(venues.order_breaches({"a": at_a, "b": at_b}, orders)))

    def test_a_fill_that_is_not_booked(self) -> None:
        held = {"order_id": "1", "strategy": "s", "symbol": "AAA@b"}
        books = {"b": [held | {"bought": "5"}]}
        self.assertFalse(any(venues.position_breaches(books, [held], [held | {"quantity": 5}])))
        self.assertTrue(any(venues.position_breaches(books, [held], [])))


class InstrumentsTest(unittest.TestCase):
    def test_a_split_and_a_multiplier_count_once(self) -> None:
        orders = [{"order_id": name, "strategy": "maker", "day": "1"} for name in "xy"]
        made = [
            {"11": "x", "55": "S1", "54": "1", "32": "2", "31": "9"},
            {"11": "y", "55": "SPREAD", "54": "2", "32": "1", "31": "-0.5"},
        ]
        fills = [{"quantity": "2", "price": "9.00"}, {"quantity": "1", "price": "-0.50"}]

        def broken(shares: int, cost: str, told: int = 2) -> bool:
            rows = (("S1", shares, Decimal(18)), ("SPREAD", -1, Decimal(cost)))
            own = {"strategy": "maker", "realizedPnl": 0}
            held = [{**own, "symbol": s, "quantity": n, "cost": paid} for s, n, paid in rows]
            return any(instruments.book_breaches(made, orders, fills[:told], held))

        self.assertFalse(broken(6, "25"))
        for wrong in ((2, "25"), (18, "25"), (6, "0.5"), (6, "-25"), (6, "25", 1)):
            self.assertTrue(broken(*wrong), wrong)

    def test_a_basket_arrives_whole_or_not_at_all(self) -> None:
        legs = [{"order_id": name, "strategy": "basket", "position": "7"} for name in "xy"]
        broken = [any(instruments.basket_breaches(legs[:count], legs)) for count in range(3)]
        self.assertEqual([False, True, False], broken)
