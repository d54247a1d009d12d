"""Each planted loss, repeat or change of a tick or a signal is caught."""

from __future__ import annotations

import tempfile
import unittest
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from . import inputs, recording
from .faults import SITES, Fault
from .operators import Command
from .publishers import Attempt
from .record import Change, Record, Row
from .recording import Recording, Tick
from .test_checker import SECOND


def tally(time_ns: int, symbol: str, band: int, heard: Sequence[int]) -> Row:
    cents = band * inputs.CENTS_PER_BAND + inputs.Digests(heard).of(0, len(heard))
    return {
        "strategy": "Probe-0", "kind": "new", "position": "1", "symbol": symbol,
        "cause_time_ns": str(time_ns), "price": str(100 * cents), "quantity": str(1 + len(heard)),
    }  # fmt: skip


class TickTest(unittest.TestCase):
    def setUp(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            Recording(1, 4, 3, 1, (50,)).write(Path(folder, "market"))
            self.market = recording.read(Path(folder, "market"))

    def hears(self, *stretches: Sequence[Tick]) -> Record:
        """The probe is told of a break between any two stretches, and shows every third tick."""
        record = Record(4, [], {}, [], [], [], [], [], ticks=self.market)
        record.days = [{"lane": "0", "event": "open", "position": "0", "time_ns": "0"}]
        for band, ticks in zip(inputs.TICK_BANDS, stretches):
            heard: dict[str, list[int]] = defaultdict(list)
            for n, tick in enumerate(ticks):
                own = heard[tick.symbol]
                own.append(inputs.as_number(tick))
                record.intents += [tally(1000 * tick.time_us, tick.symbol, band, own)] * (n % 3 == 0)
        return record

    def breaks(self, record: Record) -> bool:
        return any(inputs.no_tick_is_lost(record))

    def test_a_lost_repeated_or_changed_tick(self) -> None:
        before, tick, after = self.market[:50], self.market[50], self.market[51:]
        self.assertFalse(self.breaks(self.hears(self.market)))
        for planted in ([], [tick, tick], [tick._replace(size=1)]):
            self.assertTrue(self.breaks(self.hears([*before, *planted, *after])))

    def test_ticks_begin_by_the_end_of_the_command_that_asks_for_them(self) -> None:
        record = self.hears([tick for tick in self.market if tick.time_us > 2_000_000])
        self.assertTrue(self.breaks(record))
        for end, late in ((1, True), (2, False)):
            record.commands = [Command("op", ["apply", "Probe-0"], 0, end, 0, "")]
            self.assertEqual(late, self.breaks(record))

    def test_a_deployment_starts_late_only_while_a_fault_silences_the_venue(self) -> None:
        record = self.hears([tick for tick in self.market if tick.time_us > 2_000_000])
        record.commands = [Command("op", ["deploy", "--name", "Probe-0"], -3, -2, 0, "")]
        outage = [Fault("kill", "exchange", 0, 1.5)]
        for faults, first, late in ((outage, 2, False), (outage, 0.5, True), ([], 2, True)):
            orders = [{"event": "order", "time_ns": str(int(t * SECOND))} for t in (first, first + 1)]
            self.assertEqual(late, self.breaks(replace(record, faults=faults, exchange=orders)))

    def test_an_unconfirmed_command_excuses_one_late_start_up_to_its_place_in_the_log(self) -> None:
        late = [tick for tick in self.market if tick.time_us > 2_000_000]
        for heard, position, breach in (
            (late, 1900, False), (late, 1000, True), (late, 0, True), (late[:20] + late[30:], 3900, True),
        ):  # fmt: skip
            record = self.hears(heard)
            record.intents += [tally(ms * 10**6, "S0", 0, []) for ms in range(0, 4000, 100)]
            for intent in record.intents:
                intent.update(cause="tick", position=str(int(intent["cause_time_ns"]) // 10**6))
            record.commands = [Command("op", ["apply", "Probe-0"], 0, 1, 1, "")]
            record.changes = {Change("Probe-0", 1, "REVISE", "op", position)} if position else set()
            self.assertEqual(breach, self.breaks(record), position)

    def test_handlers_that_never_paused_at_once_lose_no_tick(self) -> None:
        record = replace(self.hears(self.market[:50], self.market[90:]), itch=True)
        for north, south, breach in ((1, 1.2, False), (0.6, 1.2, True), (0, 0, True)):
            faults = [Fault("pause", s, t, t + 0.5) for s, t in zip(SITES, (north, south))]
            self.assertEqual(breach, self.breaks(replace(record, faults=faults)))

    def test_a_told_gap_needs_the_loss_of_both_feed_handlers(self) -> None:
        record = replace(self.hears(self.market[:50], self.market[90:]), itch=True)
        for site, unexcused in zip(SITES, (True, False)):
            record.faults.append(Fault("kill", site, 0))
            self.assertEqual(unexcused, self.breaks(record))
        back = self.hears(self.market[:90], self.market[50:])
        self.assertTrue(self.breaks(replace(back, itch=True, faults=record.faults)))


FIRST = Attempt("Probe-0", "a", 1, [7, 8], 1, 1.1, 0, 1)
SECOND_BATCH = Attempt("Probe-0", "b", 1, [9], 2, 2.1, 0, 3)


def published(heard: Sequence[int], *attempts: Attempt) -> list[str]:
    intents = [tally(5 * SECOND, "S0", inputs.SIGNAL_BAND, heard)]
    record = Record(6, [], {}, [], intents, [], [], [], signals=list(attempts))
    return [*inputs.repeats_get_one_answer(record), *inputs.signals_count_once(record)]


class SignalTest(unittest.TestCase):
    def test_a_lost_repeated_or_reordered_signal(self) -> None:
        self.assertEqual([], published([7, 8, 9], FIRST, FIRST, SECOND_BATCH))
        for heard in ([7, 8], [7, 8, 7, 8, 9], [9, 7, 8]):
            self.assertTrue(published(heard, FIRST, SECOND_BATCH))

    def test_a_repeat_with_another_answer(self) -> None:
        self.assertTrue(published([7, 8], FIRST, replace(FIRST, first=3)))
        self.assertTrue(published([7, 8], FIRST, replace(FIRST, code=2, first=0)))

    def test_numbers_that_overlap_or_leave_a_hole(self) -> None:
        for first in (2, 4):
            self.assertTrue(published([7, 8], FIRST, replace(SECOND_BATCH, first=first, end=6)))

    def test_an_unanswered_batch_may_count(self) -> None:
        for heard in ([7, 8], [7, 8, 9]):
            self.assertEqual([], published(heard, FIRST, replace(SECOND_BATCH, code=1, first=0)))
