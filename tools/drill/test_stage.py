"""A drill fails if Prometheus fires an alert later than the runbook says."""

import unittest
from unittest import mock

from .drills import SLOW_S
from .processes import Failure
from .stage import Stage


def expect(alert: str, shown_at: float, fires_at: float) -> None:
    clock = mock.Mock(now=0.0)
    stage = mock.Mock(seen=set())
    stage.fires = lambda name, subject: clock.now >= fires_at
    stage.run = lambda *line, **options: f"{alert} (critical) witness" * (clock.now >= shown_at)

    def sleep(seconds: float) -> None:
        clock.now += seconds

    with mock.patch("time.monotonic", lambda: clock.now), mock.patch("time.sleep", sleep):
        Stage.expect(stage, alert, "witness", SLOW_S)


class StageTest(unittest.TestCase):
    def test_an_alert_is_due_in_the_runbooks_time_from_its_condition(self) -> None:
        expect("WitnessFull", 50, 57)
        expect("WitnessFilling", 50, 62)
        with self.assertRaisesRegex(Failure, "did not fire within 8"):
            expect("WitnessFull", 50, 62)
