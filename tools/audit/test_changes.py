"""The checks of the operator's commands pass a sound record, and fail each planted breach."""

from __future__ import annotations

import unittest

from .changes import State
from .faults import Fault
from .operators import Command
from .record import Change, Record
from .test_checker import broken, expire, find, member, sound, two_days


def give(record: Record, at: float, line: str, code: int = 0, action: str = "") -> None:
    """Adds a command that takes 0.4 s, and its change if it has an `action`."""
    words, author = line.split(), f"op{len(record.commands)}"
    record.commands.append(Command(author, words, at, at + 0.4, code, ""))
    record.actions.append({"user": author, "action": words[0], "request": line, "outcome": "done"})
    if action:
        number = 1 + sum(change.strategy == words[1] for change in record.changes)
        record.changes.add(Change(words[1], number, action, author, int(2 * at)))


def rest(record: Record, strategy: str, start: float, end: float) -> None:
    expire(record, strategy, start, end)
    record.intents = [i for i in record.intents if i["outcome"] != "cancelled-unsent"]


def probed(changed_at: int) -> Record:
    """Strategy `a` is a probe, and shows one revision and the mark 7 after a position."""
    record = sound()
    record.workers = {"Probe-0": "1", "b": "1"}
    for row in (*record.exchange, *record.intents, *record.hashes):
        if row["strategy"] == "a":
            position = int(row.get("position", 0))
            row["strategy"], row["price"] = "Probe-0", str(10**10 + 100 * (position - 1))
            row["quantity"] = "10701" if position > changed_at else "1"
    give(record, 5, "set Probe-0 --param mark=7", action="REVISE")
    return record


class ChangesTest(unittest.TestCase):
    def assert_broken(self, record: Record, *promises: str) -> None:
        self.assertEqual(sorted(promises), broken(record))

    def test_a_change_counts_from_its_own_position(self) -> None:
        self.assert_broken(probed(10))
        self.assert_broken(probed(9), "changes")
        self.assert_broken(probed(11), "changes")

    def test_a_rollback_returns_to_the_terms_before_the_last_new_code(self) -> None:
        state = State()
        for line, code, mark in (
            ("set P --param mark=3", 1, 3),
            ("apply P --class Probe$Second --param mark=4", 2, 4),
            ("set P --param mark=5", 2, 5),
            ("rollback P", 1, 3),
            ("rollback P", 1, 3),
        ):
            state = state.asked(Command("op", line.split(), 0, 1, 0, ""))
            self.assertEqual(State(code=code, mark=mark), state)

    def test_state_goes_back(self) -> None:
        record = probed(10)
        for rows in (record.intents, record.exchange):
            find(rows, "a20")["price"] = str(10**10)
        self.assert_broken(record, "changes")

    def test_a_probe_shows_the_wrong_day(self) -> None:
        record = probed(10)
        two_days(record)
        self.assert_broken(record, "changes")
        for row in (*record.intents, *record.orders()):
            if row["strategy"] == "Probe-0" and int(row["position"]) >= 20:
                row["price"] = str(int(row["price"]) + 10**8)
        self.assert_broken(record)

    def test_a_deployment_is_misreported(self) -> None:
        for name, code, broken in (
            ("a", 0, ()),
            ("c", 1, ()),
            ("c", 0, ("commands",)),
            ("a", 2, ("commands",)),
        ):
            record = sound()
            give(record, 0, f"deploy --name {name}", code)
            self.assert_broken(record, *broken)

    def test_a_deployed_strategy_never_trades(self) -> None:
        record = sound()
        give(record, 5, "deploy --name a")
        rest(record, "a", 0, 8)
        self.assert_broken(record)
        rest(record, "a", 0, 20)
        self.assert_broken(record, "resume")

    def test_a_confirmed_change_is_lost(self) -> None:
        for code, broken in ((1, ()), (0, ("commands",))):
            record = sound()
            give(record, 5, "set a --param mark=7", code)
            self.assert_broken(record, *broken)

    def test_a_refused_change_is_made(self) -> None:
        for code, broken in ((1, ()), (2, ("commands",))):
            record = sound()
            give(record, 5, "set a --param mark=7", code, "REVISE")
            self.assert_broken(record, *broken)

    def test_a_change_is_logged_twice_or_in_two_places(self) -> None:
        for number in (1, 2):
            record = sound()
            give(record, 5, "set a --param mark=7", action="REVISE")
            record.changes.add(Change("a", number, "REVISE", "op0", 11))
            self.assert_broken(record, "commands")

    def test_a_pause_is_confirmed_from_a_stale_view(self) -> None:
        record = sound()
        give(record, 5, "pause a", action="PAUSE")
        give(record, 6, "pause a")
        give(record, 8, "resume a", action="RESUME")
        rest(record, "a", 5.5, 8)
        self.assert_broken(record)
        give(record, 10, "pause a")
        self.assert_broken(record, "commands")

    def test_a_stopped_strategy_saves_an_order(self) -> None:
        for line, action in (("pause a", "PAUSE"), ("retire a", "REVISE")):
            record = sound()
            give(record, 5, line, action=action)
            rest(record, "a", 6, 20)
            self.assert_broken(record, "pause")
            rest(record, "a", 5.5, 5.5)
            self.assert_broken(record)

    def test_a_resumed_strategy_stays_silent(self) -> None:
        record = sound()
        give(record, 5, "pause a", action="PAUSE")
        give(record, 8, "resume a", action="RESUME")
        rest(record, "a", 5.5, 20)
        self.assert_broken(record, "resume")

    def test_a_confirmed_move_is_undone(self) -> None:
        for line in ("move a 2", "drain 1"):
            record = sound()
            give(record, 5, line)
            record.holders["a", "20"] = "2"
            self.assert_broken(record)
            record.holders["a", "30"] = "1"
            self.assert_broken(record, "moves")
            give(record, 12, "move a 1", code=1)
            self.assert_broken(record)

    def test_a_planned_stop_cancels_an_intent(self) -> None:
        record = sound(Fault("kill", "witness", 8, 10))
        give(record, 1, "maintenance begin witness")
        give(record, 10, "maintenance end witness")
        self.assert_broken(record)
        expire(record, "a", 8, 8)
        self.assert_broken(record, "maintenance")

    def test_a_worker_is_cut_off_by_its_own_lanes_log_node(self) -> None:
        no_host = Fault("cut", "north.worker1", 2, 9, peer="south.log2")
        record = sound(Fault("kill", "north.log2", 2, 9), no_host, south_from=6)
        record.logs = ("log", "log2")
        self.assert_broken(record)
        record.lanes = {"a": 1}
        self.assert_broken(record, "P5")

    def test_an_order_is_charged_to_the_worker_that_held_its_grant(self) -> None:
        record = sound(Fault("isolate", "north.worker2", 2, 9, keep=("exchange",)), south_from=6)
        self.assert_broken(record)
        record.holders["a", "1"] = "2"
        self.assert_broken(record, "P5")

    def test_a_second_log_node_serves_without_hearing_its_twin(self) -> None:
        record = sound(Fault("wipe", "south.log2", 2, 3), Fault("kill", "north.log2", 2, 9))
        record.logs = ("log", "log2")
        record.status = [member(5, "south.log2/1", "follower")]
        self.assert_broken(record, "P6")
