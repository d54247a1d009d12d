"""The command line. Exit code 0: every mutant was caught. 1: one was not. 2: bad input."""

from __future__ import annotations

import argparse
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor, as_completed

from . import catalog, runner
from .catalog import Mutant

MESSAGE_CHARS = 260


def _seeds(text: str) -> range:
    match = re.fullmatch(r"(\d+)\.\.(\d+)", text)
    if not match or int(match[1]) > int(match[2]):
        raise argparse.ArgumentTypeError(f"need A..B with A <= B, not {text!r}")
    return range(int(match[1]), int(match[2]) + 1)


def _cores(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"need a number from 1, not {text!r}")
    return int(text)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tools.mutants", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="MUTANT", help="the mutants to run (default: all)")
    add("--check", action="store_true", help="only check that each still fits the code")
    add("--seeds", type=_seeds, metavar="A..B", help="also try the simulator on each")
    add("--cores", type=_cores, default=os.cpu_count() or 1, help="how many to use (default: all)")
    add("--no-build", action="store_true", help="use the build that the last run made")
    add("--tests-pass", action="store_true", help="do not first run each test on the real code")
    return parser


def _report(mutant: Mutant, verdicts: list[runner.Verdict]) -> None:
    print(f"{mutant.name}: {mutant.rule}")
    for catcher, verdict in zip(("test", "simulator"), verdicts):
        word = "caught" if verdict.caught else "MISSED"
        text = "\n    ".join(line[:MESSAGE_CHARS] for line in verdict.text.splitlines())
        print(f"  {catcher:9} {word}  {text}", flush=True)


def _hunt(mutants: list[Mutant], seeds: range | None, cores: int, tests_pass: bool) -> bool:
    """Returns whether every mutant's test caught it. The simulator's catches are only counted."""
    threads = max(1, cores // len(mutants))
    escaped = {mutant.name for mutant in mutants}
    by_simulator = 0
    with ThreadPoolExecutor(cores) as pool:
        runs = {pool.submit(runner.judge, m, seeds, threads, tests_pass): m for m in mutants}
        for run in as_completed(runs):
            mutant = runs[run]
            try:
                verdicts = run.result()
            except runner.RunError as error:
                print(f"{mutant.name}: ERROR: {error}", flush=True)
                continue
            _report(mutant, verdicts)
            if verdicts[0].caught:
                escaped.remove(mutant.name)
            by_simulator += sum(verdict.caught for verdict in verdicts[1:])
    also = f", and the simulator caught {by_simulator}" if seeds else ""
    print(f"tests caught {len(mutants) - len(escaped)} of {len(mutants)} mutants{also}")
    if escaped:
        print("not caught:", *sorted(escaped))
    return not escaped


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    try:
        mutants = catalog.load()
        if unknown := set(options.names) - {mutant.name for mutant in mutants}:
            parser.error(f"no mutant is called {min(unknown)}; tools/mutants/*.toml list them")
        mutants = [m for m in mutants if m.name in options.names or not options.names]
        if options.check:
            print(f"all {len(mutants)} mutants fit the code")
            return 0
        if not options.no_build:
            runner.build()
        runner.build_probe()
    except (catalog.CatalogError, runner.RunError) as error:
        print(error, file=sys.stderr)
        return 2
    return 0 if _hunt(mutants, options.seeds, options.cores, options.tests_pass) else 1


if __name__ == "__main__":
    sys.exit(main())
