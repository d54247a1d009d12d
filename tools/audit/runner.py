"""Runs scenarios in the lab, applies both checkers, and sums up the results."""

from __future__ import annotations

import itertools
import json
import re
import shutil
import subprocess
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from dataclasses import asdict, dataclass, field
from multiprocessing import get_context
from pathlib import Path
from statistics import median

from .. import shares
from . import availability, checker, host, inquiry, operated, operators, publishers, record
from . import recording, trader, watcher
from .operators import TWINLANE
from .scenario import Scenario

RESULTS = "results.jsonl"
LAB_TIMEOUT_S = 600
LAB_MARKER = ".twinlane-lab"
# The name of a failure of the lab in which only P9 broke.
LAB_P9 = "the lab's P9"


@dataclass
class Result:
    name: str
    kind: str = ""
    breaches: dict[str, str] = field(default_factory=dict)
    times: dict[str, float] = field(default_factory=dict)
    hazards: dict[str, int] = field(default_factory=dict)
    # Why it shows nothing about progress: its own load on too few cores, or what the host took.
    starved: str = ""
    withheld: str = ""
    # The breach for which it is expected to fail.
    known: str = ""

    def expect(self, issue: str, pattern: str) -> None:
        if re.fullmatch(pattern, self.breaches.get("P9", "")):
            self.known = f"{issue}: {self.breaches.pop('P9')}"

    def leave_progress_unjudged(self, withheld: str) -> None:
        """Its other promises hold on any host."""
        missed = [name for name in self.breaches if name in checker.PROGRESS or name == LAB_P9]
        if withheld and (missed or self.starved):
            texts = (f"{name}: {self.breaches.pop(name)}" for name in missed)
            self.withheld = "\n       ".join([withheld, *texts])

    def lines(self) -> str:
        times = "".join(f"  {name} {time:.3f} s" for name, time in self.times.items())
        causes = "".join(f"\n       {name}: {text}" for name, text in self.breaches.items())
        if why := self.withheld or self.starved:
            causes += f"\n       Progress is not judged, since {why}"
        causes += f"\n       The known issue {self.known}" if self.known else ""
        word = "FAIL" if self.breaches else "safe" if why or self.known else "pass"
        return f"{word} {self.name}{times}{causes}"


def judge(directory: Path, grace: float = 0) -> Result:
    result = Result(directory.name)
    try:
        run = record.read(directory, grace)
        result.breaches = checker.breaches(run)
        result.times = checker.times(run)
        result.hazards = checker.hazards(run)
        result.starved = availability.starved_beyond(run, availability.MOST_STARVED)
    except (OSError, KeyError, ValueError) as error:
        result.breaches["record"] = f"missing or malformed: {error}"
    return result


def prepare(scenarios: Sequence[Scenario], out: Path) -> None:
    # One build up front, so that no lab's time limit has to cover it.
    subprocess.run([TWINLANE, "--help"], stdout=subprocess.DEVNULL, check=True)
    out.mkdir(parents=True, exist_ok=True)
    if any(scenario.shifts or scenario.probes() for scenario in scenarios):
        operators.build_probe(out)
        (out / operators.FIRM_FILE).write_text(operated.firm_file(), encoding="utf-8")


def run_all(scenarios: Sequence[Scenario], out: Path, jobs: int | None, keep: bool) -> list[Result]:
    """Keeps the failed runs' directories, or all, and a line for each run in results.jsonl."""
    prepare(scenarios, out)
    results = []
    with open(out / RESULTS, "w", encoding="utf-8") as file:
        for cores in sorted({scenario.cores for scenario in scenarios}):
            pool = shares.pool(cores, jobs)
            try:
                alike = [scenario for scenario in scenarios if scenario.cores == cores]
                runs = [pool.submit(_run_apart, scenario, out, keep) for scenario in alike]
                for done in as_completed(runs):
                    results.append(done.result())
                    print(json.dumps(asdict(results[-1])), file=file, flush=True)
                    print(results[-1].lines(), flush=True)
            finally:
                pool.shutdown(cancel_futures=True)
    return results


