import contextlib
import io
import os
import re
import sys
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from unittest import mock

from . import java, jobs
from .jobs import Job, Kind, Result


def python(name: str, code: str, kind: Kind = Kind.CLUSTER) -> Job:
    return Job(name, [sys.executable, "-c", code], kind=kind)


class JobsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.out = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(mock.patch.object(jobs, "OUT", self.out))
        self.enterContext(mock.patch.object(jobs, "TIMES", self.out / "seconds.json"))
        jobs.TIMES.write_text('{"short": 1, "long": 100}', encoding="utf-8")
        self.printed = self.enterContext(contextlib.redirect_stdout(io.StringIO()))

    def in_turn(self, *queue: Job) -> list[Result]:
        return jobs.run_all(replace(job, cores=len(os.sched_getaffinity(0))) for job in queue)

    def test_a_failure_shows_its_output_and_stops_no_other_job(self) -> None:
        results = self.in_turn(python("long", "exit('the cause')"), python("short", "print('noise')"))
        self.assertEqual({r.job.name: r.passed for r in results}, {"long": False, "short": True})
        self.assertIn("the cause", self.printed.getvalue())
        self.assertNotIn("noise", self.printed.getvalue())

    def test_a_job_that_is_killed_or_hangs_fails(self) -> None:
        self.assertFalse(jobs.run(python("killed", "import os; os.kill(os.getpid(), 9)")).passed)
        with mock.patch.object(jobs, "LIMIT_S", 1):
            self.assertFalse(jobs.run(python("hung", "import time; time.sleep(60)")).passed)

    def test_no_patient_test_has_a_limit_on_wall_time(self) -> None:
        sources = [s for m in java.PATIENT_MODULES for s in (jobs.ROOT / m / "src/test").rglob("*.java")]
        limit = re.compile(r"@Timeout|assertTimeout")
        self.assertTrue(sources)
        self.assertEqual([s.name for s in sources if limit.search(s.read_text(encoding="utf-8"))], [])

    def test_the_longest_starts_first_and_an_unknown_one_early(self) -> None:
        order = self.out / "order"
        note = "print({!r}, file=open({!r}, 'a'))"
        self.in_turn(*(python(n, note.format(n, str(order))) for n in ("short", "new", "long")))
        self.assertEqual(order.read_text(encoding="utf-8").split(), ["long", "new", "short"])

    def test_jobs_of_every_width_and_patient_ones_are_all_reported(self) -> None:
        wide = replace(python("wide", "exit(1)"), cores=6)
        beside = [python("patient", "exit(1)", Kind.PATIENT), python("light", "", Kind.LIGHT)]
        results = jobs.run_all([wide, python("narrow", ""), *beside])
        passed = {r.job.name: r.passed for r in results}
        self.assertEqual(passed, {"wide": False, "narrow": True, "patient": False, "light": True})

    def test_jobs_whose_heaps_do_not_fit_together_take_turns(self) -> None:
        code = f"import os, time; os.mkdir({str(self.out / 'heap')!r}); time.sleep(0.2);"
        code += f"os.rmdir({str(self.out / 'heap')!r})"
        large = replace(python("", code, Kind.PATIENT), cores=1, heap_gb=jobs.PATIENT_HEAPS_GB // 2 + 1)
        results = jobs.run_all(replace(large, name=name) for name in "abc")
        self.assertEqual([r.passed for r in results], [True] * 3)

    def test_every_test_class_runs_once_with_a_capped_heap(self) -> None:
        with mock.patch.object(java, "libraries", return_value=""):
            commands = [job.command for job in java.test_jobs(lambda name: True)]
        selected = [a.rpartition(".")[2] for c in commands for a in c if a.startswith("--select-class")]
        sources = jobs.ROOT.glob("*/*/src/test/java/**/*Test.java")
        self.assertCountEqual([name for name in selected if name.endswith("Test")], [s.stem for s in sources])
        self.assertTrue(all(any(a.startswith("-Xmx") for a in command) for command in commands))

    def test_the_launchers_counts_are_summed(self) -> None:
        says = "print('[    3 tests successful      ]\\n[    1 containers failed ]')"
        results = self.in_turn(python("a", says), python("b", says))
        self.assertEqual(java.count_tests(results), {"successful": 6})
