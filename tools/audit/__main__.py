"""The command line. Exit code 0: every run passed. 1: one failed. 2: bad input."""

from __future__ import annotations

import argparse
import fnmatch
import os
import re
import shutil
import sys
from dataclasses import replace
from pathlib import Path

from . import runner
from .checker import OWED_AFTER, OWED_DURING
from .drawn import drawn
from .operated import across, grouped, maintained, operated, rebuilt, with_probes, with_skippers
from .operated import with_subscriptions
from .scenario import Scenario
from .stories import guests, heavy_storm, late_reports, sick_leaders, storm, surge, takeovers
from .stories import venue_storm
from .sweep import swept, untimed
from .systematic import systematic

PEAK_TICKS_PER_SECOND = 40_000
SHORT_TICKS_PER_SECOND = 10_000
SWEEP_TICKS_PER_SECOND = 5_000
STORM_TICKS_PER_SECOND = 3_000
SHORT_SET = (
    "isolate-north-keep-exchange", "cut-north-and-south", "cut-south-to-north", "wipe-north",
    "rollback-south", "corrupt-north.log", "pause-at-send-south", "kill-exchange",
    "all-members-kill", "all-members-reboot", "overload",
)  # fmt: skip
SHORT_TAKEOVER = "takeover-freeze-south"
SHORT_SEEDS = range(1, 5)
SHORT_OPERATED = range(1, 3)
# What a machine adds if it has the cores to keep the default failure timeout.
QUICK_CORES = 16
QUICK_SET = ("kill-north", "pause-south.log", "isolate-south", "delay-north.log-to-north.worker1")
QUICK_OPERATED = range(3, 7)
# A short set that exercised less than this has proved too little.
SHORT_LEAST = {
    OWED_DURING: 5_000, OWED_AFTER: 50_000, "takeovers": 50, "whole listings amid faults": 100,
    "listings that admitted a gap": 20, "commands confirmed": 10, "changes logged": 3, "halts": 2,
    "takeovers of the login": 1, "signals confirmed": 2_000, "tallies of signals": 500,
    "tallies of known ticks": 500, "runs with an ITCH feed": 1, "orders by hand": 10,
}  # fmt: skip
QUICK_LEAST = {
    "commands confirmed": 60, "changes logged": 20, "halts": 8,
    "runs with the default failure timeout": len(QUICK_SET) + len(QUICK_OPERATED),
}  # fmt: skip
# In each run with one fault that leaves a way open, P9 is demanded of at least so many intents.
LEAST_OF_A_RUN = {OWED_DURING: 200, OWED_AFTER: 1_000}
# With --release, the seeds that have failed before, and the first few of each other set.
HEAVY_STORMS = range(999041, 999047)
FAILED_OPERATED, FAILED_ITCH_STORM, FAILED_ITCH_SEED = 9017, 990003, 990073
RELEASE_SEEDS = range(1, 4)
# On 2 cores it takes about 4 s just to start three log members at once.
SHORT_GRACE_S = 8
# Twice what the scenarios with the long timeout need.
SHORT_CORES = 4


def _pair(separator: str, text: str) -> tuple[int, int]:
    match = re.fullmatch(rf"(\d+){re.escape(separator)}(\d+)", text)
    if not match or not 1 <= int(match[1]) <= int(match[2]):
        raise argparse.ArgumentTypeError(f"expected A{separator}B with 1 <= A <= B, not {text!r}")
    return int(match[1]), int(match[2])


