"""The checks of halts, limits, days and the trail each fail their planted breaches."""

from __future__ import annotations

import json
import unittest
from datetime import datetime, timezone

from . import reductions
from .faults import Fault
from .operators import Command
from .record import Hold, Record, Reduction, Row, Trail, seconds
from .test_changes import give, rest
from .test_checker import SECOND, broken, expire, find, member, sound, two_days

NORTH = ["north.log", "north.worker1"]


def halt(
    record: Record, at: float, logged_at: int, logged: bool = True, line: str = "halt a"
) -> None:
    """Adds a halt that reaches North and takes 0.2 s. The log has it unless `logged_at` is 0."""
    author = f"op{len(record.commands)}"
    answer = json.dumps({"reached": NORTH, "logged": logged})
    record.commands.append(Command(author, line.split(), at, at + 0.2, 0, answer, "halter"))
    request = json.dumps({"reason": author})
    record.actions.append(
        {"user": "halter", "action": "halt", "request": request, "outcome": "done"}
    )
    if logged_at:
        record.holds.add(Hold(0, logged_at, "a", False, "halter", author))


def lift(record: Record, at: float, logged_at: int, code: int = 0, user: str = "admin") -> None:
    record.commands.append(Command("", ["lift", "a"], at, at + 0.4, code, "", user))
    record.actions.append({"user": user, "action": "lift", "request": "", "outcome": "done"})
    record.holds.add(Hold(0, logged_at, "a", True, user, ""))


def halted(*faults: Fault, line: str = "halt a") -> Record:
    record = sound(*faults)
    halt(record, 5.1, 11, line=line)
    lift(record, 10, 20)
    rest(record, "a", 5.5, 10)
    return record


def latched(*faults: Fault, south_from: float = 99) -> Record:
    """A halt at 5.1 s that the log gets only at 9 s. Nothing is sent from 5.5 s to 12 s."""
    record = sound(*faults, south_from=south_from)
    halt(record, 5.1, 18, logged=False)
    lift(record, 12, 24)
    rest(record, "a", 9.5, 12)
    return record


def rogue() -> Record:
    record = sound()
    record.workers = {"Rogue": "1", "b": "1"}
    for row in (*record.exchange, *record.intents, *record.hashes):
        if row["strategy"] == "a":
            row |= {"strategy": "Rogue", "quantity": "305", "price": "1000000"}
    return record


def amend(record: Record, order_id: str, **cells: str) -> None:
    for rows in (record.intents, record.exchange):
        find(rows, order_id).update(cells)


def utc(nanoseconds: str) -> str:
    whole, fraction = divmod(int(nanoseconds), SECOND)
    return f"{datetime.fromtimestamp(whole, timezone.utc):%Y-%m-%dT%H:%M:%S}.{fraction:09}Z"


def fill(strategy: str, shares: int, at: int = 1) -> Row:
    row = {
        "order_id": f"{strategy}1",
        "strategy": strategy,
        "symbol": "S",
        "time": utc(f"{at}{0:09}"),
    }
    return row | {"side": "buy" if shares > 0 else "sell", "quantity": str(abs(shares))}


def exported() -> Record:
    record = sound()
    rows = [
        order
        | {"price": "0.0005", "outcome": "accepted", "outcome_time": utc(order["time_ns"])}
        | {"cause_time": utc(order["cause_time_ns"])}
        for order in record.orders()
    ]
    first = rows[0]
    story = {
        **{key: first[key] for key in ("strategy", "ordinal", "outcome")},
        "orderId": "a1",
        "position": 1,
        "outcomeTime": first["outcome_time"],
        "terms": {key: first[key] for key in ("kind", "side", "quantity", "symbol", "price")},
        "cause": {"kind": "tick", "time": first["cause_time"]},
        "emitter": {"epoch": 1, "site": "north"},
        "parameters": [],
        "order": {"orderId": "a1", "filledQuantity": 3},
    }
    record.trail = Trail({"final": rows}, [fill("a", 3), fill("b", 3)], {"a1": story})
    return record


class Judging(unittest.TestCase):
    def assert_broken(self, record: Record, *promises: str) -> None:
        self.assertEqual(sorted(promises), broken(record))


