"""The Maven build, and the jobs that run its test classes."""

from __future__ import annotations

import os
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from .jobs import ROOT, Job, Kind, Result, usual_seconds

CLASS_PATH_FILE = "target/test.classpath"
# Their tests use no real clock, socket or process. So a module's classes can share a JVM.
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
SIMULATOR_THREADS = 6
# A class that ends sooner starts no cluster.
LIGHT_S = 12
# Its tests mostly wait for nodes, so the optimizing compiler would take half of their CPU time.
QUICKLY_COMPILED = ROOT / "ops/cli"
HEAP_GB = 3
SIMULATOR_HEAP_GB = 11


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
    """Gives each wanted class a job, but a patient module's classes share one.

    Compiling the product takes a JVM longer than running most of those classes.
    """
    for sources in sorted(ROOT.glob("*/*/src/test/java")):
        module = sources.parents[2]
        classes = [name for name in _test_classes(sources) if wanted(name)]
        if module.relative_to(ROOT).as_posix() not in PATIENT_MODULES:
            yield from (_clocked_job(module, name) for name in classes)
            continue
        # A fuzzed seed may exhaust the heap or never end, which must fail no other class.
        yield from (_patient_job(module, name, [name]) for name in classes if "Fuzz" in name)
        shared = [name for name in classes if "Fuzz" not in name]
        if shared and module == SIMULATOR:
            yield _simulator_job(shared)
        elif shared:
            yield _patient_job(module, module.name, shared)


def simulator_options(heap_gb: int) -> list[str]:
    """Returns the options that size a JVM whose threads simulate many clusters."""
    threads = min(SIMULATOR_THREADS, len(os.sched_getaffinity(0)))
    return [f"-XX:ActiveProcessorCount={threads}", f"-Xmx{heap_gb}g"]


def _clocked_job(module: Path, name: str) -> Job:
    kind = Kind.LIGHT if usual_seconds(name) < LIGHT_S else Kind.CLUSTER
    options = [f"-Xmx{HEAP_GB}g"]
    if kind is Kind.CLUSTER and module == QUICKLY_COMPILED:
        options.append("-XX:TieredStopAtLevel=1")
    return Job(name, _launcher(module, options, [name]), module, kind)


def _patient_job(module: Path, name: str, classes: list[str]) -> Job:
    options = ["-XX:ActiveProcessorCount=2", "-XX:+UseSerialGC", f"-Xmx{HEAP_GB}g"]
    return Job(name, _launcher(module, options, classes), module, Kind.PATIENT, heap_gb=HEAP_GB)


def _simulator_job(classes: list[str]) -> Job:
    options = [*simulator_options(SIMULATOR_HEAP_GB), "-XX:+UseParallelGC", "-XX:MaxNewSize=2g"]
    options += ["-Djunit.jupiter.execution.parallel.enabled=true"]
    options += ["-Djunit.jupiter.execution.parallel.mode.default=concurrent"]
    command = _launcher(SIMULATOR, options, classes)
    return Job(SIMULATOR.name, command, SIMULATOR, Kind.PATIENT, heap_gb=SIMULATOR_HEAP_GB)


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
