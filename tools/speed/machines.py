"""Plays a scenario's mix at one or more tick rates on separate machines, with `lab audit`.

plan   makes the scenario and the cluster's files in a folder, which you then copy to every machine
serve  runs the nodes of one host until it is stopped, and notes how busy that machine is
audit  plays the scenario from a machine of its own, and prints each step's waits
load   prints what `serve` noted for some seconds of the run

It reaches no machine itself, and needs no other file of tools/.
"""

import argparse
import csv
import json
import math
import os
import random
import re
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from operator import itemgetter
from pathlib import Path
from typing import Any

CALM_SECONDS = 15
CALM_SHARE = 0.2


def scenario(given: argparse.Namespace) -> str:
    """Keeps the file's orders for each tick, as they are at its peak."""
    text: str = given.scenario.read_text()
    ticks, orders = max((int(t), int(n)) for t, n in re.findall(r"ticks_per_second = (\d+), orders_per_second = (\d+)", text))
    calm = CALM_SHARE * max(given.millions)
    end = CALM_SECONDS + given.seconds * len(given.millions)
    steps = [(0, calm), *((CALM_SECONDS + given.seconds * i, rate) for i, rate in enumerate(given.millions)), (end, calm)]
    rates = "".join(
        f'  {{ from = "{at}s", ticks_per_second = {rate * 1e6:.0f}, orders_per_second = {rate * 1e6 * orders / ticks:.0f} }},\n'
        for at, rate in steps
    )
    text = re.sub(r"(?ms)^rates = \[\n.*?^\]", f"rates = [\n{rates}]", text)
    measure = f'{{ from = "{CALM_SECONDS}s", to = "{end}s" }}'
    for key, value in {"seed": given.seed, "duration": f'"{end + 5}s"', "measure": measure}.items():
        text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
    return text + (f'\n[[faults]]\nat = "{given.cut_at}s"\ndo = "kill"\ntarget = "north"\n' if given.cut_at else "")


def plan(given: argparse.Namespace) -> int:
    given.folder.mkdir(parents=True)
    (given.folder / "scenario.toml").write_text(scenario(given))
    hosts = {"exchange": given.exchange, "witness": given.witness}
    lines = [
        f'data = "{given.data}/data"\narchive = "{given.data}/archive"\nbase_port = {given.port}',
        f"cluster = {{ {', '.join([f'lanes = {given.lanes}', *given.set])} }}",
        f'witness = {{ host = "{given.witness}" }}',
        f'exchange = {{ host = "{given.exchange}", market = "scenario.toml", closes = true }}',
    ]
    for site, machines in (("north", given.north), ("south", given.south)):
        logs, workers = machines[: given.log_nodes], machines[given.log_nodes :]
        lines.append(f"{site} = {{ logs = {json.dumps(logs)}, workers = {json.dumps(workers)} }}")
        hosts |= {f"{site}.log{n if n > 1 else ''}": host for n, host in enumerate(logs, 1)}
        hosts |= {f"{site}.worker{n}": host for n, host in enumerate(workers, 1)}
    (given.folder / "cluster.toml").write_text("\n".join(lines) + "\n")
    facts = {"hosts": hosts, "data": str(given.data), "millions": given.millions, "seconds": given.seconds, "seed": given.seed}
    (given.folder / "plan.json").write_text(json.dumps(facts))
    command = [given.twinlane, "cluster", "configure", given.folder / "cluster.toml", "--cluster", given.folder / "cluster"]
    return subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode


