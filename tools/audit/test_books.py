"""Each planted lie of a desk is caught, and what was true a moment ago is not."""

from __future__ import annotations

import json
import unittest
from dataclasses import replace
from typing import Any

from . import books, checker, runner, trail
from .faults import Fault
from .operators import Command
from .record import Hold, Record, Trail
from .test_checker import SECOND, expire, find, member, sound
from .watcher import POLLED, Answer
from .wire import Write

# When, which order, shares bought, and what rests afterwards.
CHANGES = ((1, "a1", 0, 10), (2, "a1", 4, 6), (6, "a1", 6, 0), (7, "a2", 0, 5), (15, "a2", -5, 0))


def told(route: str, body: dict[str, Any], *faults: Fault, **sides: float) -> Record:
    """At 10 s, `a` has held 10 shares for 4 s, and its order `a2` has rested for 3 s."""
    record = sound(*faults, **sides)
    for time, order, bought, leaves in CHANGES:
        row = {"time_ns": time * SECOND, "order_id": order, "bought": bought, "leaves": leaves}
        row["request_id"] = order if leaves and not bought else ""
        record.book.append({"strategy": "a", "symbol": "S"} | {k: str(v) for k, v in row.items()})
    record.answers = [Answer(10, 10.1, "north.desk", route, body)]
    return record


def lies(route: str, key: str, rows: list[Any], *faults: Fault, **more: Any) -> bool:
    body = {key: rows, "gaps": [], "ageMs": 0} | more
    return "books" in checker.breaches(told(route, body, *faults))


def holds(quantity: int, *faults: Fault, **more: Any) -> bool:
    rows = [{"strategy": "a", "symbol": "S", "quantity": quantity}] if quantity else []
    return lies("positions", "positions", rows, *faults, **more)


def status(**shown: Any) -> dict[str, Any]:
    usual = {"name": "a", "state": "trading", "emitter": "north", "epoch": 1, "cancelledUnsent": 0}
    return {"strategies": [usual | shown]}


