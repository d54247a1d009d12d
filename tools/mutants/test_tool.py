"""The tool must not call anything a catch but a check that fails because of the mutant."""

from __future__ import annotations

import dataclasses
import re
import unittest
from unittest import mock

from . import catalog, runner
from .catalog import CatalogError, Edit


class EditTest(unittest.TestCase):
    def test_wrapping_does_not_count(self) -> None:
        edit = Edit("a.B", "a && b(c)", r"\1")
        self.assertEqual(edit.apply("if (a\r\n    && b(\n c)) {"), r"if (\1) {")

    def test_text_must_occur_exactly_once(self) -> None:
        for text in ("y = 0;", "x = 0; x = 0;"):
            with self.assertRaisesRegex(CatalogError, "times, not once"):
                Edit("a.B", "x = 0;", "").apply(text)

    def test_every_mutant_changes_the_code_and_names_its_rule(self) -> None:
        for mutant in catalog.load():
            self.assertTrue(mutant.rule, mutant.name)
            self.assertTrue(mutant.edits, mutant.name)
            for name, text in mutant.sources().items():
                self.assertNotEqual(text, catalog.source(name, "main").read_text(encoding="utf-8"))


class VerdictTest(unittest.TestCase):
    def setUp(self) -> None:
        fitting = re.compile("fitting")
        self.mutant = dataclasses.replace(catalog.load()[0], test_says=fitting, sim_says=fitting)

    def judge(self, *results: str, seeds: range | None = None) -> list[runner.Verdict]:
        with mock.patch.multiple(
            runner, _compile=mock.Mock(), _probe=mock.Mock(side_effect=results)
        ):
            return runner.judge(self.mutant, seeds, 1, tests_pass=False)

    def test_only_a_fitting_failure_is_a_catch(self) -> None:
        for failure, caught in (("", False), ("other", False), ("fitting", True)):
            self.assertEqual(self.judge("", failure)[0].caught, caught)

    def test_a_test_that_fails_unmutated_is_an_error(self) -> None:
        with self.assertRaisesRegex(runner.RunError, "fails unmutated"):
            self.judge("fitting", "fitting")

    def test_seeds_that_fail_anyway_or_for_another_reason_are_passed_over(self) -> None:
        broken = ("seed 2 fitting", "seed 2 fitting")
        results = ("", "fitting", *broken, "seed 4 other", "", "seed 7 fitting", "")
        verdict = self.judge(*results, seeds=range(1, 10))[1]
        self.assertEqual(verdict, runner.Verdict(True, "seed 7 fitting"))
