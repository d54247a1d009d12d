"""A wrong mark is caught, and so are positions that ignore what an operator has set."""

from __future__ import annotations

import unittest

from . import books, marks
from .operators import Command
from .record import Record
from .recording import SECOND_US, Tick
from .test_checker import SECOND, sound
from .watcher import Answer


def listed(quantity: int, mark: float) -> Record:
    """At 10 s a desk lists the position of `a`, which bought 3 shares at 1 s and 4 at 7 s."""
    record = sound()
    for time, bought in ((1, 3), (7, 4)):
        fill = {"time_ns": str(time * SECOND), "bought": str(bought), "leaves": "0"}
        record.book.append(fill | {"strategy": "a", "order_id": "a1", "symbol": "S0"})
    row = {"strategy": "a", "symbol": "S0", "quantity": quantity, "mark": mark}
    record.answers = [Answer(10, 10, "north.desk", "positions", {"ageMs": 0, "gaps": [], "positions": [row]})]  # fmt: skip
    return record


class ValuesTest(unittest.TestCase):
    def test_a_mark_is_no_older_than_its_answer(self) -> None:
        for mark, breach in ((9.5, False), (4, True), (12, True)):
            record = listed(7, mark)
            record.days = [{"event": "open", "time_ns": "0"}]
            record.ticks = [Tick(n * SECOND_US // 10, "S0", "trade", 10 * n, 1) for n in range(200)]
            self.assertEqual(breach, any(marks.marks_are_the_markets(record)))

    def test_positions_that_were_set_go_on_with_the_later_fills(self) -> None:
        for quantity, breach in ((54, False), (50, True), (7, True), (104, True)):
            record = listed(quantity, 1)
            record.commands = [Command("op", ["set-positions", "a", "0=50@10"], 4, 5, 0, "")]
            self.assertEqual(breach, any(books.listings_are_true(record)))
