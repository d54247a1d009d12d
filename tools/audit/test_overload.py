"""Each planted breach by a strategy that falls behind is caught."""

from __future__ import annotations

import unittest

from . import inputs, overload
from .record import Record
from .recording import Tick
from .test_checker import SECOND, expire, sound
from .test_inputs import tally

TICKS = [Tick(n, "S0", kind, 100, n) for n, kind in enumerate(["bid", "ask", "trade", "bid"])]


def hedged(count: int, bid: int, taken: float = 1.5) -> list[str]:
    """After 1 s, a skipper knows of so many ticks, and holds one of them as its bid."""
    held = [inputs.as_number(TICKS[n]) for n in (bid, 1, 2)]
    hedge = tally(SECOND, "S0", overload.BANDS[1], held)
    hedge |= {"strategy": "Skipper-0", "order_id": "h", "quantity": str(1 + count)}
    order = hedge | {"event": "order", "result": "accepted", "time_ns": str(int(taken * SECOND))}
    record = Record(5, [], {}, [order], [hedge], [], [], [], ticks=TICKS)
    record.days = [{"lane": "0", "event": "open", "position": "0", "time_ns": "0"}]
    checks = (overload.skippers_hold_the_latest_prices, overload.skippers_hedge_in_time)
    return [breach for check in checks for breach in check(record)]


class OverloadTest(unittest.TestCase):
    def test_an_untold_skip_a_stale_price_and_a_late_hedge(self) -> None:
        self.assertEqual([], hedged(4, bid=3))
        self.assertTrue(hedged(3, bid=3))
        self.assertTrue(hedged(5, bid=3))
        self.assertTrue(hedged(4, bid=0))
        self.assertTrue(hedged(4, bid=3, taken=2.1))

    def test_a_quote_that_outlasts_its_strategys_lateness_by_a_second(self) -> None:
        for pulled, late in ((5, False), (6, True)):
            record = sound()
            expire(record, "a", 4, 9)
            quote = {"strategy": "a", "order_id": "a2", "time_ns": str(SECOND), "leaves": "1"}
            record.book = [quote, quote | {"time_ns": str(pulled * SECOND), "leaves": "0"}]
            self.assertEqual(late, any(overload.late_quotes_are_pulled(record)))
