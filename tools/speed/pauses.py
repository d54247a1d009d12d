"""Plays a scenario, and lists each node's pauses and memory: python3 -m tools.speed.pauses FILE.toml DIR.

Pauses count from 10 s after the first strategy may trade until the scenario's duration has passed since then.
"""

import csv
import json
import os
import re
import subprocess
import sys
from datetime import datetime
from pathlib import Path

WARM_UP_S = 10
SAFEPOINT = re.compile(r'\[(\d+)ms\] Safepoint "(\w+)".*Reaching safepoint: (\d+) ns.*Total: (\d+) ns')
MAY_TRADE = re.compile(r"(?m)^(\S+)Z \S+ note: .* may trade on ")


def main(scenario: str, out: Path) -> int:
    options = os.environ.get("JAVA_TOOL_OPTIONS", "") + " -Xlog:async -Xlog:safepoint::timemillis"
    played = subprocess.run(
        ["./twinlane", "lab", "run", scenario, "--out", str(out)],
        env=os.environ | {"JAVA_TOOL_OPTIONS": options},
        stdout=subprocess.DEVNULL,
        check=False,
    )
    report = json.loads((out / "report.json").read_text())
    logs = {log.stem: log.read_text() for log in sorted((out / "logs").glob("*.log"))}
    began = min(
        datetime.fromisoformat(time + "+00:00").timestamp() for log in logs.values() for time in MAY_TRADE.findall(log)
    )
    ended = began + json.loads((out / "run.json").read_text())["run"]["duration_ns"] / 1e9
    for node, log in logs.items():
        if node.endswith(".log") or ".worker" in node:
            pauses = [
                (int(total), int(reaching), kind)
                for time, kind, reaching, total in SAFEPOINT.findall(log)
                if began + WARM_UP_S < int(time) / 1000 < ended
            ]
            print(f"{node}: {describe(pauses)}; {memory(report['processes'][node])}")
    with (out / "status.csv").open() as samples:
        rows = [row for row in csv.DictReader(samples) if int(row["time_ns"]) > WARM_UP_S * 1e9]
    steps = sorted({int(row["longest_step_ns"] or 0) // 1000 for row in rows}, reverse=True)
    print("longest steps of replay, us:", *steps[:8])
    print("tick to order, us:", *(f"{key} {report['tick_to_order_us'][key]:.0f}" for key in ("p50", "p99", "p999", "max")))
    return played.returncode


def describe(pauses: list[tuple[int, int, str]]) -> str:
    if not pauses:
        return "no pause"
    total, reaching, kind = max(pauses)
    over = sum(pause[0] > 1e6 for pause in pauses)
    return f"{len(pauses)} pauses, {over} over 1 ms, longest {total // 1000} us ({kind}, {reaching // 1000} to stop)"


def memory(process: dict[str, float]) -> str:
    state = f" for {process['state_bytes'] / 2**20:.0f} of state" if "state_bytes" in process else ""
    return f"{process['peak_memory_bytes'] / 2**20:.0f} MiB{state}"


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(main(sys.argv[1], Path(sys.argv[2])))
