"""The checker passes a sound record, and fails each planted breach."""

from __future__ import annotations

import tempfile
import unittest
from pathlib import Path

from . import checker, runner, timing
from .faults import SITES, Fault
from .record import Record, Row

SECOND = 10**9
SPLIT = Fault("cut", "north", 2, 9, peer="south")
ISOLATION = Fault("isolate", "north", 2, 9, keep=("exchange",))


def sound(*faults: Fault, south_from: float = 99) -> Record:
    """Two strategies order twice a second for 20 s: `a` from North at first, and `b` from South."""
    record = Record(20, list(faults), {"a": "1", "b": "1"}, [], [], [], [], [])
    fenced = set()
    for position in range(1, 40):
        cause = position * SECOND // 2
        for strategy in record.workers:
            north = strategy == "a" and position / 2 < south_from
            grant = {
                "strategy": strategy,
                "epoch": "1" if north else "2",
                "site": "north" if north else "south",
                "time_ns": str(cause + 1000),
                "result": "accepted",
            }
            if (strategy, north) not in fenced:
                fenced.add((strategy, north))
                record.exchange.append({**grant, "event": "fence", "order_id": ""})
            terms = {
                "strategy": strategy, "order_id": f"{strategy}{position}", "ordinal": "0",
                "position": str(position), "kind": "new", "symbol": "S", "side": "buy",
                "quantity": "1", "price": "5", "cause": "tick", "cause_time_ns": str(cause),
            }  # fmt: skip
            record.exchange.append({**grant, **terms, "event": "order"})
            record.intents.append({**terms, "max_age_ns": "500000000", "outcome": "accepted"})
    for strategy in record.workers:
        for site in SITES:
            record.hashes.append({"strategy": strategy, "site": site, "position": "7", "hash": "f"})
        for source in ("exchange", *SITES):
            row = {"strategy": strategy, "symbol": "S", "source": source, "position": "3"}
            record.positions.append(row)
    return record


def broken(record: Record) -> list[str]:
    """Leaves out P9, which any planted delay breaks too, and which has tests of its own."""
    return sorted(checker.breaches(record).keys() - {"P9"})


def find(rows: list[Row], order_id: str) -> Row:
    return next(row for row in rows if row["order_id"] == order_id)


def expire(record: Record, strategies: str, start: float, end: float) -> None:
    """Makes intents be cancelled unsent, which breaks no promise of safety."""
    for intent in record.intents:
        if intent["strategy"] in strategies and start <= int(intent["position"]) / 2 <= end:
            intent["outcome"] = "cancelled-unsent"
            record.exchange.remove(find(record.exchange, intent["order_id"]))


def two_days(record: Record) -> None:
    """Closes at 9.6 s and opens again at 9.8 s, between the positions 19 and 20."""
    sessions = ((1, "open", 0, 0), (1, "close", 19, 96), (2, "open", 20, 98), (2, "close", 40, 200))
    for day, event, position, tenths in sessions:
        row = {"lane": 0, "day": day, "event": event, "position": position}
        row["time_ns"] = tenths * SECOND // 10
        record.days.append({key: str(value) for key, value in row.items()})
    record.lanes = dict.fromkeys(record.workers, 0)


def member(time: int, endpoint: str, role: str) -> Row:
    return {"time_ns": str(time * SECOND), "endpoint": endpoint, "role": role, "term": "1"}


