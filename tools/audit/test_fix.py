"""The record of a FIX venue, which has no epochs and takes a repeat. North holds login 1."""

from __future__ import annotations

import unittest
from dataclasses import replace

from . import checker, wire
from .faults import Fault
from .record import Record, Row, seconds
from .test_checker import SECOND, expire, find, sound
from .wire import Write

NORTH_DIES = Fault("kill", "north", 2.2, 12)


def event(time: float, what: str, login: str, site: str) -> Row:
    return {"time_ns": str(int(time * SECOND)), "event": what, "login": login, "site": site}


def at_a_fix_venue(*faults: Fault) -> Record:
    record = sound(*faults)
    record.fix = True
    record.logins = [event(-1, "logon", "1", "north")]
    record.grants = {("a", "1"): "north", ("b", "2"): "south"}
    record.exchange = [o | {"epoch": "0", "site": "north", "login": "1"} for o in record.orders()]
    return record


def taken_over(logon: float, second_login: bool = False) -> Record:
    """North dies, and South takes its login then. Later orders use South's own, if it has one."""
    record = at_a_fix_venue(NORTH_DIES)
    record.logins += [event(-1, "logon", "2", "south")] * second_login
    record.logins += [event(logon, "logout", "1", "north"), event(logon, "logon", "1", "south")]
    for order in record.exchange:
        if seconds(order["time_ns"]) > NORTH_DIES.start:
            order.update(site="south", login="2" if second_login else "1")
    return record


def broken(record: Record, **written: float) -> list[str]:
    """Each order was written at its cause, unless another time is given."""
    writes = list(record.writes)
    for order in record.exchange:
        time = written.get(order["order_id"], seconds(order["cause_time_ns"]))
        writes.append(Write(time, time, f"{order['site']}.log", order["login"], order["order_id"]))
    return sorted(checker.breaches(replace(record, writes=sorted(writes, key=lambda w: w.latest))))


