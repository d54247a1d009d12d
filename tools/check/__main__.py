"""Builds, and runs the format check, lint and all tests. Exit code 0: all passed. 1: one failed."""

from __future__ import annotations

import argparse
import fnmatch
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from . import java, jobs
from .jobs import OUT, ROOT, Job, Kind, Result

PYTHON = sys.executable
SEEDS = 2000
FIX_SEEDS = 100
MUTANTS_FROM_CORES = 8
LARGE_CORES = 32
RELEASE_CORES = 6
# These judge how soon a cold cluster trades, so they do not run beside the seeds.
JUDGE_DELAYS = ("LabTest", "bench.MainTest")
# Its modules wait for each other, so as a patient job it would end last.
LINT = Job("lint", [PYTHON, "-m", "tools.check.lint"], kind=Kind.LIGHT)
AUDIT = [PYTHON, "-m", "tools.audit", "run", "--short", "--out", f"{OUT}/audit"]


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tools.check", description=__doc__)
    add = parser.add_argument
    add("--all", action="store_true", help="also the seeds, mutants, release, audit and demo")
    add("--large", action="store_true",
        help=f"just the audit, which must judge every run; needs {LARGE_CORES} quiet cores")  # fmt: skip
    add("--only", metavar="GLOB", nargs="+", default=["*"], help="just the test classes and jobs so named")
    add("--quick", action="store_true", help="leave out the format check and lint")
    add("--record", action="store_true", help="save the times that put the longest jobs first")
    return parser


def _python_tests() -> Iterator[Job]:
    for tool in ("audit", "check", "drill", "mutants"):
        command = [PYTHON, "-m", "unittest", "discover", "-s", f"tools/{tool}", "-t", "."]
        yield Job(f"tools.{tool}", command, kind=Kind.PATIENT)
    yield Job("tools.soak", [PYTHON, "-m", "unittest", "discover", "tools/soak"], kind=Kind.PATIENT)


def _cores() -> int:
    return len(os.sched_getaffinity(0))


def _seeds_and_mutants() -> Iterator[Job]:
    def patient(name: str, command: list[str]) -> Job:
        return Job(name, command, kind=Kind.PATIENT, heap_gb=java.HEAP_GB)

    options = " ".join(java.simulator_options(java.HEAP_GB))
    sim = ["env", f"JDK_JAVA_OPTIONS={options}", "./twinlane", "sim"]
    yield patient("seeds", [*sim, "--seeds", f"1..{SEEDS}"])
    yield patient("fix-seeds", [*sim, "--seeds", f"1..{FIX_SEEDS}", "--fix"])
    # The queue runs each mutant's test on the real code, so the tool need not.
    hunt = ["--no-build", "--tests-pass", "--cores", "4"]
    hunts = _cores() >= MUTANTS_FROM_CORES
    yield patient("mutants", [PYTHON, "-m", "tools.mutants", *(hunt if hunts else ["--check"])])


def _release() -> Iterator[Job]:
    """These run nodes with the options of production, whose compilers need more cores."""
    for script in ("check", "tutorial", "late-mount"):
        yield Job(f"release.{script}", [f"release/{script}"])
    small = "testing/bench/src/test/resources/small.toml"
    compare = ["bench", "compare", small, "--runs", "1", "--out", f"{OUT}/bench"]
    yield Job("bench", ["./twinlane", *compare])
    for drill in ("witness", "recovery"):
        yield Job(f"drill.{drill}", [PYTHON, "-m", "tools.drill", "--out", f"{OUT}/{drill}", drill])
    roll = ["tools.drill.changes", "roll", "--fix", "--small", "--out", f"{OUT}/roll"]
    yield Job("drill.roll", [PYTHON, "-m", *roll])


def _timed() -> Iterator[Job]:
    """These judge delays, so nothing runs beside one."""
    yield Job("audit", AUDIT)
    yield Job("demo", ["./twinlane", "demo"])


@contextmanager
def _step(name: str) -> Iterator[None]:
    print(f"== {name}", flush=True)
    start = time.monotonic()
    yield
    print(f"== {name} took {time.monotonic() - start:.0f} s", flush=True)


def _build() -> bool:
    maven = jobs.run(Job("build", java.build("--fail-at-end", "-Dquick")))
    if not maven.passed:
        print(java.problems(maven.output.read_text(encoding="utf-8", errors="replace")))
        return False
    # The launcher takes these jars for its own builds, and so runs Maven no more.
    built = os.environ | {"TWINLANE_PREBUILT": "1"}
    return not any(
        subprocess.run(command, cwd=ROOT, env=built, stdout=subprocess.DEVNULL).returncode
        for command in (["./twinlane", "--version"], ["./twinlane", "bench", "--help"])
    )


def _check(options: argparse.Namespace) -> list[Result]:
    def wanted(name: str) -> bool:
        return any(fnmatch.fnmatchcase(name, glob) for glob in options.only)

    def chosen(every: Iterator[Job]) -> list[Job]:
        return [job for job in every if wanted(job.name)]

    with _step("Tests"):
        tests = [*java.test_jobs(wanted), *chosen(_python_tests())]
        tests += [] if options.quick else [LINT]
        later = [job for job in tests if options.all and job.name.endswith(JUDGE_DELAYS)]
        queue = [job for job in tests if job not in later]
        if options.all:
            queue += chosen(_seeds_and_mutants())
            queue += [replace(job, cores=RELEASE_CORES) for job in chosen(_release())]
        results = jobs.run_all(queue)
    if options.all:
        with _step("Faults on real processes"):
            results += jobs.run_all(replace(job, cores=RELEASE_CORES) for job in later)
            results += jobs.run_all(replace(job, cores=_cores()) for job in chosen(_timed()))
    return results


def _left_out(results: list[Result]) -> Iterator[str]:
    """Says what this machine was too small or too busy to check."""
    for result in results:
        if result.job.name == "mutants" and _cores() < MUTANTS_FROM_CORES:
            yield f"Mutants: none was run, since that takes {MUTANTS_FROM_CORES} cores."
        elif result.job.name == "audit":
            printed = result.output.read_text(encoding="utf-8", errors="replace").splitlines()
            yield from (f"Audit: {line}" for line in printed if line.startswith(("Left ", "Not judged")))


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    shutil.rmtree(OUT, ignore_errors=True)
    if options.large:
        if _cores() < LARGE_CORES:
            parser.error(f"--large needs {LARGE_CORES} cores, and this process has {_cores()}")
        return subprocess.run([*AUDIT, "--judge-all"], cwd=ROOT).returncode
    with _step("All"):
        with _step("The build"):
            if not _build():
                return 1
        results = _check(options)
    if options.record:
        jobs.record(results)
    for line in _left_out(results):
        print(line)
    failed = [result.job.name for result in results if not result.passed]
    print(f"{len(results) - len(failed)} of {len(results)} jobs passed.", *failed, sep="\nFAIL ")
    tests = java.count_tests(results)
    skipped = tests["skipped"] + tests["aborted"]
    print(f"Java: {tests['successful']} passed, {tests['failed']} failed, {skipped} skipped")
    return 1 if failed or not results else 0


if __name__ == "__main__":
    sys.exit(main())
