"""Compiles a mutant into a temporary directory, and runs checks with that ahead of the build."""

from __future__ import annotations

import os
import re
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from ..check import java
from .catalog import HERE, ROOT, Mutant

PROBE = ROOT / "target" / "mutants"
SIMULATOR = ROOT / "testing" / "sim"
TEST_LIMIT_S = 300
SEED_LIMIT_S = 5
MAX_PASSED_OVER = 20


class RunError(Exception):
    """Something other than a check went wrong, which never counts as a catch."""


@dataclass(frozen=True)
class Verdict:
    caught: bool
    text: str


def build() -> None:
    """Compiles the product and its tests."""
    _run(java.build("-Dquick", "-pl", ":twinlane-sim", "-am"), None)


def build_probe() -> None:
    if not (SIMULATOR / java.CLASS_PATH_FILE).is_file():
        raise RunError("--no-build needs an earlier run without it")
    _compile([HERE / "Probe.java"], PROBE)


def judge(mutant: Mutant, seeds: range | None, threads: int, tests_pass: bool) -> list[Verdict]:
    """Returns the test's verdict, and then the simulator's if there are seeds."""
    with tempfile.TemporaryDirectory(prefix="mutant-") as scratch:
        directory = Path(scratch)
        files = []
        for name, text in mutant.sources().items():
            files.append(directory / name / f"{name.rpartition('.')[2]}.java")
            files[-1].parent.mkdir()
            files[-1].write_text(text, encoding="utf-8")
        _compile(files, directory)
        verdicts = [_test(mutant, directory, tests_pass)]
        if seeds:
            verdicts.append(_simulate(mutant, directory, seeds, threads))
        return verdicts


def _test(mutant: Mutant, classes: Path, tests_pass: bool) -> Verdict:
    arguments = ["test", f"dev.twinlane.{mutant.test}"]
    if not tests_pass and (failure := _probe(arguments, None, 1, TEST_LIMIT_S)):
        raise RunError(f"{mutant.test} fails unmutated: {failure}")
    failure = _probe(arguments, classes, 1, TEST_LIMIT_S)
    if not failure:
        return Verdict(False, f"{mutant.test} passes")
    failure = re.sub(r"^line (\d+):", lambda line: f"`{mutant.statement(int(line[1]))}`", failure)
    if not mutant.test_says.search(failure):
        return Verdict(False, f"{mutant.test} fails for another reason\n{failure}")
    return Verdict(True, f"{mutant.test}\n{failure}")


def _simulate(mutant: Mutant, classes: Path, seeds: range, threads: int) -> Verdict:
    """Finds the lowest seed that holds unmutated, and fails for a fitting reason mutated."""
    first, last = seeds[0], seeds[-1]
    passed_over: list[str] = []
    while first <= last:
        limit_s = TEST_LIMIT_S + SEED_LIMIT_S * (last - first)
        failure = _probe(["sim", mutant.venue, str(first), str(last)], classes, threads, limit_s)
        found = re.match(r"seed (\d+) ", failure)
        if not found:
            break
        if _probe(["sim", mutant.venue, found[1], found[1]], None, 1, TEST_LIMIT_S):
            passed_over.append(f"seed {found[1]} fails unmutated too")
        elif mutant.sim_says.search(failure):
            return Verdict(True, failure)
        else:
            passed_over.append(failure)
        first = int(found[1]) + 1
        if len(passed_over) == MAX_PASSED_OVER:
            last = first - 1
    others = f"; {len(passed_over)} passed over, as {passed_over[0]}" if passed_over else ""
    return Verdict(False, f"no catch in seeds {seeds[0]}..{last}{others}")


def _probe(arguments: list[str], mutated: Path | None, threads: int, limit_s: int) -> str:
    """Returns the message of the check that failed, or nothing if all held."""
    options = [
        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
        f"-XX:ActiveProcessorCount={threads}",
        f"-Xmx{1024 + 256 * threads}m",
        f"-Dtwinlane.root={ROOT}",
    ]
    if arguments[0] == "test":
        options.append("-XX:TieredStopAtLevel=1")
    command = [java.jdk("java"), *options, "-cp", _class_path(mutated), "Probe", *arguments]
    return _run(command, limit_s * threads).splitlines()[-1].removeprefix("result:").strip()


def _compile(files: Sequence[Path], into: Path) -> None:
    options = ["-J-XX:TieredStopAtLevel=1", "-proc:none", "-cp", _class_path(None), "-d", str(into)]
    _run([java.jdk("javac"), *options, *map(str, files)], TEST_LIMIT_S)


def _class_path(mutated: Path | None) -> str:
    built = [*sorted(ROOT.glob("*/*/target/*classes")), PROBE, java.libraries(SIMULATOR)]
    return os.pathsep.join(map(str, [mutated, *built] if mutated else built))


def _run(command: list[str], limit_s: int | None) -> str:
    """Limits CPU time, since in CI a run may wait minutes for a core."""
    program = Path(command[0]).name
    limited = ["prlimit", "--core=0", f"--cpu={limit_s or 'unlimited'}:", *command]
    done = subprocess.run(limited, cwd=ROOT, capture_output=True, text=True, check=False)
    if done.returncode == -signal.SIGXCPU:
        raise RunError(f"{program} did not end within {limit_s} s of CPU time")
    if done.returncode != 0:
        raise RunError(f"{program} failed: {(done.stderr + done.stdout).strip()[:2000]}")
    return done.stdout