def _positive(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected a whole number from 1, not {text!r}")
    return int(text)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tools.audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run scenarios and apply both checkers")
    add = run.add_argument
    add("--out", type=Path, required=True, help="where results and failed runs are kept")
    add("--short", action="store_true", help="the fixed set that CI runs")
    add("--release", action="store_true", help="the longer fixed set, which a release must pass")
    add("--systematic", action="store_true", help="each single fault on each target")
    add("--sweep", action="store_true", help="each link, disk and process from 5 ms to 1 s slow")
    add("--seeds", type=lambda text: _pair("..", text), metavar="A..B", help="random scenarios")
    add("--operated", type=lambda text: _pair("..", text), metavar="A..B",
        help="random scenarios in which operators give commands")  # fmt: skip
    add("--grouped", type=lambda text: _pair("..", text), metavar="A..B",
        help="random scenarios in which strategies press on their groups' limits")  # fmt: skip
    add("--storms", type=lambda text: _pair("..", text), metavar="A..B",
        help="random scenarios whose faults strike the sockets of a FIX venue")  # fmt: skip
    add("--heavy-storms", type=lambda text: _pair("..", text), metavar="A..B",
        help="the same, for three minutes and with 1,200 orders a second")  # fmt: skip
    add("--surges", type=lambda text: _pair("..", text), metavar="A..B",
        help="random scenarios in which strategies must skip ticks")  # fmt: skip
    add("--takeovers", action="store_true", help="each way to lose the holder of a FIX login")
    add("--fix", action="store_true", help="play the chosen scenarios at a FIX venue")
    add("--surprises", action="store_true", help="let the venue bust, correct and restate")
    add("--probed", action="store_true", help="add probes, which check ticks and signals")
    add("--itch", action="store_true", help="the same, with the ticks through the feed handlers")
    add("--keep", action="store_true", help="keep the runs that pass, too")
    add("--judge-all", action="store_true", help="fail if busy cores left a run's progress unjudged")
    add("--only", metavar="GLOB", default="*", help="just the scenarios with such names")
    add("--shard", type=lambda text: _pair("/", text), metavar="I/N", default=(1, 1),
        help="every Nth scenario from the Ith, to share a set between machines")  # fmt: skip
    add("--jobs", type=_positive, help="labs at a time, which divide the cores (default: 8 each)")
    remote = commands.add_parser("across", help="operate a cluster on other machines")
    remote.add_argument("seed", type=_positive)
    remote.add_argument("--out", type=Path, required=True, help="for the scenario and the evidence")
    remote.add_argument("--cluster", type=Path, help="without it, only the scenario is written")
    check = commands.add_parser("check", help="judge lab directories with this checker alone")
    check.add_argument("paths", type=Path, nargs="+", metavar="DIR")
    total = commands.add_parser("summary", help=f"sum up {runner.RESULTS} files")
    total.add_argument("paths", type=Path, nargs="+", metavar="FILE")
    return parser


def _has_cores() -> bool:
    return len(os.sched_getaffinity(0)) >= QUICK_CORES


def _short() -> list[Scenario]:
    # Few cores cannot keep a short timeout, so most of this set takes the one that suits them.
    slow, quick = {"failure_timeout": "500ms"}, {"failure_timeout": "40ms"}
    ticks = SHORT_TICKS_PER_SECOND
    scenarios = [operated(seed, slow, ticks) for seed in SHORT_OPERATED]
    scenarios += [_demanding(s) for s in systematic(slow, ticks) if s.name in SHORT_SET]
    scenarios = [with_skippers(s, 0) if s.name == "overload" else s for s in scenarios]
    *plain, fed = (drawn(seed, slow, ticks) for seed in SHORT_SEEDS)
    scenarios += [*plain, with_probes(fed).by_itch()]
    scenarios += [next(late_reports(slow))]
    scenarios += [s for s in takeovers(slow, STORM_TICKS_PER_SECOND) if s.name == SHORT_TAKEOVER]
    scenarios = [replace(s, grace=SHORT_GRACE_S) for s in scenarios] + [*untimed(slow, ticks // 5)]
    scenarios = [replace(s, cores=SHORT_CORES) for s in scenarios]
    return scenarios + (_quick() if _has_cores() else [])


def _quick() -> list[Scenario]:
    """The part of the short set that needs many cores."""
    slow, quick = {"failure_timeout": "500ms"}, {"failure_timeout": "40ms"}
    ticks = SHORT_TICKS_PER_SECOND
    scenarios = [venue_storm(slow, STORM_TICKS_PER_SECOND)]
    scenarios += [operated(seed, quick, ticks) for seed in QUICK_OPERATED]
    scenarios += [_demanding(s) for s in systematic(quick, ticks) if s.name in QUICK_SET]
    return [replace(s, grace=SHORT_GRACE_S) for s in scenarios]


def _demanding(scenario: Scenario) -> Scenario:
    fault, *others = scenario.faults
    return scenario if others or fault.hits("exchange") else replace(scenario, least=LEAST_OF_A_RUN)


def _release() -> list[Scenario]:
    quick, fix = {"failure_timeout": "40ms"}, {"failure_timeout": "200ms"}
    ticks, few = SHORT_TICKS_PER_SECOND, STORM_TICKS_PER_SECOND
    fed = storm(FAILED_ITCH_STORM, fix, few), drawn(FAILED_ITCH_SEED, {}, PEAK_TICKS_PER_SECOND)
    return [
        *(heavy_storm(seed, fix, few) for seed in HEAVY_STORMS),
        operated(FAILED_OPERATED, {}, ticks),
        *(with_subscriptions(scenario).by_itch() for scenario in fed),
        *(storm(seed, fix, few).with_surprises() for seed in RELEASE_SEEDS),
        *(grouped(seed, few) for seed in RELEASE_SEEDS),
        *(surge(seed, ticks) for seed in RELEASE_SEEDS),
        *takeovers(fix, few),
        *maintained(quick, ticks),
        *guests(quick, ticks),
        *sick_leaders(),
    ]


def _least(options: argparse.Namespace) -> dict[str, int]:
    if not options.short or options.only != "*" or options.shard != (1, 1):
        return {}
    return SHORT_LEAST | (QUICK_LEAST if _has_cores() else {})


def _chosen(options: argparse.Namespace) -> list[Scenario]:
    scenarios: list[Scenario] = []
    if options.short:
        scenarios += _short()
    if options.release:
        scenarios += _release()
    if options.sweep:
        scenarios += swept({"failure_timeout": "40ms"}, SWEEP_TICKS_PER_SECOND)
    if options.systematic:
        scenarios += systematic({"failure_timeout": "40ms"}, PEAK_TICKS_PER_SECOND)
        scenarios += maintained({"failure_timeout": "40ms"}, SHORT_TICKS_PER_SECOND)
        scenarios += rebuilt({"failure_timeout": "40ms"}, SHORT_TICKS_PER_SECOND)
        scenarios += guests({"failure_timeout": "40ms"}, SHORT_TICKS_PER_SECOND)
        scenarios += [*late_reports({"failure_timeout": "40ms"}), *sick_leaders()]
    if options.operated:
        first, last = options.operated
        scenarios += [operated(s, {}, SHORT_TICKS_PER_SECOND) for s in range(first, last + 1)]
    if options.grouped:
        first, last = options.grouped
        scenarios += [grouped(seed, STORM_TICKS_PER_SECOND) for seed in range(first, last + 1)]
    if options.seeds:
        first, last = options.seeds
        scenarios += [drawn(seed, {}, PEAK_TICKS_PER_SECOND) for seed in range(first, last + 1)]
    if options.surges:
        first, last = options.surges
        scenarios += [surge(seed, SHORT_TICKS_PER_SECOND) for seed in range(first, last + 1)]
    if options.fix:
        scenarios = [s for s in map(Scenario.at_a_fix_venue, scenarios) if s.faults]
    if options.takeovers:
        scenarios += takeovers({"failure_timeout": "200ms"}, STORM_TICKS_PER_SECOND)
    for seeds, draw in ((options.storms, storm), (options.heavy_storms, heavy_storm)):
        if seeds:
            first, last = seeds
            cluster = {"failure_timeout": "200ms"}
            storms = (draw(s, cluster, STORM_TICKS_PER_SECOND) for s in range(first, last + 1))
            scenarios += map(Scenario.with_drawn_offers, storms)
    if options.surprises:
        scenarios = [scenario.with_surprises() for scenario in scenarios]
    if options.probed or options.itch:
        scenarios = [s if s.probes() else with_subscriptions(s) for s in scenarios]
    if options.itch:
        scenarios = [scenario.by_itch() for scenario in scenarios]
    scenarios = [s.recorded() if _keeps_ticks(s) else s for s in scenarios]
    named = {s.name: s for s in scenarios if fnmatch.fnmatchcase(s.name, options.only)}
    index, shards = options.shard
    return list(named.values())[index - 1 :: shards]


def _keeps_ticks(scenario: Scenario) -> bool:
    """Whether probes get each tick as the market had it, which FIX market data does not promise."""
    exchange = scenario.tables.get("exchange", {})
    return bool(scenario.probes()) and ("feed" in exchange or "protocol" not in exchange)


def _across(seed: int, out: Path, cluster: Path | None) -> int:
    scenario = across(seed, SHORT_TICKS_PER_SECOND)
    if not cluster:
        runner.prepare([scenario], out)
        (out / f"{scenario.name}.toml").write_text(scenario.toml(), encoding="utf-8")
        for fault in scenario.faults:
            print(f"Cut the power of {fault.target} from {fault.start} s to {fault.end} s.")
        return 0
    failures = runner.play(scenario, out, cluster)
    for name, text in failures.items():
        print(f"{name}: {text}")
    shutil.copy(cluster / "actions.jsonl", out / scenario.name)
    print(f"Copy each node's output to {out / scenario.name}/logs/NODE.log, and then run `check`.")
    return 1 if failures else 0


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    try:
        if options.command == "across":
            return _across(options.seed, options.out, options.cluster)
        if options.command == "run":
            scenarios = _chosen(options)
            if not scenarios:
                parser.error("no scenario: name a set, such as --short, --systematic or --seeds")
            results = runner.run_all(scenarios, options.out, options.jobs, options.keep)
            print(runner.summary(results))
            if options.short and not _has_cores():
                names = ", ".join(scenario.name for scenario in _quick())
                print(f"Left to `python3 -m tools.check --large` on a larger machine: {names}.")
            unjudged = sum(bool(result.starved or result.withheld) for result in results)
            print(f"Not judged for progress, since cores were busy: {unjudged} of {len(results)} runs.")
            shortfalls = runner.shortfalls(results, least := _least(options))
            shortfalls += runner.self_starved(results) if least and _has_cores() else []
            if options.judge_all and unjudged:
                shortfalls.append("Every run had to be judged. Use a quieter machine.")
            if shortfalls:
                print("\n".join(shortfalls))
                return 1
        elif options.command == "check":
            results = [runner.judge(path) for path in options.paths]
            print("\n".join(result.lines() for result in results))
        else:
            results = [result for path in options.paths for result in runner.read_results(path)]
            print(runner.summary(results))
    except (OSError, ValueError) as error:
        parser.exit(2, f"audit: {error}\n")
    return 0 if results and not any(result.breaches for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