class HaltTest(Judging):
    def test_a_reached_worker_sends_after_the_answer(self) -> None:
        record = latched()
        expire(record, "a", 6, 9)
        self.assert_broken(record, "halt")
        amend(record, "a11", kind="cancel")
        self.assert_broken(record)

    def test_the_side_that_was_not_reached_may_trade_until_the_log_has_it(self) -> None:
        self.assert_broken(latched(south_from=5.5))

    def test_a_restart_or_one_lost_disk_clears_it(self) -> None:
        for do, target, broken in (
            ("kill", "north", True), ("wipe", "north.worker1", True), ("wipe", "north", False),
        ):  # fmt: skip
            record = latched(Fault(do, target, 6, 6.2))
            expire(record, "a", 5.5, 8)
            self.assert_broken(record, *["halt"] * broken)

    def test_an_intent_is_saved_under_it(self) -> None:
        record = sound()
        halt(record, 5.1, 10)
        lift(record, 10, 20)
        rest(record, "a", 6, 10)
        expire(record, "a", 5.5, 5.5)
        self.assert_broken(record, "halt")

    def test_what_it_held_is_sent_after_the_lifting(self) -> None:
        record = halted()
        self.assert_broken(record)
        rest(record, "a", 5, 5)
        find(record.intents, "a9")["max_age_ns"] = ""
        find(record.exchange, "a9")["time_ns"] = str(10 * SECOND)
        self.assert_broken(record, "halt")

    def test_an_earlier_lifting_ends_it(self) -> None:
        record = sound()
        lift(record, 1, 20, code=1)
        halt(record, 5.1, 10)
        rest(record, "a", 5.5, 10)
        self.assert_broken(record, "halt")

    def test_the_exchanges_clock_has_fallen_behind_the_operators(self) -> None:
        record = sound()
        halt(record, 5.1, 11)
        lift(record, 12, 20)
        rest(record, "a", 5.5, 10)
        for committed, broken in (("21", ("halt",)), ("20", ())):
            record.status = [member(12, "north.log/0", "leader") | {"commit_position": committed}]
            record.status[0] |= {"first_position": "", "snapshots_fetched": ""}
            self.assert_broken(record, *broken)

    def test_it_never_reaches_the_log(self) -> None:
        record = sound()
        halt(record, 5.1, 0, logged=False)
        rest(record, "a", 5.5, 20)
        self.assert_broken(record, "halt")

    def test_a_lifted_strategy_stays_silent(self) -> None:
        record = halted()
        rest(record, "a", 10, 20)
        self.assert_broken(record, "resume")

    def test_it_is_lifted_by_nobody_or_by_a_viewer(self) -> None:
        record = halted()
        record.holds.add(Hold(0, 30, "a", True, "someone", ""))
        self.assert_broken(record, "halt")
        record = halted()
        lift(record, 15, 30, user="viewer")
        self.assert_broken(record, "halt")

    def test_it_excuses_only_the_hedges_that_it_caught(self) -> None:
        for at, broken in ((5, ()), (3, ("P1",)), (19.5, ("P1",))):
            record = halted()
            expire(record, "a", at, at)
            find(record.intents, f"a{int(2 * at)}")["max_age_ns"] = ""
            self.assert_broken(record, *broken)

    def test_a_resting_order_fills_after_it_cancelled_them(self) -> None:
        for line, broken in (("halt a", ()), ("halt a --cancel-orders", ("halt",))):
            record = halted(line=line)
            record.trail.fills = [fill("a", 3, at=8), fill("a", -3)]
            self.assert_broken(record, *broken)

    def test_the_labs_own_halt_is_ignored(self) -> None:
        record = sound(Fault("halt", "north", 5, 10))
        record.status = [member(1, "north.worker1/0", "")]
        record.holds = {Hold(0, 19, "*", False, "lab", ""), Hold(0, 20, "*", True, "lab", "")}
        rest(record, "ab", 10, 10)
        self.assert_broken(record, "halt")
        expire(record, "a", 6, 10)
        self.assert_broken(record)


