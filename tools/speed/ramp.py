"""Raises the tick rate in steps, and prints how each step went and the highest that was carried.

python3 -m tools.speed.ramp LOG_NODES LANES MILLIONS... [--log-cores N] [--orders N] [--out DIR]

The strategies are light, with about one delivery for each tick of the feed,
so that the log runs out before the workers do. A step is carried if p99 is within 50 ms, counting an expired intent as late.
--log-cores gives each log node so many cores of its own from the first step on, as a stand-in for a small machine.
"""

import argparse
import csv
import json
import math
import os
import random
import re
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from tools.speed.brief import withheld_seconds

CALM_SECONDS = 5
STEP_SECONDS = 3
CARRIED_MS = 50


class Steps(NamedTuple):
    """Steps of equal length, which follow a calm start. Times are in seconds."""

    calm: int
    seconds: int

    def start(self, step: int) -> int:
        return self.calm + self.seconds * step

    def at(self, time_ns: int) -> int:
        return int((time_ns / 1e9 - self.calm) // self.seconds)


STEPS = Steps(CALM_SECONDS, STEP_SECONDS)


def scenario(seed: int, log_nodes: int, lanes: int, millions: list[float], orders: int) -> str:
    steps = [(0, 0.4, 3000)] + [(STEPS.start(i), rate, orders) for i, rate in enumerate(millions)]
    rates = ", ".join(f'{{ from = "{at}s", ticks_per_second = {rate * 1e6:.0f}, orders_per_second = {n} }}' for at, rate, n in steps)
    return f"""
name = "ramp"
seed = {seed}
duration = "{steps[-1][0] + STEP_SECONDS}s"
measure = {{ from = "{steps[-1][0]}s", to = "{steps[-1][0] + STEP_SECONDS}s" }}
cluster = {{ workers_per_site = {max(1, 8 // lanes)}, lanes = {lanes}, log_nodes_per_site = {log_nodes}, own_cores = false }}
market = {{ symbols = 16000, zipf = 0.7, rates = [{rates}] }}
strategies = [{{ kind = "momentum", count = 160, symbols = 100, state = "64KB" }}]
"""


def waits_by_step(out: Path, steps: Steps) -> dict[int, list[float]]:
    with (out / "exchange.csv").open() as file:
        arrivals = {(row["strategy"], row["order_id"]): int(row["time_ns"]) for row in reversed(list(csv.DictReader(file)))}
    waits: dict[int, list[float]] = defaultdict(list)
    with (out / "intents.csv").open() as file:
        for row in csv.DictReader(file):
            if row["cause"] == "tick":
                caused_ns = int(row["cause_time_ns"])
                arrived_ns = arrivals.get((row["strategy"], row["order_id"]), math.inf)
                waits[steps.at(caused_ns)].append((arrived_ns - caused_ns) / 1e6)
    return waits


def busy_by_name(out: Path, steps: Steps, step: int) -> dict[str, float]:
    """Gives the cores that each process kept busy in a step, and each thread, whose name follows the word "thread"."""
    busy: dict[str, float] = defaultdict(float)
    from_ns = steps.start(step) * 1e9
    with (out / "busy.csv").open() as file:
        for row in csv.DictReader(file):
            start, end = int(row["from_ns"]), int(row["to_ns"])
            within = max(0, min(end, from_ns + steps.seconds * 1e9) - max(start, from_ns)) / (end - start)
            for name in (row["process"], "thread " + row["thread"]):
                busy[name] += within * int(row["busy_ns"]) / steps.seconds / 1e9
    return busy


def busy_cores(out: Path, step: int) -> str:
    """Gives the busiest log node, the busiest lane's thread and the exchange's own thread."""
    busy = busy_by_name(out, STEPS, step)
    kinds = {"log node": r"\w+\.log\d*", "lane": r"thread \w+\.log\d*/\d+", "exchange": "thread exchange"}
    return " ".join(f"{kind} {max(n for name, n in busy.items() if re.fullmatch(form, name)):.2f}" for kind, form in kinds.items())


def confine_log_nodes(lab: subprocess.Popen[str], out: Path, cores: list[int], each: int) -> None:
    while lab.poll() is None and not (out / "open-monotonic-ns.txt").exists():
        time.sleep(0.1)
    time.sleep(CALM_SECONDS - 0.5)
    children = subprocess.run(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(lab.pid)], capture_output=True, text=True, check=False)
    for number, pid in enumerate(re.findall(r"(?m)^ *(\d+) .*NodeMain \S+ \w+\.log\d*\b", children.stdout)):
        own = ",".join(map(str, cores[number * each : (number + 1) * each]))
        subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", own, pid], stdout=subprocess.DEVNULL, check=False)


def describe(out: Path, millions: list[float]) -> None:
    report = json.loads((out / "report.json").read_text())
    print("bytes a tick:", *(f"{link} {size:.1f}" for link, size in report["bytes_per_tick"].items()))
    carried = 0.0
    waits = waits_by_step(out, STEPS)
    for step, rate in enumerate(millions):
        ordered = sorted(waits[step]) or [math.inf]
        p50, p99 = (ordered[int(share * len(ordered))] for share in (0.5, 0.99))
        carried = rate if p99 <= CARRIED_MS else carried
        print(f"{rate:g} million: p50 {p50:.1f} p99 {p99:.1f} ms, busy: {busy_cores(out, step)}")
    print(f"carried {carried:g} million ticks a second")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_nodes", type=int)
    parser.add_argument("lanes", type=int)
    parser.add_argument("millions", type=float, nargs="+")
    parser.add_argument("--log-cores", type=int, default=0)
    parser.add_argument("--orders", type=int, default=3000)
    parser.add_argument("--out", type=Path, default=Path("runs/ramp"))
    given = parser.parse_args()
    seed = random.randrange(1000, 1_000_000)
    file = given.out.with_suffix(".toml")
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(scenario(seed, given.log_nodes, given.lanes, given.millions, given.orders))
    before = withheld_seconds()
    cores = sorted(os.sched_getaffinity(0))
    shared = len(cores) - 2 * given.log_nodes * given.log_cores
    (given.out / "open-monotonic-ns.txt").unlink(missing_ok=True)
    command = ["taskset", "-c", ",".join(map(str, cores[:shared])), "./twinlane", "lab", "run", file, "--out", given.out]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as played:
        if given.log_cores:
            confine_log_nodes(played, given.out, cores[shared:], given.log_cores)
        said = played.communicate()[0]
    print(f"exit {played.returncode} seed {seed} withheld {withheld_seconds() - before:.1f} s")
    print(said[-300:] if played.returncode else "".join(re.findall(r"The lab itself.*\n", said)), end="")
    if (given.out / "report.json").exists():
        describe(given.out, given.millions)
    return played.returncode


if __name__ == "__main__":
    raise SystemExit(main())
