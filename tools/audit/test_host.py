"""Only what the host took leaves a run unjudged, and only its progress."""

from __future__ import annotations

import os
import unittest

from . import host, runner, stories
from .host import Sample
from .runner import Result


class HostTest(unittest.TestCase):
    def test_only_the_runs_own_cores_count(self) -> None:
        second = os.sysconf("SC_CLK_TCK")
        stat = f"cpu 9 9 9 9 9 9 9 9\ncpu1 9 9 9 9 9 9 9 9\ncpu2 {second} 0 {second} 9 9 9 9 {second}\n"
        self.assertEqual(Sample(5, 2, 1), host.sample(stat, {2}, 5))

    def test_the_runs_own_load_is_not_withheld(self) -> None:
        full = [Sample(0, 0, 0), Sample(10, 10, 0)]
        self.assertEqual("", host.withheld(full, 9))
        self.assertIn("other work took 30%", host.withheld(full, 7))
        self.assertIn("hypervisor", host.withheld([*full, Sample(11, 10, 0.5)], 10))

    def test_a_busy_host_excuses_no_lost_order(self) -> None:
        for withheld, left in (("", ["P1", "P9"]), ("it was busy", ["P1"])):
            result = Result("run", breaches={"P1": "lost", "P9": "late"})
            result.leave_progress_unjudged(withheld)
            self.assertEqual(left, list(result.breaches))

    def test_a_run_that_is_not_judged_does_not_count_as_passed(self) -> None:
        self.assertIn("0 of 1 runs passed", runner.summary([Result("run", starved="too few cores")]))

    def test_a_set_that_starves_itself_fails(self) -> None:
        self.assertTrue(runner.self_starved([Result("run", starved="too few cores")]))
        self.assertFalse(runner.self_starved([Result("run", starved="few", withheld="it was busy")]))

    def test_a_known_issue_covers_only_its_own_breach(self) -> None:
        for more, covered in ((" (and 195 more)", True), (" (and 900 more)", False), (", beside a way", False)):  # fmt: skip
            result = Result("run", breaches={"P9": f"an intent of a from 7.10 s expired{more}"})
            result.expect(*stories.FAR)
            self.assertEqual(covered, not result.breaches)