class BooksTest(unittest.TestCase):
    def test_a_position_was_the_exchanges_within_the_stated_age(self) -> None:
        self.assertFalse(holds(10))
        self.assertTrue(holds(11))
        self.assertTrue(holds(5), "that is yet to come")
        self.assertTrue(holds(4))
        self.assertFalse(holds(4, ageMs=4000))

    def test_a_gap_excuses_a_missing_row_and_no_false_one(self) -> None:
        self.assertTrue(holds(0))
        self.assertFalse(holds(0, gaps=["lane 0 has no leader"]))
        self.assertTrue(holds(4, gaps=["lane 0 has no leader"]))

    def test_the_age_counts_whatever_makes_reports_late(self) -> None:
        stall = Fault("disk-stall", "exchange", 5.9, 12)
        self.assertTrue(holds(4, stall))
        self.assertTrue(holds(4, stall, ageMs=3000))
        self.assertFalse(holds(4, stall, ageMs=4000))
        rows = [{"strategy": "a", "symbol": "S", "quantity": 4}]
        record = told("positions", {"positions": rows, "gaps": [], "ageMs": 0})
        record.report_delay = 5
        self.assertIn("books", checker.breaches(record))

    def test_only_fills_on_different_fix_logins_may_overtake_each_other(self) -> None:
        for login, quantity, breach in (
            ("1", 4, False),
            ("1", 6, True),  # the first fill is lost
            ("2", 6, True),
            ("2", 8, True),  # it is booked twice
            ("1", 104, True),
            ("2", 104, False),
        ):
            rows = [{"strategy": "a", "symbol": "S", "quantity": quantity}]
            record = told("positions", {"positions": rows, "gaps": [], "ageMs": 9000})
            record.book[3]["bought"] = "100"
            record.writes = [Write(0, 0, "", "1", "a1"), Write(0, 0, "", login, "a2")]
            self.assertEqual(breach, any(books.listings_are_true(record)), (login, quantity))

    def test_the_age_counts_a_fix_venues_late_reports(self) -> None:
        rows = [{"strategy": "a", "symbol": "S", "quantity": 4}]
        record = told("positions", {"positions": rows, "gaps": [], "ageMs": 0})
        record.fix, record.report_delay = True, 5
        self.assertTrue(any(books.listings_are_true(record)))

    def test_a_poll_has_exactly_the_fills_before_the_end_that_it_names(self) -> None:
        first, second = ({"time": f"1970-01-01T00:00:0{at}Z", "quantity": "1"} for at in (2, 6))
        for since, until, good, rows, breach in (
            ("", "6", True, [first], ""),
            ("2", "7", True, [first, second], ""),
            ("", "7", False, [first], "lacked 1"),
            ("3", "7", True, [first, second], "had 1 too many"),
            ("7", "6", True, [], "come twice"),
            ("", "", True, [], "named no end"),
            ("", "", False, [], ""),
        ):
            times = (time and f"1970-01-01T00:00:0{time}Z" for time in (since, until))
            record = told(POLLED, dict(zip(("from", "until"), times), good=good, rows=rows))
            record.trail = Trail({"final": []}, [first, second])
            found = " ".join(trail.polls_miss_nothing(record))
            self.assertEqual(bool(breach), bool(found), found)
            self.assertIn(breach, found)

    def test_the_orders_are_those_that_rest(self) -> None:
        def order(name: str, leaves: int, state: str = "resting") -> dict[str, Any]:
            return {"strategy": "a", "orderId": name, "leaves": leaves, "state": state}

        for rows, wrong in (
            ([order("a2", 5)], False),
            ([order("a2", 5, "cancelling"), order("a3", 1, "pending")], False),
            ([], True),
            ([order("a2", 4)], True),
            ([order("a1", 6), order("a2", 5)], True),
        ):
            self.assertEqual(wrong, lies("open-orders", "orders", rows), rows)

    def test_exposure_adds_the_positions_up(self) -> None:
        def total(net: int, long: int, short: int) -> list[dict[str, Any]]:
            return [{"symbol": "S", "net": net, "long": long, "short": short}]

        self.assertFalse(lies("exposure", "symbols", total(10, 10, 0)))
        for rows in ([], total(4, 4, 0), total(10, 12, 2), total(9, 10, 0)):
            self.assertTrue(lies("exposure", "symbols", rows), rows)

    def test_the_status_fits_the_exchanges_record(self) -> None:
        for shown, south_from, breach in (
            ({}, 99, ""),
            ({}, 9, ""),
            ({}, 5, "superseded"),
            ({"emitter": "south"}, 99, "did not hold"),
            ({"cancelledUnsent": 1}, 99, "more intents cancelled"),
            ({"state": "halted"}, 99, "took its orders throughout"),
            ({"state": "unknown"}, 5, ""),
        ):
            record = told("status", status(**shown), south_from=south_from)
            record.grants = {("a", "1"): "north", ("a", "2"): "south"}
            found = " ".join(books.statuses_are_true(record))
            self.assertEqual(bool(breach), bool(found), found)
            self.assertIn(breach, found)

    def test_a_strategy_that_sends_is_not_shown_waiting_twice_in_a_row(self) -> None:
        record = told("status", status(state="waiting"))
        self.assertFalse(any(books.statuses_are_true(record)))
        record.answers.append(replace(record.answers[0], start=10.5, end=10.6))
        self.assertTrue(any(books.statuses_are_true(record)))
        expire(record, "a", 9, 9)
        self.assertFalse(any(books.statuses_are_true(record)))

    def test_even_one_waiting_needs_a_takeover_or_a_gap_in_the_orders(self) -> None:
        record = told("status", status(state="waiting"))
        order = find(record.exchange, "a20")
        for time in map(str, range(6 * SECOND, 12 * SECOND, SECOND // 10)):
            record.exchange.append(order | {"time_ns": time, "cause_time_ns": time})
        self.assertTrue(any(books.statuses_are_true(record)))
        record.status = [member(9, "north.log/0", "leader"), member(10, "south.log/0", "leader")]
        self.assertTrue(any(books.statuses_are_true(record)))
        record.status[1]["term"] = "2"
        self.assertFalse(any(books.statuses_are_true(record)))
        record.status = []
        record.exchange.append(order | {"event": "fence", "epoch": "2"})
        self.assertFalse(any(books.statuses_are_true(record)))

    def test_at_a_fix_venue_a_grant_stands_for_the_fence(self) -> None:
        record = told("status", status(state="waiting"))
        record.fix = True
        order = find(record.exchange, "a20")
        for time in map(str, range(6 * SECOND, 12 * SECOND, SECOND // 10)):
            record.exchange.append(order | {"time_ns": time, "cause_time_ns": time})
        record.writes = [Write(n / 2, n / 2, "north.log", "1", f"b{n}") for n in range(1, 40)]
        for epoch, breach in (("4", True), ("19", False)):
            record.grants = {("a", epoch): "north"}
            self.assertEqual(breach, any(books.statuses_are_true(record)))

    def test_a_grant_with_no_later_order_still_supersedes(self) -> None:
        record = told("status", status())
        record.fix, record.grants = True, {("a", "1"): "north", ("a", "50"): "south"}
        for committed, breach in (("50", False), ("51", True)):
            record.status = [member(5, "witness/0", "follower") | {"commit_position": committed}]
            self.assertEqual(breach, any(books.statuses_are_true(record)))

    def test_one_look_counts_once_while_it_is_recent(self) -> None:
        for later, age_ms, breach in ((1.0, 1000, False), (1.0, 800, True), (1.6, 1600, True)):
            record = told("status", status(state="waiting") | {"ageMs": 0})
            again = status(state="waiting") | {"ageMs": age_ms}
            record.answers.append(Answer(10 + later, 10.01 + later, "north.desk", "status", again))
            self.assertEqual(breach, any(books.statuses_are_true(record)), age_ms)
            again["members"] = {"north.log": []}
            self.assertTrue(any(books.statuses_are_true(record)))

    def test_only_a_recent_halt_or_pause_that_was_logged_explains_a_short_stop(self) -> None:
        for line, at, code, place, state, breach in (
            ("halt a", 9.5, 0, 20, "halted", False),
            ("halt a", 9.5, 0, 0, "halted", True),
            ("halt a", 9.5, 0, 21, "halted", True),
            ("halt b", 9.5, 0, 20, "halted", True),
            ("halt a", 5.0, 0, 20, "halted", True),
            ("halt a", 11.5, 0, 20, "halted", True),
            ("halt a", 9.5, 0, 20, "paused", True),
            ("pause a", 9.5, 0, 20, "paused", False),
            ("pause a", 9.5, 1, 0, "paused", True),
            ("pause a", 9.5, 0, 20, "faulted", True),
        ):
            record = told("status", status(state=state))
            record.status = [member(10, "north.log/0", "leader") | {"commit_position": "20"}]
            record.status[0]["time_ns"] = str(int(10.2 * SECOND))
            record.holds = {Hold(0, place, "a", False, "halter", "op")} if place else set()
            answer = json.dumps({"logged": place > 0})
            record.commands.append(Command("op", line.split(), at, at + 0.2, code, answer))
            self.assertEqual(breach, any(books.statuses_are_true(record)), (line, at, state))

    def test_a_set_of_runs_that_exercised_too_little_fails(self) -> None:
        results = [runner.Result(name, hazards={"halts": 1}) for name in "ab"]
        self.assertEqual([], runner.shortfalls(results, {"halts": 2}))
        self.assertEqual(2, len(runner.shortfalls(results, {"halts": 3, "takeovers": 1})))
