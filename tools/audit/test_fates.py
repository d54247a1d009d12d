"""Breaches that only the log, the workers' output or the desks can show are caught too."""

from __future__ import annotations

import unittest

from . import fates
from .record import Record
from .test_changes import give, rest
from .test_checker import SECOND, broken, expire, sound
from .watcher import Look


def paired(*outcomes: str) -> Record:
    record = Record(20, [], {"pairs-hedger-0": "1"}, [], [], [], [], [])
    for ordinal, outcome in enumerate(outcomes):
        leg = {"strategy": "pairs-hedger-0", "order_id": f"leg{ordinal}", "kind": "new"}
        leg |= {"position": "5", "ordinal": str(ordinal), "max_age_ns": "9", "outcome": outcome}
        record.intents.append(leg)
    return record


class FatesTest(unittest.TestCase):
    def test_legs_are_sent_or_cancelled_together(self) -> None:
        for outcomes, breaches in (
            (("rejected", "accepted"), 0),
            ((fates.UNSENT, fates.UNSENT), 0),
            (("accepted", fates.UNSENT), 1),
            ((fates.UNSENT, "accepted"), 1),
            (("accepted",), 1),
        ):
            self.assertEqual(breaches, len(list(fates.legs_share_one_fate(paired(*outcomes)))))

    def test_a_worker_must_report_each_cancellation(self) -> None:
        record = sound()
        expire(record, "a", 5, 5.5)
        record.reported = {"a10", "a11"}
        self.assertEqual([], broken(record))
        record.reported = {"a10"}
        self.assertEqual(["P1"], broken(record))

    def test_a_late_strategy_decides_nothing_before_its_grant(self) -> None:
        record = sound()
        rest(record, "a", 0, 5)
        give(record, 5, "deploy --name a")
        record.holders = {("a", "11"): "1"}
        self.assertEqual([], broken(record))
        record.holders = {("a", "12"): "1"}
        self.assertEqual(["late start"], broken(record))


class LogTest(unittest.TestCase):
    def test_twins_must_also_agree_with_the_replay(self) -> None:
        record = sound()
        record.replayed = {("a", "7"): "f"}
        self.assertEqual([], broken(record))
        record.replayed = {("a", "7"): "e"}
        self.assertEqual(["P4"], broken(record))

    def test_an_epoch_belongs_to_the_site_that_was_granted_it(self) -> None:
        record = sound()
        record.grants = {("a", "1"): "north", ("b", "2"): "south"}
        self.assertEqual([], broken(record))
        record.grants["b", "2"] = "north"
        self.assertEqual(["P5"], broken(record))

    def test_the_log_keeps_what_a_member_called_committed(self) -> None:
        record = sound()
        member = {"endpoint": "north.log/0", "role": "follower", "commit_position": "40"}
        record.status.append({**member, "time_ns": str(9 * SECOND), "term": "1"})
        record.ends = {"0": 40}
        self.assertEqual([], broken(record))
        record.ends = {"0": 39}
        self.assertEqual(["P6"], broken(record))

    def test_no_desk_shows_a_paused_strategy_as_trading(self) -> None:
        record = sound()
        rest(record, "a", 5.5, 20)
        give(record, 5, "pause a", action="PAUSE")
        record.looks = [Look(6, "north.desk", ["a", "b"], []), Look(9, "north.desk", ["b"], [])]
        self.assertEqual([], broken(record))
        record.looks.append(Look(10, "south.desk", ["a", "b"], []))
        self.assertEqual(["states"], broken(record))
