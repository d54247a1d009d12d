"""Raises the rate of requests through one gateway in steps, and prints what each request cost its thread.

python3 -m tools.speed.gateway THOUSANDS... [--seconds N] [--out DIR]

The ticks are few and the strategies light, so that the gateway runs out first. The links have the reference delays.
A step is carried if the venue takes nine tenths of the rate, and p99 is within 50 ms, counting an expired intent as late.
"""

import argparse
import csv
import math
import random
import re
import subprocess
from collections import Counter
from pathlib import Path

from tools.speed.brief import withheld_seconds
from tools.speed.ramp import CARRIED_MS, Steps, busy_by_name, waits_by_step

WARM_SECONDS = 10
WARM_REQUESTS = 4000
TICKS_PER_REQUEST = 3
LEAST_TICKS = 100_000


def scenario(seed: int, steps: Steps, thousands: list[float]) -> str:
    loads = [(0, WARM_REQUESTS)] + [(steps.start(i), round(rate * 1000)) for i, rate in enumerate(thousands)]
    rates = ", ".join(
        f'{{ from = "{at}s", ticks_per_second = {max(LEAST_TICKS, TICKS_PER_REQUEST * n)}, orders_per_second = {n} }}' for at, n in loads
    )
    end = steps.start(len(thousands))
    return f"""
name = "gateway"
seed = {seed}
duration = "{end}s"
measure = {{ from = "{loads[-1][0]}s", to = "{end}s" }}
cluster = {{ workers_per_site = 1, lanes = 2, failure_timeout = "40ms" }}
links = {{ north_south = "2ms", north_witness = "10ms", south_witness = "10ms", north_exchange = "1ms", south_exchange = "1ms" }}
market = {{ symbols = 1000, zipf = 0.5, rates = [{rates}] }}
exchange = {{ protocol = "fix", reject_ratio = 0.001 }}
strategies = [
  {{ kind = "market-maker", count = 20, symbols = 40, state = "64KB", order_weight = 4, max_order_rate = 20000 }},
  {{ kind = "market-maker", count = 100, symbols = 10, state = "64KB", max_order_rate = 20000 }},
  {{ kind = "momentum", count = 80, symbols = 10, state = "64KB", max_order_rate = 20000 }},
]
"""


def requests_by_step(out: Path, steps: Steps) -> Counter[int]:
    with (out / "exchange.csv").open() as file:
        taken = (row for row in csv.DictReader(file) if row["event"] == "order" and row["result"] in ("accepted", "rejected"))
        return Counter(steps.at(int(row["time_ns"])) for row in taken)


def describe(out: Path, steps: Steps, thousands: list[float]) -> None:
    waits, requests = waits_by_step(out, steps), requests_by_step(out, steps)
    best = "no step was carried"
    for step, offered in enumerate(thousands):
        ordered = sorted(waits[step]) or [math.inf]
        p50, p99 = (ordered[int(share * len(ordered))] for share in (0.5, 0.99))
        rate = max(1.0, requests[step] / steps.seconds)
        busy = busy_by_name(out, steps, step)
        sites = [busy[f"thread {site}.log/62"] for site in ("north", "south")]
        cost = " and ".join(f"{1e6 * cores / rate:.1f}" for cores in sites)
        others = sorted((name for name in busy if name.startswith("thread ") and not name.endswith("/62")), key=lambda name: -busy[name])
        print(
            f"{offered:g} thousand: took {rate:.0f}/s, p50 {p50:.1f} p99 {p99:.1f} ms, {cost} us each, busy {max(sites):.2f};",
            *(f"{name.removeprefix('thread ')} {busy[name]:.2f}" for name in others[:3]),
        )
        if p99 <= CARRIED_MS and rate >= 900 * offered:
            best = f"carried {rate:.0f} requests a second, at {1e6 * max(sites) / rate:.1f} us each"
    print(best)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("thousands", type=float, nargs="+")
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--out", type=Path, default=Path("runs/gateway"))
    given = parser.parse_args()
    steps, seed = Steps(WARM_SECONDS, given.seconds), random.randrange(1000, 1_000_000)
    file = given.out.with_suffix(".toml")
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(scenario(seed, steps, given.thousands))
    before = withheld_seconds()
    command = ["./twinlane", "lab", "run", str(file), "--out", str(given.out)]
    played = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    given.out.with_suffix(".txt").write_text(played.stdout)
    print(f"exit {played.returncode} seed {seed} withheld {withheld_seconds() - before:.1f} s")
    print(played.stdout[-300:] if played.returncode else "".join(re.findall(r"The lab itself.*\n", played.stdout)), end="")
    if (given.out / "intents.csv").exists():
        describe(given.out, steps, given.thousands)
    return played.returncode


if __name__ == "__main__":
    raise SystemExit(main())