class CheckerTest(unittest.TestCase):
    def assert_broken(self, record: Record, *promises: str) -> None:
        self.assertEqual(sorted(promises), broken(record))

    def test_sound_records_pass(self) -> None:
        self.assert_broken(sound())
        self.assert_broken(sound(SPLIT, south_from=3))
        self.assert_broken(sound(ISOLATION, south_from=3))

    def test_a_guest_must_trade(self) -> None:
        record = sound(Fault("kill", "north.log", 2, 9), Fault("kill", "south.worker1", 3, 9))
        record.name = timing.GUEST
        self.assertFalse(any(timing.guests_trade(record)))
        expire(record, "a", 3, 9)
        self.assertTrue(any(timing.guests_trade(record)))

    def test_missing_files_fail(self) -> None:
        with tempfile.TemporaryDirectory() as empty:
            self.assertIn("record", runner.judge(Path(empty)).breaches)

    def test_p1_saved_intent_never_arrives(self) -> None:
        record = sound()
        record.exchange.remove(find(record.exchange, "a5"))
        self.assert_broken(record, "P1")

    def test_p1_order_is_not_in_the_log(self) -> None:
        record = sound()
        record.intents.remove(find(record.intents, "a5"))
        self.assert_broken(record, "P1")

    def test_p1_order_differs_from_the_log(self) -> None:
        record = sound()
        find(record.exchange, "a5")["price"] = "6"
        self.assert_broken(record, "P1")

    def test_p1_hedge_expires(self) -> None:
        record = sound()
        expire(record, "a", 2.5, 2.5)
        self.assert_broken(record)
        find(record.intents, "a5")["max_age_ns"] = ""
        self.assert_broken(record, "P1")

    def test_p2_successor_resends(self) -> None:
        record = sound(south_from=3)
        again = {"epoch": "2", "site": "south", "result": "duplicate"}
        record.exchange.append({**find(record.exchange, "a5"), **again})
        self.assert_broken(record, "P2")

    def test_p2_only_a_refusal_may_follow_a_fence(self) -> None:
        record = sound(south_from=3)
        old = {"epoch": "1", "site": "north"}
        record.exchange.append({**find(record.exchange, "a6"), **old, "result": "stale-epoch"})
        self.assert_broken(record)
        find(record.exchange, "a7").update(old)
        self.assert_broken(record, "P2")

    def test_p3_orders_swap(self) -> None:
        record = sound()
        record.exchange.append(record.exchange.pop(-4))
        self.assert_broken(record, "P3")

    def test_p4_hashes_differ(self) -> None:
        record = sound()
        record.hashes[0]["hash"] = "e"
        self.assert_broken(record, "P4")

    def test_p4_twins_share_no_position(self) -> None:
        record = sound()
        record.hashes[0]["position"] = "8"
        self.assert_broken(record, "P4")

    def test_p5_isolated_side_goes_on(self) -> None:
        record = sound(ISOLATION, south_from=6)
        self.assert_broken(record, "P5")
        self.assertEqual(3.5, checker.times(record)["stop"])

    def test_p5_emitter_may_send_once_it_wakes(self) -> None:
        record = sound(Fault("pause", "north.worker1", 2.2, 6.2))
        expire(record, "a", 2.5, 5.5)
        find(record.exchange, "a12")["time_ns"] = str(int(6.25 * SECOND))
        self.assert_broken(record)

    def test_p5_isolated_side_goes_on_into_a_silent_link(self) -> None:
        record = sound(Fault("isolate", "north", 2.2, 9), south_from=2.5)
        held = {"epoch": "1", "site": "north", "result": "stale-epoch", "time_ns": str(9 * SECOND)}
        record.exchange.append({**find(record.exchange, "a5"), **held})
        self.assert_broken(record)
        record.exchange.append({**find(record.exchange, "a12"), **held})
        self.assert_broken(record, "P5")

    def test_grace_covers_only_the_time_that_a_node_took_to_start(self) -> None:
        record = sound(Fault("kill", "witness", 2, 3))
        record.grace = 8
        expire(record, "a", 2, 11)
        record.status = [member(4, "witness", "witness")]
        self.assert_broken(record, "resume")
        record.status = [member(6, "witness", "witness")]
        self.assert_broken(record)
        record.grace = 0
        self.assert_broken(record, "resume")

    def test_p5_both_sites_trade_in_a_split(self) -> None:
        self.assert_broken(sound(SPLIT), "P5")
        self.assert_broken(sound(Fault("cut", "south", 2, 9, "north", one_way=True)), "P5")

    def test_p5_other_faults_give_a_split_no_time_anew(self) -> None:
        others = [Fault("pause", "witness", start, start + 1.5) for start in (4, 7)]
        self.assertTrue(any(timing.sites_take_turns_in_a_split(sound(SPLIT, *others))))

    def test_p5_trading_may_pass_on_in_a_split_if_the_first_site_stops(self) -> None:
        for stops, breach in ((7.5, False), (8.5, True)):
            record = sound(SPLIT, Fault("disk-stall", "north.log", 5.8, 9), south_from=stops)
            expire(record, "b", 2, 5.5)
            self.assertEqual(breach, any(timing.sites_take_turns_in_a_split(record)))

    def test_p5_a_guest_must_have_heard_from_its_host(self) -> None:
        record = sound(Fault("kill", "north.log", 2, 9))
        self.assertFalse(any(timing.stops_in_time(record)))
        expire(record, "a", 2.5, 9)
        find(record.exchange, "a4")["time_ns"] = str(6 * SECOND)
        self.assertTrue(any(timing.stops_in_time(record)))

    def test_p5_both_sites_trade_in_a_split_that_leaves_no_lane_whole(self) -> None:
        losses = Fault("kill", "south.log", 1, 9), Fault("kill", "north.log2", 1, 9)
        for faults, broken in ((losses, ()), ((*losses, SPLIT), ("P5",))):
            record = sound(*faults)
            record.logs, record.lanes = ("log", "log2"), {"b": 1}
            self.assert_broken(record, *broken)

    def test_p5_neither_site_trades_in_a_split_that_leaves_no_lane_whole(self) -> None:
        losses = Fault("kill", "south.log", -9, 9), Fault("kill", "north.log2", -9, 9)
        record = sound(*losses, SPLIT)
        record.logs, record.lanes = ("log", "log2"), {"b": 1}
        expire(record, "ab", 2, 9)
        self.assertIn("neither site", "".join(timing.one_site_in_a_split(record)))

    def test_p5_neither_site_trades_in_a_split(self) -> None:
        record = sound(SPLIT)
        expire(record, "ab", 2, 9)
        self.assert_broken(record, "P5", "failover")

    def test_p5_sites_share_an_epoch(self) -> None:
        record = sound()
        find(record.exchange, "a5")["site"] = "south"
        self.assert_broken(record, "P5")

    def test_p6_wiped_member_serves_without_hearing_both_others(self) -> None:
        record = sound(Fault("wipe", "witness", 2, 3), Fault("kill", "north", 2, 9), south_from=2)
        record.status = [member(5, "witness/0", "recovering"), member(10, "witness/0", "follower")]
        self.assert_broken(record)
        record.status[0]["role"] = "follower"
        self.assert_broken(record, "P6")

    def test_p6_two_leaders_in_a_term(self) -> None:
        record = sound()
        record.status = [member(1, f"{site}.log/0", "leader") for site in SITES]
        self.assert_broken(record, "P6")

    def test_p7_stale_order_is_excused_only_by_a_fault_that_began_in_time(self) -> None:
        for start, broken in ((19.7, ()), (20.3, ("P7",))):
            record = sound(Fault("pause", "north.worker1", start, 21))
            find(record.exchange, "a39").update(time_ns=str(21 * SECOND), result="too-late")
            find(record.intents, "a39")["outcome"] = "cancelled-unsent"
            self.assert_broken(record, *broken)

    def test_p7_no_fault_excuses_an_order_that_is_accepted_late(self) -> None:
        record = sound(Fault("pause", "north.worker1", 19.7, 21))
        find(record.exchange, "a39")["time_ns"] = str(21 * SECOND)
        self.assert_broken(record, "P7")

    def test_p8_fill_counts_twice(self) -> None:
        record = sound()
        record.positions[1]["position"] = "4"
        self.assert_broken(record, "P8")

    def test_p8_site_gives_no_positions(self) -> None:
        record = sound()
        record.positions = [row for row in record.positions if row["source"] != "south"]
        self.assert_broken(record, "P8")

    def test_strategy_waits_for_its_site_to_return(self) -> None:
        record = sound(Fault("kill", "north", 2, 9))
        expire(record, "a", 2, 9)
        self.assert_broken(record, "failover")
        self.assertEqual(7.5, checker.times(record)["during"])

    def test_trading_may_pause_only_if_both_sites_are_harmed(self) -> None:
        for second, broken in (("south.worker1", ()), ("north.worker1", ("failover",))):
            record = sound(Fault("kill", "north.log", 2, 9), Fault("kill", second, 3, 9))
            expire(record, "ab", 2, 9)
            self.assert_broken(record, *broken)

    def test_strategy_never_trades_again(self) -> None:
        record = sound(Fault("kill", "exchange", 2, 9))
        expire(record, "b", 2, 20)
        self.assert_broken(record, "resume")