class LimitsTest(Judging):
    def test_an_order_passes_a_limit_from_its_position_on(self) -> None:
        for option, enough, too_little in (
            ("--max-quantity", 305, 304), ("--max-notional", 30500, 30499),
            ("--price-band-bps", 500, 499), ("--max-order-rate", 2, 1), ("--runaway-denials", 2, 1),
        ):  # fmt: skip
            for at, most, broken in ((5, enough, 0), (5, too_little, 1), (19.5, too_little, 0)):
                record = rogue()
                give(record, at, f"set Rogue {option} {most}", action="REVISE")
                self.assert_broken(record, *["limits"] * broken)

    def test_a_position_passes_its_limit(self) -> None:
        for shares, broken in ((-500, ()), (-501, ("limits",))):
            record = rogue()
            give(record, 0, "deploy --name Rogue --max-position 500")
            record.trail.fills = [fill("Rogue", shares), fill("Rogue", -shares)]
            self.assert_broken(record, *broken)

    def test_under_reduce_only_an_order_must_fit_in_the_opposite_position(self) -> None:
        for shares, breaches in ((-305, 0), (-304, 1), (0, 1), (305, 1)):
            record = rogue()
            record.reductions = {Reduction(0, 9, "*", True, "a"), Reduction(0, 10, "*", False, "b")}
            record.workers.pop("b")
            record.trail.fills = [fill("Rogue", shares) | {"fill_position": "10"}]
            self.assertEqual(breaches, len(list(reductions.only_positions_shrink(record))))

    def test_a_must_send_order_needs_another_symbol_held_on_the_other_side(self) -> None:
        for shares, breaches in ((-1, 0), (0, 1), (1, 1)):
            record = rogue()
            record.reductions = {Reduction(0, 9, "*", True, "a"), Reduction(0, 10, "*", False, "b")}
            record.workers.pop("b")
            find(record.intents, "a10")["max_age_ns"] = ""
            record.trail.fills = [fill("Rogue", shares) | {"fill_position": "10", "symbol": "T"}]
            self.assertEqual(breaches, len(list(reductions.only_positions_shrink(record))))

    def test_reduce_only_is_logged_just_if_it_was_not_refused(self) -> None:
        for code, logged, breaches in ((0, 1, 0), (0, 0, 1), (2, 1, 1), (2, 0, 0), (1, 1, 0)):
            record = rogue()
            give(record, 5, "reduce-only Rogue", code)
            record.reductions = {Reduction(0, 10, "Rogue", True, "op0")} if logged else set()
            self.assertEqual(breaches, len(list(reductions.answers_are_true(record))))

    def test_a_runaway_trades_with_no_resume(self) -> None:
        record = rogue()
        amend(record, "a20", quantity="1", price="200")
        self.assert_broken(record, "limits")
        give(record, 9, "resume Rogue", action="RESUME")
        self.assert_broken(record)


class DaysTest(Judging):
    def setUp(self) -> None:
        self.record = sound()
        two_days(self.record)
        self.assert_broken(self.record)

    def test_an_order_trades_on_the_next_day(self) -> None:
        find(self.record.exchange, "a19")["time_ns"] = str(99 * SECOND // 10)
        self.assert_broken(self.record, "days")

    def test_a_lane_skips_a_close(self) -> None:
        del self.record.days[1]
        self.assert_broken(self.record, "days")

    def test_the_lanes_disagree(self) -> None:
        self.record.lanes["b"] = 1
        self.record.days += [row | {"lane": "1"} for row in self.record.days]
        self.record.logs = ("log", "log")
        self.assert_broken(self.record)
        self.record.days[-1]["time_ns"] = "7"
        self.assert_broken(self.record, "days")

    def test_only_its_own_days_end_excuses_a_hedge(self) -> None:
        for at, broken in ((9.5, ()), (5, ("P1",))):
            expire(self.record, "a", at, at)
            find(self.record.intents, f"a{int(2 * at)}")["max_age_ns"] = ""
            self.assert_broken(self.record, *broken)


class TrailTest(Judging):
    def test_an_exported_cell_is_wrong(self) -> None:
        self.assert_broken(exported())
        wrong = {"outcome": "rejected", "site": "south", "epoch": "9", "price": "0.0006"}
        for key, value in (wrong | {"quantity": "2", "outcome_time": utc("5")}).items():
            record = exported()
            find(record.trail.exports["final"], "a7")[key] = value
            self.assert_broken(record, "trail")

    def test_an_order_is_left_out_or_repeated(self) -> None:
        for rows in (slice(1, None), slice(None)):
            record = exported()
            final = record.trail.exports["final"]
            record.trail.exports["final"] = final[rows] + final[1:2] * (rows.start is None)
            self.assert_broken(record, "trail")

    def test_an_export_in_calm_must_be_complete(self) -> None:
        record = exported()
        give(record, 15, "export")
        final = record.trail.exports["final"]
        for until, broken in ((14, ()), (12, ("trail",))):
            record.trail.exports["op0"] = [r for r in final if seconds(r["time_ns"]) < until]
            self.assert_broken(record, *broken)

    def test_a_fill_is_left_out(self) -> None:
        record = exported()
        record.trail.fills.pop()
        self.assert_broken(record, "trail")

    def test_an_explanation_is_wrong(self) -> None:
        for part, value in (
            ("outcome", "cancelled-unsent"),
            ("emitter", {"epoch": 1, "site": "south"}),
            ("order", {"orderId": "a1", "filledQuantity": 2}),
            ("parameters", [{"name": "mark", "value": "7"}]),
        ):
            record = exported()
            record.trail.stories["a1"][part] = value
            self.assert_broken(record, "trail")

    def test_an_action_is_not_recorded_or_under_another_user(self) -> None:
        for index in range(3):
            for change in ({"user": "other"}, {"outcome": "started"}):
                record = halted()
                give(record, 15, "rebalance")
                record.actions[index] |= change
                self.assert_broken(record, "actions")
