"""The record of a FIX venue, which has no epochs and takes a repeat. North holds the login."""

from __future__ import annotations

import unittest

from . import checker
from .faults import Fault
from .record import Record
from .test_checker import SECOND, expire, find, sound


def at_a_fix_venue(*faults: Fault) -> Record:
    record = sound(*faults)
    record.fix = True
    record.logins = [{"time_ns": "-1", "event": "logon", "login": "main", "site": "north"}]
    record.grants = {("a", "1"): "north", ("b", "2"): "south"}
    record.exchange = [order | {"epoch": "0", "site": "north"} for order in record.orders()]
    return record


def broken(record: Record) -> list[str]:
    return sorted(checker.breaches(record))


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
        self.assertEqual([], broken(record))

    def test_only_a_replace_may_rest_less_and_nothing_more(self) -> None:
        for kind, quantity, promises in (
            ("new", "0", ["P1"]),
            ("replace", "0", []),
            ("replace", "2", ["P1"]),
        ):
            record = at_a_fix_venue()
            find(record.intents, "a5")["kind"] = kind
            find(record.exchange, "a5").update(kind=kind, quantity=quantity)
            self.assertEqual(promises, broken(record))

    def test_a_paused_venue_reads_an_order_late_by_its_pause_and_no_more(self) -> None:
        for read_at, breach in ((6.3, False), (6.8, True)):
            record = at_a_fix_venue(Fault("pause", "exchange", 2.1, 6))
            find(record.exchange, "a4")["time_ns"] = str(int(read_at * SECOND))
            self.assertEqual(breach, "P7" in broken(record), read_at)

    def test_the_socket_falls_silent_with_its_majority(self) -> None:
        self.assertEqual([], broken(at_a_fix_venue(Fault("isolate", "south", 2, 9))))
        cut_off = Fault("isolate", "north.log", 2, 9, keep=("exchange",))
        self.assertIn("P5", broken(at_a_fix_venue(cut_off)))

    def test_intents_may_expire_only_for_a_while_after_the_holder_fails(self) -> None:
        for site, time, breach in (("north", 3, False), ("north", 7.5, True), ("south", 3, True)):
            record = at_a_fix_venue(Fault("kill", site, 2, 9))
            for order in record.exchange:
                moved = site == "north" and int(order["time_ns"]) > 2 * SECOND
                order["site"] = "south" if moved else "north"
            expire(record, "a", time, time)
            self.assertEqual(["P9"] * breach, broken(record), (site, time))
