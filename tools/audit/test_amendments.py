"""Each planted loss of a cancel, and each wrong total of a replace, is caught at a FIX venue."""

from __future__ import annotations

import unittest

from . import amendments
from .faults import Fault
from .record import Record
from .test_checker import SECOND, find
from .test_fix import at_a_fix_venue
from .wire import Write


def changed(kind: str, *book: tuple[float, int, int], faults: tuple[Fault, ...] = ()) -> Record:
    """The intent from 5 s is a change of `a1`. Its book's rows are a time, a fill and what is left."""
    record = at_a_fix_venue(*faults)
    for rows in (record.intents, record.exchange):
        find(rows, "a10").update(kind=kind, quantity="100")
    record.roots = {"a10": "a1"}
    for time, bought, leaves in ((0.5, 0, 100), *book):
        cells = {"time_ns": int(time * SECOND), "bought": bought, "leaves": leaves}
        record.book.append({"strategy": "a", "order_id": "a1"} | {k: str(v) for k, v in cells.items()})
    return record


def rejected(record: Record) -> Record:
    """The gateway rejects the change, before the next order arrives at 5.5 s."""
    record.exchange.remove(find(record.exchange, "a10"))
    find(record.intents, "a10")["outcome"] = "rejected"
    return record


def replaced(total: int, rests: int, *book: tuple[float, int, int]) -> str:
    record = changed("replace", *sorted([*book, (5, 0, rests)]))
    find(record.exchange, "a10").update(quantity=str(rests), time_ns=str(5 * SECOND))
    record.writes = [Write(5, 5, "north.log", "1", "a10", "a1", str(total))]
    return " ".join(amendments.replaces_name_the_exact_total(record))


class AmendmentsTest(unittest.TestCase):
    def test_the_order_of_a_rejected_cancel_had_ended_or_ends_within_a_second(self) -> None:
        for ended, breach in ((4, False), (6.4, False), (6.6, True), (20, True)):
            record = rejected(changed("cancel", (ended, 0, 0)))
            self.assertEqual(breach, any(amendments.rejected_cancels_are_made_up_for(record)))

    def test_only_a_fault_on_its_way_delays_the_gateways_own_cancel(self) -> None:
        for node, breach in (("north.log", False), ("south.worker1", True)):
            slow = Fault("delay", node, 2, 9, "exchange", amount=0.5)
            record = rejected(changed("cancel", (8, 0, 0), faults=(slow,)))
            record.writes = [Write(0.5, 0.5, "north.log", "1", "a1")]
            self.assertEqual(breach, any(amendments.rejected_cancels_are_made_up_for(record)))

    def test_a_cancel_that_the_venue_refuses_must_come_again(self) -> None:
        for times, order, breach in (((5.6,), "a1", True), ((5.6, 6.1), "a1", False), ((5.6, 6.1), "a2", True)):  # fmt: skip
            record = rejected(changed("cancel", (7.5, 0, 0)))
            for time in times:
                own = {"order_id": f"X{time}", "kind": "cancel", "result": "rejected"}
                record.gateways_own.append(own | {"time_ns": str(int(time * SECOND))})
                record.writes.append(Write(time, time, "north.log", "1", own["order_id"], order))
            self.assertEqual(breach, any(amendments.rejected_cancels_are_made_up_for(record)))

    def test_only_a_replace_that_held_up_others_is_rejected_while_its_order_rests(self) -> None:
        for max_age, following, breach in (("1", 5.2, False), ("1", 5.01, True), ("", 5.2, True)):
            record = rejected(changed("replace"))
            find(record.intents, "a10")["max_age_ns"] = max_age and str(SECOND)
            find(record.exchange, "a11")["time_ns"] = str(int(following * SECOND))
            self.assertEqual(breach, any(amendments.only_stuck_replaces_are_rejected(record)))

    def test_a_replace_is_rejected_at_once_only_if_its_own_login_is_lost(self) -> None:
        for node, breach in (("north.log", False), ("south.worker1", True)):
            record = rejected(changed("replace", faults=(Fault("pause", node, 4.8, 6),)))
            record.writes = [Write(0.5, 0.5, "north.log", "1", "a1")]
            find(record.intents, "a10")["max_age_ns"] = str(SECOND)
            find(record.exchange, "a11")["time_ns"] = str(int(5.01 * SECOND))
            self.assertEqual(breach, any(amendments.only_stuck_replaces_are_rejected(record)))

    def test_a_total_leaves_out_just_the_fills_on_their_way(self) -> None:
        self.assertEqual("", replaced(140, 100, (4.9, 40, 60)))
        self.assertEqual("", replaced(100, 60, (4.9, 40, 60)))
        self.assertIn("counted 1 shares", replaced(101, 61, (4.9, 40, 60)))
        self.assertIn("counted 41 shares", replaced(141, 101, (4.9, 40, 60)))
        self.assertIn("counted 0 shares", replaced(100, 60, (3, 40, 60)))

    def test_only_a_bust_on_its_way_explains_an_excess(self) -> None:
        self.assertEqual("", replaced(140, 140, (1, 40, 60), (4.9, -40, 60), (5.1, 0, 100)))
        self.assertIn("counted 40", replaced(140, 140, (1, 40, 60), (2, -40, 60), (5.1, 0, 100)))

    def test_an_excess_is_trimmed_whole_and_in_time_and_a_fill_is_no_trim(self) -> None:
        for later in ((5.1, 0, 101), (6.1, 0, 100), (5.1, 40, 100)):
            self.assertIn("too many", replaced(140, 140, (1, 40, 60), (4.9, -40, 60), later))
