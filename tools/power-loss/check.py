#!/usr/bin/env python3
"""Checks that members came back from each power cut with all that was saved, and trading resumed.

Usage: tools/power-loss/check.py DIR OUTPUT..., where DIR is the output of `twinlane lab audit`
and each OUTPUT holds all that one log node or the witness printed, over all its starts.
Exit code 0 if every check holds, 1 if one does not, 2 if the files cannot be judged.
"""

import csv
import math
import re
import sys
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from tools.audit import record, timing

SECOND_NS = 10**9
# A status row is stamped before it is answered, and the machines' clocks differ a little.
CLOCK_MARGIN_NS = SECOND_NS // 2
RESUME_WITHIN_S = 20
STARTED = re.compile(r"(\S+)Z (north\.log/0|south\.log/0|witness) note: listening at ")
RECOVERED = re.compile(r"\S+ \S+ note: lane (\d+): recovered, up to position (\d+) ")


@dataclass
class Start:
    """One start of a member, and by lane the end of the log with which it began to vote."""

    node: str
    time_ns: int
    recovered: dict[int, int] = field(default_factory=dict)


def rows(path: Path) -> Iterator[dict[str, str]]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        yield from csv.DictReader(file)


def restarts(output: Path, open_ns: int) -> list[Start]:
    starts: list[Start] = []
    for line in output.read_text(encoding="utf-8", errors="replace").splitlines():
        if started := STARTED.match(line):
            time_ns = int(datetime.fromisoformat(started[1] + "+00:00").timestamp() * SECOND_NS)
            starts.append(Start(started[2].removesuffix("/0"), time_ns - open_ns))
        elif (recovered := RECOVERED.match(line)) and starts:
            starts[-1].recovered.setdefault(int(recovered[1]), int(recovered[2]))
    return [start for start in starts if start.time_ns > 0]


def commits(directory: Path) -> dict[int, list[tuple[int, int]]]:
    """Returns, by lane, each commit position that any member reported, with its time."""
    reports: dict[int, list[tuple[int, int]]] = defaultdict(list)
    for row in rows(directory / "status.csv"):
        if row["commit_position"]:
            lane = int(row["endpoint"].rpartition("/")[2])
            reports[lane].append((int(row["time_ns"]), int(row["commit_position"])))
    return reports


def order_times(directory: Path) -> dict[str, list[int]]:
    """Returns, for each strategy, when the exchange accepted its orders."""
    times: dict[str, list[int]] = defaultdict(list)
    for row in rows(directory / "exchange.csv"):
        if row["event"] == "order" and row["result"] == "accepted":
            times[row["strategy"]].append(int(row["time_ns"]))
    return times


def outage_s(start_ns: int, times: list[int], due: list[bool]) -> float:
    """Returns how long a strategy was due to trade and did not, or infinity if it is still so."""
    later = times[bisect_left(times, start_ns) :]
    if not later and all(due[-2:]):
        return math.inf
    start, end = start_ns / SECOND_NS, later[0] / SECOND_NS if later else len(due)
    return sum(max(0, min(end, s + 1) - max(start, s)) for s in range(len(due)) if due[s])


def judge(
    start: Start,
    reports: dict[int, list[tuple[int, int]]],
    orders: dict[str, list[int]],
    due: list[set[str]],
) -> tuple[bool, str]:
    """`due` has, for each second, the strategies that no operator and no night kept from trading."""
    held = bool(reports) and bool(orders)
    words = []
    for lane, seen in sorted(reports.items()):
        saved = max((p for t, p in seen if t < start.time_ns - CLOCK_MARGIN_NS), default=0)
        recovered = start.recovered.get(lane)
        held &= recovered is not None and recovered >= saved
        kept = "never recovered" if recovered is None else f"back with {recovered:,}"
        words.append(f"lane {lane} had committed {saved:,}, {kept}")
    outages = (
        outage_s(start.time_ns, orders.get(name, []), [name in second for second in due])
        for name in set().union(*due)
    )
    wait_s = max(outages, default=math.inf)
    held &= wait_s <= RESUME_WITHIN_S
    words.append(f"all traded within {wait_s:.1f} s" if wait_s < math.inf else "not all resumed")
    return held, f"{start.time_ns / SECOND_NS:6.1f} s {start.node}: {'; '.join(words)}"


def main(arguments: list[str]) -> int:
    if len(arguments) < 2:
        print(__doc__, file=sys.stderr)
        return 2
    directory, *outputs = map(Path, arguments)
    try:
        open_ns = int((directory / "open-ns.txt").read_text(encoding="utf-8"))
        starts = [start for output in outputs for start in restarts(output, open_ns)]
        reports, orders = commits(directory), order_times(directory)
        run = record.read(directory, 0)
    except (OSError, KeyError, ValueError, TypeError) as error:
        print(f"{directory}: not the evidence of an audit: {error!r}", file=sys.stderr)
        return 2
    due = [timing.due(run, second, second + 1) for second in range(int(run.duration))]
    findings = [judge(s, reports, orders, due) for s in sorted(starts, key=lambda s: s.time_ns)]
    findings = findings or [(False, "no member started again after the open")]
    for held, text in findings:
        print("ok    " if held else "FAILED", text)
    return 0 if all(held for held, _ in findings) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
