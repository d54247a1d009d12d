"""Each planted breach by an order by hand or a `flatten` is caught."""

from __future__ import annotations

import json
import unittest

from . import manual
from .operators import Command
from .record import Record
from .test_firm import end, traded
from .trader import Ticket


def by_hand(*orders: tuple[int, float]) -> Record:
    """One order a second, with its shares bought and its price. They all fill."""
    record = traded(*((0, "S0", shares, price) for shares, price in orders))
    for index in reversed(range(len(orders))):
        end(record, index, bought=orders[index][0])
    record.intents = [order | {"cause": "manual"} for order in record.exchange]
    return record


def told(code: int, shares: int = 5) -> Ticket:
    answer = {"orderId": "1", "state": "filled", "shares": shares}
    return Ticket("Glutton-0", 5, code, json.dumps(answer))


class ManualTest(unittest.TestCase):
    def test_an_order_that_is_lost_repeated_unasked_or_told_wrongly(self) -> None:
        for sent, tickets, broken in (
            (1, [told(1), told(0), told(0)], False),
            (0, [told(1), told(2)], False),
            (0, [told(0)], True),
            (2, [told(1), told(1)], True),
            (1, [], True),
            (1, [told(2)], True),
            (1, [told(0, shares=4)], True),
        ):
            record = by_hand(*[(5, 0)] * sent)
            record.tickets = tickets
            self.assertEqual(broken, any(manual.orders_count_once(record)))

    def test_a_flatten_that_leaves_shares_or_overshoots(self) -> None:
        for sold, breaches in ((5, (False, False)), (4, (True, False)), (6, (True, True))):
            record = by_hand((5, 0), (-1, 9), (1 - sold, 9))
            record.commands = [Command("op", ["flatten", "Glutton-0"], 2, 4, 0, "")]
            checks = (manual.flat_means_flat, manual.flattening_only_closes)
            self.assertEqual(breaches, tuple(any(check(record)) for check in checks))
