"""P9 and the sweep's limits are broken by just the waits that no fault explains."""

from __future__ import annotations

import unittest

from . import availability, sweep, timing
from .faults import Fault
from .record import Record
from .test_checker import SECOND, expire, find, member, sound
from .watcher import Look

NORTH_DOWN = Fault("kill", "north", 2, 19)
SLOW_DISK = Fault("slow-disk", "north.log", 4, 9, amount=0.1)


def delay(target: str, peer: str, amount: float) -> Fault:
    return Fault("delay", target, 2, 19, peer, amount=amount)


def missed(*faults: Fault, failure_timeout: float = 0.04) -> bool:
    """Whether P9 is broken if the intent from 8 s expires under these faults."""
    record = sound(*faults)
    record.failure_timeout = failure_timeout
    expire(record, "a", 8, 8)
    return any(availability.healthy_way_is_used(record))


def late(record: Record, order_id: str, wait: float) -> Record:
    order = find(record.exchange, order_id)
    order["time_ns"] = str(int(order["cause_time_ns"]) + int(wait * SECOND))
    return record


class AvailabilityTest(unittest.TestCase):
    def test_no_intent_may_expire_beside_a_healthy_way(self) -> None:
        for faults in (
            (),
            (SLOW_DISK,),
            (delay("north", "south", 1), delay("south", "north", 1)),
            (Fault("hiccup", "north.worker1", 2, 19, "north.log", amount=1),),
            (Fault("stutter", "south", 2, 19, amount=1),),
            (Fault("kill", "north", 8.1, 9),),
            (NORTH_DOWN, delay("south", "witness", 0.15)),
            (Fault("kill", "south", 0.1, 0.5), Fault("kill", "north", 7.9, 9)),
            (Fault("kill", "south", 1, 2), Fault("kill", "north", 7, 9)),
            (Fault("kill", "exchange", 1, 5),),
            (Fault("pause", "south", 3, 4), NORTH_DOWN),
            (Fault("cut", "north", 1, 2, "south"), Fault("kill", "north", 7.9, 9)),
        ):
            self.assertTrue(missed(*faults), faults)

    def test_an_intent_may_expire_when_no_way_is_healthy(self) -> None:
        for faults in (
            (NORTH_DOWN, Fault("pause", "witness", 8.4, 9)),
            (NORTH_DOWN, delay("south", "witness", 0.3)),
            (Fault("slow-disk", "exchange", 2, 19, amount=0.2),),
            (Fault("kill", "south", 1, 4), Fault("kill", "north", 7, 9)),
            (Fault("wipe", "south", 1, 2), Fault("pause", "witness", 2, 6), Fault("kill", "north", 7, 9)),
            (Fault("cut", "north", 1, 9, "south"), Fault("kill", "north", 7.9, 9)),
        ):
            self.assertFalse(missed(*faults), faults)

    def test_only_a_process_that_was_killed_gets_time_to_start(self) -> None:
        for do, grace, breach in (("kill", 8, False), ("kill", 0, True), ("pause", 8, True)):
            record = sound(NORTH_DOWN, Fault(do, "witness", 3, 4))
            record.grace, record.status = grace, [member(9, "witness/0", "follower")]
            expire(record, "a", 12, 12)
            self.assertEqual(breach, any(availability.healthy_way_is_used(record)))

    def test_a_story_of_a_sick_leader_may_cost_no_intent_at_all(self) -> None:
        split, stall = Fault("cut", "north", 2, 9, "south"), Fault("disk-stall", "north.log", 4, 5)
        record = sound(split, stall)
        expire(record, "a", 4, 4)
        self.assertFalse(any(availability.sick_leader_costs_nothing(record)))
        record.name = "sick-leader-in-a-split-200ms"
        self.assertTrue(any(availability.sick_leader_costs_nothing(record)))

    def test_a_busy_machine_is_an_excuse_only_if_it_starves_every_way(self) -> None:
        for starved, broken in ((["north.log"], True), (["north.log", "south.worker1"], False)):
            record = sound()
            expire(record, "a", 8, 8)
            look = {"time_ns": str(8 * SECOND), "finding": "starved", "waited_ns": str(SECOND // 2)}
            record.health = [look | {"subject": process} for process in starved]
            self.assertEqual(broken, any(availability.healthy_way_is_used(record)))

    def test_a_long_timeout_excuses_only_the_failover(self) -> None:
        self.assertFalse(missed(Fault("kill", "north", 7, 9), failure_timeout=0.5))
        self.assertTrue(missed(Fault("kill", "north", 5, 9), failure_timeout=0.5))

    def test_an_outage_needs_both_the_status_and_an_alert_within_two_seconds(self) -> None:
        record = sound(NORTH_DOWN, Fault("kill", "witness", 4, 9))
        expire(record, "a", 4, 9)
        for told_at, trading, alerts, breach in (
            (6.1, ["b"], ["LaneWithoutLeader"], ""),
            (6.4, ["b"], ["LaneWithoutLeader"], "showed it trading"),
            (6.1, ["a", "b"], ["LaneWithoutLeader"], "showed it trading"),
            (6.1, ["b"], [], "no alert"),
        ):
            record.looks = [Look(6.2, "south.desk", ["a", "b"], [])]
            record.looks.append(Look(told_at, "south.desk", trading, alerts, subjects=["lane 0"]))
            record.looks.sort(key=lambda look: look.time)
            found = " ".join(availability.outages_are_told(record))
            self.assertEqual(bool(breach), bool(found), found)
            self.assertIn(breach, found)

    def test_a_ready_status_promises_that_a_site_can_be_lost(self) -> None:
        record = sound(Fault("kill", "south.worker1", 2), Fault("kill", "north", 10, 19))
        expire(record, "a", 10, 19)
        for ready, alerts, broken in (
            (True, [], True),
            (False, [], False),
            (True, ["SiteCannotBeLost"], False),
        ):
            record.looks = [Look(9.5, "south.desk", ["a", "b"], alerts, ready)]
            self.assertEqual(broken, any(timing.ready_means_a_site_can_be_lost(record)))

    def test_a_sweep_limits_the_longest_wait_and_the_settled_p99(self) -> None:
        for order_id, wait, breach in (
            ("a8", 0.24, ""),
            ("a8", 0.26, "waited 260 ms"),
            ("a12", 0.004, ""),
            ("a12", 0.006, "6.0 ms above"),
        ):
            record = late(sound(SLOW_DISK), order_id, wait)
            record.name = "sweep-disk"
            found = " ".join(sweep.waits_are_short(record))
            self.assertEqual(bool(breach), bool(found), found)
            self.assertIn(breach, found)
