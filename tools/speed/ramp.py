"""Raises the tick rate in steps, and prints how each step went and the highest that was carried.

python3 -m tools.speed.ramp LOG_NODES LANES MILLIONS... [--out DIR]

The strategies are light, with about one delivery for each tick of the feed,
so that the log runs out before the workers do. A step is carried if p99 is within 50 ms, counting an expired intent as late.
"""

import argparse
import csv
import json
import math
import random
import re
import subprocess
from collections import defaultdict
from pathlib import Path

from tools.speed.brief import withheld_seconds

CALM_SECONDS = 5
STEP_SECONDS = 3
CARRIED_MS = 50


def scenario(seed: int, log_nodes: int, lanes: int, millions: list[float]) -> str:
    steps = [(0, 0.4)] + [(CALM_SECONDS + STEP_SECONDS * i, rate) for i, rate in enumerate(millions)]
    rates = ", ".join(f'{{ from = "{at}s", ticks_per_second = {rate * 1e6:.0f}, orders_per_second = 3000 }}' for at, rate in steps)
    return f"""
name = "ramp"
seed = {seed}
duration = "{steps[-1][0] + STEP_SECONDS}s"
measure = {{ from = "{steps[-1][0]}s", to = "{steps[-1][0] + STEP_SECONDS}s" }}
cluster = {{ workers_per_site = {max(1, 8 // lanes)}, lanes = {lanes}, log_nodes_per_site = {log_nodes} }}
market = {{ symbols = 16000, zipf = 0.7, rates = [{rates}] }}
strategies = [{{ kind = "momentum", count = 160, symbols = 100, state = "64KB" }}]
"""


def waits_by_step(out: Path) -> dict[int, list[float]]:
    with (out / "exchange.csv").open() as file:
        arrivals = {(row["strategy"], row["order_id"]): int(row["time_ns"]) for row in reversed(list(csv.DictReader(file)))}
    waits: dict[int, list[float]] = defaultdict(list)
    with (out / "intents.csv").open() as file:
        for row in csv.DictReader(file):
            if row["cause"] == "tick":
                caused_ns = int(row["cause_time_ns"])
                arrived_ns = arrivals.get((row["strategy"], row["order_id"]), math.inf)
                waits[int((caused_ns / 1e9 - CALM_SECONDS) // STEP_SECONDS)].append((arrived_ns - caused_ns) / 1e6)
    return waits


def describe(out: Path, millions: list[float]) -> None:
    report = json.loads((out / "report.json").read_text())
    busiest: dict[str, float] = defaultdict(float)
    for usage in report["processes"].values():
        for thread, share in usage.get("busy_threads", {}).items():
            kind = re.sub(r"north\.|south\.|[-\d/]", "", thread)
            busiest[kind] = max(busiest[kind], share)
    print("busiest in the last step:", *(f"{kind} {share:.2f}," for kind, share in busiest.items() if share > 0.2))
    print("bytes a tick:", *(f"{link} {size:.1f}" for link, size in report["bytes_per_tick"].items()))
    carried = 0.0
    waits = waits_by_step(out)
    for step, rate in enumerate(millions):
        ordered = sorted(waits[step]) or [math.inf]
        p50, p99 = (ordered[int(share * len(ordered))] for share in (0.5, 0.99))
        carried = rate if p99 <= CARRIED_MS else carried
        print(f"{rate:g} million: p50 {p50:.1f} p99 {p99:.1f} ms")
    print(f"carried {carried:g} million ticks a second")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_nodes", type=int)
    parser.add_argument("lanes", type=int)
    parser.add_argument("millions", type=float, nargs="+")
    parser.add_argument("--out", type=Path, default=Path("runs/ramp"))
    given = parser.parse_args()
    seed = random.randrange(1000, 1_000_000)
    file = given.out.with_suffix(".toml")
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(scenario(seed, given.log_nodes, given.lanes, given.millions))
    before = withheld_seconds()
    command = ["./twinlane", "lab", "run", file, "--out", given.out]
    played = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    print(f"exit {played.returncode} seed {seed} withheld {withheld_seconds() - before:.1f} s")
    print(played.stdout[-300:] if played.returncode else "".join(re.findall(r"The lab itself.*\n", played.stdout)), end="")
    if (given.out / "report.json").exists():
        describe(given.out, given.millions)
    return played.returncode


if __name__ == "__main__":
    raise SystemExit(main())
