"""The Maven build, and the jobs that run its test classes."""

from __future__ import annotations

import os
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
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
PACKAGE = "dev.twinlane."
SIMULATOR = ROOT / "testing/sim"
SHARED_JVMS = 3
SHARED_JVM_THREADS = 6


def build(*options: str) -> list[str]:
    """Returns the command that packs every module, with lint unless an option leaves it out."""
    goals = ["verify", "dependency:build-classpath", f"-Dmdep.outputFile={CLASS_PATH_FILE}"]
    return ["mvn", "-B", "-ntp", "-T", "1C", "-DskipTests", *options, *goals]


def problems(maven_output: str) -> str:
    return "\n".join(line for line in maven_output.splitlines() if not line.startswith("[INFO]"))


def jdk(program: str) -> str:
    home = os.environ.get("JAVA_HOME")
    return str(Path(home, "bin", program)) if home else program


def libraries(module: Path) -> str:
    """Returns the class path of what the module's tests depend on."""
    return (module / CLASS_PATH_FILE).read_text(encoding="utf-8")


def test_jobs(wanted: Callable[[str], bool]) -> Iterator[Job]:
    """Gives each wanted class a job, but for the simulator's, which share a few."""
    for sources in sorted(ROOT.glob("*/*/src/test/java")):
        module = sources.parents[2]
        classes = [name for name in _test_classes(sources) if wanted(name)]
        # A fuzzed seed may exhaust the heap or never end, which must fail no other class.
        shared = [name for name in classes if module == SIMULATOR and "Fuzz" not in name]
        for index in range(min(SHARED_JVMS, len(shared))):
            yield _shared_job(f"sim.part{index + 1}", shared[index::SHARED_JVMS])
        patient = module.relative_to(ROOT).as_posix() in PATIENT_MODULES
        options = ["-XX:ActiveProcessorCount=2", "-XX:+UseSerialGC"] if patient else []
        for name in classes:
            if name not in shared:
                yield Job(name, _launcher(module, options, [name]), module, patient)


def shared_jvm_cores() -> str:
    """Returns the option that sizes a JVM whose threads simulate many clusters."""
    return f"-XX:ActiveProcessorCount={min(SHARED_JVM_THREADS, len(os.sched_getaffinity(0)))}"


def _shared_job(name: str, classes: list[str]) -> Job:
    """Compiling the simulator takes a JVM longer than running most of its test classes."""
    options = [shared_jvm_cores(), "-XX:+UseParallelGC"]
    options += ["-Djunit.jupiter.execution.parallel.enabled=true"]
    options += ["-Djunit.jupiter.execution.parallel.mode.default=concurrent"]
    return Job(name, _launcher(SIMULATOR, options, classes), SIMULATOR, patient=True)


def _test_classes(sources: Path) -> Iterator[str]:
    for source in sorted(sources.rglob("*.java")):
        if TEST_CLASS.fullmatch(source.stem):
            yield ".".join(source.relative_to(sources).with_suffix("").parts).removeprefix(PACKAGE)


def _launcher(module: Path, options: list[str], classes: list[str]) -> list[str]:
    own = [module / "target/test-classes", module / "target/classes"]
    java = [jdk("java"), "-ea", f"@{ROOT}/.mvn/test.options", f"-Dtwinlane.root={ROOT}", *options]
    java += ["-cp", os.pathsep.join([*map(str, own), libraries(module)])]
    java += ["org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner"]
    java += ["--disable-ansi-colors", "--details=summary"]
    return java + [f"--select-class={PACKAGE}{name}" for name in classes]


def count_tests(results: Iterable[Result]) -> Counter[str]:
    """Sums the launcher's closing lines: successful, failed, skipped and aborted."""
    counts: Counter[str] = Counter()
    for result in results:
        printed = result.output.read_text(encoding="utf-8", errors="replace")
        for count, outcome in re.findall(r"^\[ +(\d+) tests (\w+) +]$", printed, re.MULTILINE):
            counts[outcome] += int(count)
    return counts