def play(scenario: Scenario, out: Path, cluster: Path | None = None) -> dict[str, str]:
    """Plays a scenario in the lab, or on a running cluster. Returns what failed on the way."""
    directory = out / scenario.name
    source, output = out / f"{scenario.name}.toml", out / f"{scenario.name}.txt"
    source.write_text(scenario.toml(), encoding="utf-8")
    if scenario.recording:
        scenario.recording.write(recording.file_of(directory))
    else:
        recording.file_of(directory).unlink(missing_ok=True)
    how = ("audit", source, "--cluster", cluster) if cluster else ("run", source, "--keep")
    cluster = cluster or directory
    # Questions cost the nodes time, which must not show in a run that measures waits.
    asks = not scenario.name.startswith("sweep")
    with open(output, "w", encoding="utf-8") as file, ThreadPoolExecutor() as pool:
        lab = subprocess.Popen(
            [TWINLANE, "lab", *how, "--out", directory], stdout=file, stderr=file
        )
        if cluster == directory:
            pool.submit(watcher.watch, lab, directory, asks)
            pool.submit(publishers.publish, scenario.probes(), scenario.duration, lab, directory)
            if scenario.trades_by_hand:
                pool.submit(trader.trade, scenario.duration, lab, directory)
        try:
            if scenario.shifts:
                operators.operate(scenario.shifts, scenario.duration, lab, directory, cluster)
            code = lab.wait(LAB_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            code = -1
        finally:
            lab.kill()
    failures = {}
    if code != 0:
        said = output.read_text(encoding="utf-8").splitlines()
        broken = (f"{a[:2]}: {b.strip()}" for a, b in itertools.pairwise(said) if "BROKEN" in a)
        unsettled = (line for line in said if line.startswith(("FAIL:", "The cluster did not")))
        reasons = [*broken, *unsettled] or said[-1:]
        only_p9 = code == 1 and bool(reasons) and all(r.startswith("P9: ") for r in reasons)
        failures[LAB_P9 if only_p9 else "lab"] = f"exit code {code}: {' '.join(reasons)}"
    ended = (directory / "intents.csv").exists()
    if asks and ended and (problem := inquiry.inquire(directory, cluster)):
        failures["inquiry"] = problem
    return failures


def _run_apart(scenario: Scenario, out: Path, keep: bool) -> Result:
    """In one process, the readers and the judges of all runs would have to share one core."""
    with ProcessPoolExecutor(1, get_context("spawn")) as apart:
        return apart.submit(_run, scenario, out, keep).result()


def _run(scenario: Scenario, out: Path, keep: bool) -> Result:
    directory = out / scenario.name
    if (directory / LAB_MARKER).exists():
        shutil.rmtree(directory)
    failures, withheld = host.watched(lambda: play(scenario, out))
    result = judge(directory, scenario.grace)
    result.breaches |= failures
    if result.hazards and (few := shortfalls([result], scenario.least)):
        result.breaches.setdefault("P9", " ".join(few))
    if scenario.known_issue:
        result.expect(*scenario.known_issue)
    result.leave_progress_unjudged(withheld)
    result.kind = _kind(scenario)
    if not (result.breaches or result.withheld or result.starved or keep):
        shutil.rmtree(directory)
        for suffix in ("toml", "txt", "csv"):
            (out / f"{scenario.name}.{suffix}").unlink(missing_ok=True)
    return result


def _kind(scenario: Scenario) -> str:
    """Names the row of the summary in which a scenario counts."""
    first, *others = scenario.faults
    if scenario.name.startswith("sweep"):
        return re.sub(r"-(steady|fitful|rising|\d+ms).*", "", scenario.name)
    if others or scenario.name.startswith(("quota", "lasting", "maintained", "rebuilt", "night")):
        return scenario.name if scenario.name.startswith("all") else scenario.name.split("-")[0]
    if first.keep:
        return f"{first.do}, keeping the exchange"
    return first.do + (" of the exchange" if first.target == "exchange" and not first.peer else "")


def read_results(path: Path) -> list[Result]:
    results = []
    for number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        try:
            results += [Result(**json.loads(line))] if line.strip() else []
        except (TypeError, ValueError) as error:
            raise ValueError(f"{path}:{number}: not the result of a run") from error
    return results


def totals(results: Sequence[Result]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for result in results:
        counts.update(result.hazards)
    return counts


def shortfalls(results: Sequence[Result], least: Mapping[str, int]) -> list[str]:
    """What a set of runs exercised too seldom to prove anything by passing."""
    counts = totals(results)
    short = (name for name in least if counts[name] < least[name])
    return [f"Too few {name}: {counts[name]} of at least {least[name]}." for name in short]


def self_starved(results: Sequence[Result]) -> list[str]:
    """A product that burns CPU starves its own labs, and must not hide behind that."""
    count = sum(bool(result.starved) and not result.withheld for result in results)
    return [f"{count} runs starved on cores that nothing else used."] * (2 * count > len(results))


def summary(results: Sequence[Result]) -> str:
    lines = ["", "| Fault | Runs | Stop | During | After |", "|---|---|---|---|---|"]
    by_kind: dict[str, list[Result]] = defaultdict(list)
    for result in results:
        by_kind[result.kind].append(result)
    for kind, group in sorted(by_kind.items()):
        cells = [_spread(group, name) for name in ("stop", "during", "after")]
        lines.append(f"| {kind} | {len(group)} | {' | '.join(cells)} |")
    lines += ["", "Times are median / worst, in seconds."]
    counts = (f"{n:,} {name}" for name, n in totals(results).items() if n)
    lines.append(f"In all: {'; '.join(counts)}.")
    failed = [result for result in results if result.breaches]
    unjudged = [r for r in results if (r.starved or r.withheld or r.known) and not r.breaches]
    lines += [result.lines() for result in (*unjudged, *failed)]
    passed = f"{len(results) - len(failed) - len(unjudged)} of {len(results)} runs passed"
    lines.append(passed + (f", and {len(unjudged)} more were only safe." if unjudged else "."))  # fmt: skip
    return "\n".join(lines)


def _spread(results: Sequence[Result], name: str) -> str:
    times = [result.times[name] for result in results if name in result.times]
    return f"{median(times):.2f} / {max(times):.2f}" if times else ""
