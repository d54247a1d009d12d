#!/usr/bin/env python3
"""Judges a long lab run: flat memory, bounded disk, and a wiped site that is rebuilt.

Usage: tools/soak/check.py DIR, where DIR is the output of `twinlane lab run scenarios/soak.toml`.
Exit code 0 if every check holds, 1 if one does not, 2 if the files cannot be judged.
"""

import csv
import json
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

MIB = 1 << 20
MINUTE_NS = 60 * 10**9
# A new process compiles its code and fills its log cache and buffers.
WARM_UP_NS = 4 * MINUTE_NS
LEAST_MINUTES = 4
# The usual minute shows a steady leak, and the total shows one that comes in rare steps.
MAX_USUAL_GROWTH_BYTES = 1 * MIB
MAX_TOTAL_GROWTH_BYTES = 64 * MIB
# The run is cut into parts, and the disk's peak in the last is compared with that in the second.
PARTS = 6
MAX_DISK_RATIO = 1.25
DISK_SLACK_BYTES = 16 * MIB

Row = dict[str, str]
Finding = tuple[bool, str]


def read(path: Path) -> list[Row]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def group(rows: list[Row], key: Callable[[Row], str]) -> dict[str, list[Row]]:
    groups: dict[str, list[Row]] = defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return dict(sorted(groups.items()))


def between(rows: list[Row], from_ns: int, to_ns: int) -> list[Row]:
    return [row for row in rows if from_ns <= int(row["time_ns"]) < to_ns]


def values(rows: list[Row], column: str) -> list[int]:
    return [int(row[column]) for row in rows]


def parts(rows: list[Row], column: str, duration_ns: int) -> list[int]:
    """Returns a column's peak in each part of the run."""
    edges = [duration_ns * part // PARTS for part in range(PARTS + 1)]
    return [max(values(between(rows, *span), column), default=0) for span in pairwise(edges)]


def memory(resources: list[Row], duration_ns: int) -> Iterator[Finding]:
    alive = [row for row in between(resources, 0, duration_ns) if int(row["resident_bytes"]) > 0]
    for node, rows in group(alive, lambda row: row["node"]).items():
        for life in group(rows, lambda row: row["pid"]).values():
            times = values(life, "time_ns")
            edges = range(times[0] + WARM_UP_NS, times[-1] + 1, MINUTE_NS)
            minutes = [
                statistics.median(values(between(life, *span), "resident_bytes"))
                for span in pairwise(edges)
            ]
            name = f"memory  {node} from {times[0] // 10**9} s"
            if len(minutes) < LEAST_MINUTES:
                yield False, f"{name}: the process did not live long enough to judge"
                continue
            usual = statistics.median(later - earlier for earlier, later in pairwise(minutes))
            total = max(minutes) - minutes[0]
            levels = f"{minutes[0] / MIB:.0f} to {minutes[-1] / MIB:.0f} MiB in {len(minutes)} min"
            yield (
                usual <= MAX_USUAL_GROWTH_BYTES and total <= MAX_TOTAL_GROWTH_BYTES,
                f"{name}: {levels}, usually {usual / MIB:+.2f} MiB a minute",
            )


def disk(resources: list[Row], duration_ns: int) -> Iterator[Finding]:
    for node, rows in group(resources, lambda row: row["node"]).items():
        peaks = parts(rows, "data_bytes", duration_ns)
        # The witness's need is set by the longest outage, so a part without one is compared.
        yield (
            peaks[-1] <= MAX_DISK_RATIO * peaks[1] + DISK_SLACK_BYTES,
            f"disk    {node}: peaks of {', '.join(f'{peak / MIB:.0f}' for peak in peaks)} MiB",
        )


def trimming(status: list[Row], duration_ns: int) -> Iterator[Finding]:
    members = [row for row in status if ".log/" in row["endpoint"]]
    for endpoint, rows in group(members, lambda row: row["endpoint"]).items():
        firsts = [1, *parts(rows, "first_position", duration_ns)]
        yield (
            all(earlier < later for earlier, later in pairwise(firsts)),
            f"trim    {endpoint}: first position {', '.join(f'{n:,}' for n in firsts[1:])}",
        )


def emitting(status: list[Row], site: str) -> dict[int, int]:
    """Returns, by time, how many strategies a site emits for."""
    counts: dict[int, int] = defaultdict(int)
    for row in status:
        if row["endpoint"].startswith(f"{site}.worker"):
            counts[int(row["time_ns"])] += int(row["emitting"])
    return counts


def rebuilding(
    status: list[Row], resources: list[Row], faults: list[Row], strategies: int
) -> Iterator[Finding]:
    wipe = [row for row in faults if row["do"] == "wipe"]
    if len(wipe) != 2:
        yield False, "rebuild: the run must wipe one site and bring it back"
        return
    site = wipe[0]["target"]
    wiped_ns, back_ns = values(wipe, "time_ns")
    later = [t for t in values(faults, "time_ns") if t > back_ns] + [sys.maxsize] * 2
    own = [row for row in resources if row["node"].startswith(f"{site}.")]
    left = max(
        min(values(rows, "data_bytes"))
        for rows in group(between(own, wiped_ns, back_ns), lambda row: row["node"]).values()
    )
    yield left == 0, f"rebuild {site}: {left} bytes were left after the wipe"

    workers = [row for row in status if row["endpoint"].startswith(f"{site}.worker")]
    fetched = sum(
        max(values(rows, "snapshots_fetched"))
        for rows in group(between(workers, back_ns, later[0]), lambda r: r["endpoint"]).values()
    )
    yield fetched >= strategies, f"rebuild {site}: {fetched} of {strategies} fetched from the twin"

    counts = emitting(status, site)
    at_home = statistics.mode(n for time_ns, n in counts.items() if time_ns < wiped_ns)
    for wanted, from_ns, to_ns, event in (
        (at_home, back_ns, later[0], "its return"),
        (strategies, later[0], later[1], "the other site's loss"),
    ):
        times = [t for t, n in counts.items() if from_ns <= t < to_ns and n == wanted]
        when = f"{(min(times) - from_ns) / 1e9:.1f} s" if times else "never"
        yield (
            wanted > 0 and bool(times),
            f"rebuild {site}: emits for {wanted}, {when} after {event}",
        )


def judge(directory: Path) -> list[Finding]:
    report = json.loads((directory / "report.json").read_text(encoding="utf-8"))
    run = json.loads((directory / "run.json").read_text(encoding="utf-8"))["run"]
    duration_ns = run["duration_ns"]
    resources = read(directory / "resources.csv")
    status = read(directory / "status.csv")
    return [
        (report["passed"], "promises: the lab's own verdict"),
        *memory(resources, duration_ns),
        *disk(resources, duration_ns),
        *trimming(status, duration_ns),
        *rebuilding(status, resources, read(directory / "faults.csv"), report["strategies"]),
    ]


def main(arguments: list[str]) -> int:
    if len(arguments) != 1:
        print(__doc__, file=sys.stderr)
        return 2
    try:
        findings = judge(Path(arguments[0]))
    except (OSError, KeyError, ValueError, TypeError) as error:
        print(f"{arguments[0]}: not the evidence of a soak run: {error!r}", file=sys.stderr)
        return 2
    for held, text in findings:
        print("ok    " if held else "FAILED", text)
    return 0 if all(held for held, _ in findings) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