def counters(pids: list[int]) -> Counter[str]:
    """Returns totals so far: CPU seconds of the machine and of each thread, and megabytes."""
    hertz = os.sysconf("SC_CLK_TCK")
    user, nice, system, _, _, hard, soft, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    totals: Any = Counter({"time": time.time(), "cores": (user + nice + system + hard + soft) / hertz, "withheld": steal / hertz})
    devices = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if " lo:" not in line]
    totals["MB in"], totals["MB out"] = (max(int(device[column]) for device in devices) / 1e6 for column in (0, 8))
    for pid in pids:
        with suppress(OSError):  # A node or a thread may end meanwhile.
            totals["MB written"] += int(re.findall(r"(?m)^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text())[0]) / 1e6
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(OSError):
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                totals[f"{name}#{task.name}"] = sum(map(int, rest.split()[11:13])) / hertz
    return totals


def serve(given: argparse.Namespace) -> int:
    facts = json.loads((given.folder / "plan.json").read_text())
    given.out.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with ExitStack() as stack:
        # This fails if the folder exists, so only what the run made is removed.
        Path(facts["data"]).mkdir(parents=True)
        stack.callback(shutil.rmtree, facts["data"])
        pids = []
        for node in (node for node, host in facts["hosts"].items() if host == given.host):
            asking = [given.twinlane, "lab", "node-command", "--cluster", given.folder / "cluster/nodes" / node, node]
            log = stack.enter_context((given.out / f"{node}.log").open("w"))
            command = shlex.split(subprocess.check_output(asking, text=True))
            process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(process.kill)
            pids.append(process.pid)
        notes = stack.enter_context((given.out / "load.jsonl").open("w"))
        while pids:
            print(json.dumps(+counters(pids)), file=notes, flush=True)
            time.sleep(1)
    return 0


def load(given: argparse.Namespace) -> int:
    notes = [json.loads(line) for line in (given.folder / "load.jsonl").read_text().splitlines()]
    within = [note for note in notes if given.start <= note["time"] - given.open_ns / 1e9 <= given.end]
    if len(within) > 1:
        gains = Counter(within[-1]) - Counter(within[0])
        seconds = gains.pop("time")
        machine = [f"{name} {gain / seconds:.3g}," for name, gain in gains.items() if "#" not in name]
        threads = [f"{name.partition('#')[0]} {gain / seconds:.2f}" for name, gain in gains.most_common() if "#" in name]
        print(*machine, "threads:", ", ".join(threads[:6]))
    return 0


def columns(file: Path, *names: str) -> Iterator[tuple[str, ...]]:
    with file.open() as text:
        rows = csv.reader(text)
        yield from map(itemgetter(*map(next(rows).index, names)), rows)


def describe(out: Path, millions: list[float], seconds: int) -> None:
    arrivals: dict[str, int] = {}
    for order, time_ns in columns(out / "exchange.csv", "order_id", "time_ns"):
        arrivals.setdefault(order, int(time_ns))
    waits: dict[int, list[float]] = defaultdict(list)
    for order, cause, caused_ns in columns(out / "intents.csv", "order_id", "cause", "cause_time_ns"):
        if cause == "tick":
            waits[int((int(caused_ns) / 1e9 - CALM_SECONDS) // seconds)].append((arrivals.get(order, math.inf) - int(caused_ns)) / 1e6)
    for step, rate in enumerate(millions):
        ordered = sorted(waits[step]) or [math.inf]
        p50, p99 = (ordered[int(share * len(ordered))] for share in (0.5, 0.99))
        print(f"{rate:g} million: p50 {p50:.1f} p99 {p99:.1f} ms, {waits[step].count(math.inf)} of {len(waits[step])} never sent")


def audit(given: argparse.Namespace) -> int:
    facts = json.loads((given.folder / "plan.json").read_text())
    command = [given.twinlane, "lab", "audit", given.folder / "scenario.toml", "--cluster", given.folder / "cluster", "--out", given.out]
    code = subprocess.run(command, check=False).returncode
    print(f"exit {code} seed {facts['seed']}")
    if (given.out / "intents.csv").exists():
        describe(given.out, facts["millions"], facts["seconds"])
    return code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--twinlane", default="./twinlane", help="the command, of a checkout or an unpacked release")
    verbs = parser.add_subparsers(required=True)
    add = {}
    for verb in (plan, serve, audit, load):
        sub = verbs.add_parser(verb.__name__)
        sub.set_defaults(verb=verb)
        sub.add_argument("folder", type=Path, help="the --out of serve" if verb is load else "the plan's folder")
        add[verb] = sub.add_argument
    add[plan]("--scenario", type=Path, default=Path("scenarios/next-size.toml"))
    add[plan]("--millions", type=float, nargs="+", required=True, help="each step's ticks a second")
    add[plan]("--seconds", type=int, default=10, help="of each step")
    add[plan]("--seed", type=int, default=random.randrange(1000, 1_000_000))
    add[plan]("--cut-at", type=int, help="the second at which you will cut North's power for good")
    add[plan]("--log-nodes", type=int, required=True)
    add[plan]("--lanes", type=int, required=True)
    for site in ("--north", "--south"):
        add[plan](site, nargs="+", required=True, metavar="HOST", help="the log nodes' hosts, then the workers'")
    add[plan]("--witness", required=True, metavar="HOST")
    add[plan]("--exchange", required=True, metavar="HOST")
    add[plan]("--data", type=Path, required=True, help="a new folder on each host, which serve makes and removes")
    add[plan]("--port", type=int, default=7400)
    add[plan]("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of [cluster], in TOML")
    add[serve]("host")
    for verb in (serve, audit):
        add[verb]("--out", type=Path, required=True)
    add[load]("open_ns", type=int, help="from the audit's open-ns.txt")
    add[load]("start", type=float)
    add[load]("end", type=float)
    given = parser.parse_args()
    return int(given.verb(given))


if __name__ == "__main__":
    raise SystemExit(main())
