"""The Maven build, and a job for each of its test classes."""

from __future__ import annotations

import os
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

from .jobs import ROOT, Job, Result

CLASS_PATH_FILE = "target/test.classpath"
# Their tests use no real clock, socket or process. Any other module's get cores of their own.
PATIENT_MODULES = {
    "runtime/api", "runtime/io", "runtime/wire", "runtime/log", "runtime/trail", "runtime/engine",
    "runtime/node", "runtime/gateway", "runtime/adapter",
    "sdk/examples", "sdk/harness", "sdk/backtest", "venues/exchange",
    "venues/market", "testing/fakes", "testing/sim", "testing/evidence",
}  # fmt: skip
# The names that Maven's Surefire takes for tests.
TEST_CLASS = re.compile(r"Test\w*|\w*(Test|Tests|TestCase)")


def build(*options: str) -> list[str]:
    """Returns the command that checks the format, and compiles with lint and packs every module."""
    goals = ["verify", "dependency:build-classpath", f"-Dmdep.outputFile={CLASS_PATH_FILE}"]
    return ["mvn", "-B", "-ntp", "-T", "1C", "-DskipTests", *options, *goals]


def jdk(program: str) -> str:
    home = os.environ.get("JAVA_HOME")
    return str(Path(home, "bin", program)) if home else program


def libraries(module: Path) -> str:
    """Returns the class path of what the module's tests depend on."""
    return (module / CLASS_PATH_FILE).read_text(encoding="utf-8")


def test_jobs() -> Iterator[Job]:
    for sources in sorted(ROOT.glob("*/*/src/test/java")):
        module = sources.parents[2]
        patient = module.relative_to(ROOT).as_posix() in PATIENT_MODULES
        own = [module / "target/test-classes", module / "target/classes"]
        java = [jdk("java"), "-ea", f"@{ROOT}/.mvn/test.options", f"-Dtwinlane.root={ROOT}"]
        java += ["-XX:ActiveProcessorCount=2", "-XX:+UseSerialGC"] if patient else []
        java += ["-cp", os.pathsep.join([*map(str, own), libraries(module)])]
        java += ["org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner"]
        java += ["--disable-ansi-colors", "--details=summary"]
        for source in sorted(sources.rglob("*.java")):
            if TEST_CLASS.fullmatch(source.stem):
                name = ".".join(source.relative_to(sources).with_suffix("").parts)
                command = [*java, "--select-class", name]
                yield Job(name.removeprefix("dev.twinlane."), command, module, patient)


def count_tests(results: Iterable[Result]) -> Counter[str]:
    """Sums the launcher's closing lines: successful, failed, skipped and aborted."""
    counts: Counter[str] = Counter()
    for result in results:
        printed = result.output.read_text(encoding="utf-8", errors="replace")
        for count, outcome in re.findall(r"^\[ +(\d+) tests (\w+) +]$", printed, re.MULTILINE):
            counts[outcome] += int(count)
    return counts