class FixTest(unittest.TestCase):
    def test_a_sound_record_passes(self) -> None:
        self.assertEqual([], broken(at_a_fix_venue()))

    def test_no_order_comes_again_from_either_site(self) -> None:
        record = at_a_fix_venue()
        record.exchange.append(find(record.exchange, "a39") | {"site": "south"})
        self.assertIn("P2", broken(record))

    def test_only_a_change_may_be_rejected_without_the_venue(self) -> None:
        record = at_a_fix_venue()
        record.exchange.remove(find(record.exchange, "a5"))
        find(record.intents, "a5")["outcome"] = "rejected"
        self.assertIn("P1", broken(record))
        find(record.intents, "a5")["kind"] = "cancel"
        record.roots = {"a5": "one that never rested"}
        self.assertEqual([], broken(record))

    def test_a_new_order_has_its_quantity(self) -> None:
        record = at_a_fix_venue()
        find(record.exchange, "a5").update(quantity="0")
        self.assertEqual(["P1"], broken(record))

    def test_a_write_has_only_the_clocks_error_and_the_writers_own_pause(self) -> None:
        record = at_a_fix_venue()
        self.assertEqual([], broken(record, a5=3.005))
        self.assertEqual(["P7"], broken(record, a5=3.05))
        pause = {"from_ns": str(int(2.99 * SECOND)), "to_ns": str(int(3.05 * SECOND))}
        for process, promises in (("north.log", []), ("south.log", ["P7"])):
            record.pauses = [pause | {"process": process}]
            self.assertEqual(promises, broken(record, a5=3.05))

    def test_a_fault_of_the_venue_excuses_a_second_after_its_logins_are_back(self) -> None:
        for do, logon, breach in (("pause", 99, True), ("kill", 4, True), ("kill", 5, False)):
            record = at_a_fix_venue(Fault(do, "exchange", 2.1, 2.4))
            record.logins.append(event(logon, "logon", "1", "north"))
            expire(record, "a", 5.5, 5.5)
            self.assertEqual(["P9"] * breach, broken(record), (do, logon))

    def test_a_paused_venue_excuses_a_late_arrival_and_no_late_write(self) -> None:
        record = at_a_fix_venue(Fault("pause", "exchange", 2.1, 6))
        find(record.exchange, "a5")["time_ns"] = str(int(6.05 * SECOND))
        self.assertEqual([], broken(record, a5=2.9))
        self.assertEqual(["P7"], broken(record, a5=3.2))

    def test_a_starved_venue_excuses_no_late_write(self) -> None:
        record = at_a_fix_venue()
        find(record.exchange, "a5")["time_ns"] = str(int(3.3 * SECOND))
        look = {"time_ns": str(3 * SECOND), "finding": "starved", "waited_ns": str(SECOND)}
        record.health = [look | {"subject": subject} for subject in ("exchange", "shaper")]
        self.assertEqual([], broken(record))
        self.assertEqual(["P7"], broken(record, a5=3.2))

    def test_a_late_write_counts_though_the_venue_never_read_it(self) -> None:
        record = at_a_fix_venue()
        expire(record, "a", 3, 3)
        record.writes = [Write(4, 4, "north.log", "1", "a6")]
        self.assertIn("P7", broken(record))

    def test_a_holder_that_wakes_may_finish_one_write(self) -> None:
        record = at_a_fix_venue(Fault("pause", "north.log", 2.001, 2.9))
        expire(record, "ab", 2.5, 2.5)
        self.assertEqual([], broken(record, a4=2.9))
        self.assertEqual(["P7"], broken(record, a4=2.9, b4=2.91))

    def test_the_socket_falls_silent_with_its_majority(self) -> None:
        self.assertEqual([], broken(at_a_fix_venue(Fault("isolate", "south", 2, 9))))
        cut_off = Fault("isolate", "north.log", 2, 9, keep=("exchange",))
        self.assertIn("P5", broken(at_a_fix_venue(cut_off)))

    def test_not_even_a_heartbeat_goes_to_a_paused_venue_without_a_majority(self) -> None:
        record = at_a_fix_venue(Fault("isolate", "south", 2, 9), Fault("pause", "exchange", 2, 9))
        for time, promises in ((4.9, []), (5.1, ["P5"])):
            record.writes = [Write(time, time, "south.log", "2", "")]
            self.assertEqual(promises, broken(record))

    def test_a_lost_login_is_back_within_five_seconds(self) -> None:
        self.assertEqual([], broken(taken_over(7.1, second_login=True)))
        self.assertEqual(["F6"], broken(taken_over(7.3, second_login=True)))

    def test_intents_may_expire_only_until_the_only_login_is_back(self) -> None:
        for logon, time, breach in ((5.5, 3, False), (5.5, 6, False), (3, 4, True), (7, 7, True)):
            record = taken_over(logon)
            expire(record, "a", time, time)
            self.assertEqual(["P9"] * breach, broken(record), (logon, time))

    def test_beside_an_open_login_only_a_strategy_with_a_request_on_the_lost_one_waits(self) -> None:
        for first, promises in ((2, []), (2.5, ["P9"])):
            record = taken_over(5.5, second_login=True)
            expire(record, "a", first, 5)
            self.assertEqual(promises, broken(record), first)

    def test_a_change_waits_for_the_login_on_which_its_order_rests(self) -> None:
        record = taken_over(5.5, second_login=True)
        expire(record, "a", 2.5, 5)
        find(record.intents, "a5")["kind"] = "replace"
        self.assertEqual(["P9"], broken(record))
        rests = {"time_ns": "1", "order_id": "a1", "symbol": "S", "bought": "0", "leaves": "1"}
        record.book = [rests | {"strategy": "a", "request_id": "a1"}]
        self.assertEqual([], broken(record))

    def test_a_slow_holder_or_the_loss_of_the_other_site_excuses_no_expiry(self) -> None:
        slow = Fault("delay", "north.log", 2, 9, "exchange", amount=0.02)
        for fault in (slow, Fault("kill", "south", 2, 9)):
            record = at_a_fix_venue(fault)
            expire(record, "a", 3, 3)
            self.assertEqual(["P9"], broken(record), fault)

    def test_a_message_may_be_split_between_reads(self) -> None:
        lines = [
            "10 20 north.log 7 8=FIX.4.4|35=0|49=A|10=000|8=FIX.4.4|35=D|49=A|1",
            "10 30 south.log 8 8=FIX.4.4|35=H|49=B|11=x|10=000|",
            "20 40 north.log 7 1=x|10=000|",
        ]
        found = wire.writes((line.replace("|", "\x01") for line in lines), 0)
        told = [(round(w.latest * SECOND), w.login, w.order_id) for w in found]
        self.assertEqual([(20, "A", ""), (30, "B", ""), (40, "A", "x")], told)
