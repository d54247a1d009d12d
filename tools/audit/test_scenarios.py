"""The generators cover every fault, and stay within the fault model."""

from __future__ import annotations

import re
import unittest

from .__main__ import SHORT_SET
from .drawn import drawn, within_model
from .faults import HALTS, Fault
from .operated import operated
from .runner import TWINLANE
from .systematic import systematic


class ScenarioTest(unittest.TestCase):
    def test_a_seed_fixes_its_scenario(self) -> None:
        self.assertEqual(drawn(7, {}, 1000).toml(), drawn(7, {}, 1000).toml())
        self.assertNotEqual(drawn(7, {}, 1000).faults, drawn(8, {}, 1000).faults)
        self.assertEqual(operated(7, {}, 1000), operated(7, {}, 1000))

    def test_both_sets_have_every_documented_fault(self) -> None:
        manual = (TWINLANE.parent / "testing/lab/README.md").read_text(encoding="utf-8")
        table = manual.split("| `do` |")[1].split("\n\n")[0]
        cells = " ".join(line.split("|")[1] for line in table.splitlines()[1:])
        documented = set(re.findall(r"`([a-z-]+)`", cells))
        self.assertEqual(documented, {fault.do for s in systematic({}, 1000) for fault in s.faults})
        # Random halts are the operators', who can see to it that each is lifted.
        random = {fault.do for seed in range(200) for fault in drawn(seed, {}, 1000).faults}
        self.assertEqual(documented - HALTS, random)

    def test_the_short_set_names_real_scenarios(self) -> None:
        self.assertLessEqual(set(SHORT_SET), {scenario.name for scenario in systematic({}, 1000)})

    def test_a_second_disk_is_lost_only_after_time_to_catch_up(self) -> None:
        first, late = Fault("wipe", "north", 1, 2), Fault("corrupt", "witness", 7, 8)
        self.assertTrue(within_model([first, late]))
        self.assertFalse(within_model([first, late, Fault("pause", "south", 3, 5)]))
        self.assertFalse(within_model([first, Fault("rollback", "south.worker1", 3, 4)]))
        self.assertTrue(within_model([first, Fault("reboot", "south", 1, 2)]))
        self.assertFalse(within_model([first, Fault("vouch", "north.log", 3)]))
