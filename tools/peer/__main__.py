"""Trades at QuickFIX's executor through takeovers. Exit code 0: all held. 1: not. 2: cannot run."""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from . import executor, verdict
from .cluster import Cluster, examples
from .front import Front, Line

CLUSTER_PORT, FRONT_PORT, EXECUTOR_PORT = 7400, 7900, 7901
LOGINS, DATA_LOGINS = ["ORDERS1", "ORDERS2"], ["DATA1", "DATA2"]
VENUE = f"""
[venues.broker]
kind = "fix"
host = "127.0.0.1"
port = {FRONT_PORT}
target = "VENUE"
logins = {json.dumps(LOGINS)}
data_logins = {json.dumps(DATA_LOGINS)}
heartbeat = "1s"
symbols = ["AAA", "BBB"]
"""
SYMBOL_BY_HOME = {"north": "AAA", "south": "BBB"}
# Longer than the three heartbeats for which the executor keeps a silent login.
FAULT_S = 5.0
# Several orders are written in this time, and the login does not yet count as silent.
UNANSWERED_S = 0.08
RESUME_S = 7.0


class Trial:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.engine = executor.build(cluster.out, EXECUTOR_PORT, LOGINS)
        self.front = Front(FRONT_PORT, EXECUTOR_PORT, DATA_LOGINS)

    def open(self) -> None:
        self.cluster.spawn("executor", self.engine)
        for node in self.cluster.nodes:
            self.cluster.start(node)
        for home, symbol in SYMBOL_BY_HOME.items():
            self.cluster.run(
                "deploy", "--jar", examples(), "--class", "dev.twinlane.examples.Momentum",
                "--name", f"of-{home}", "--home", home, "--symbols", symbol,
                "--param", "orders_per_second=0:80",
            )  # fmt: skip
        self.cluster.run("open-market")
        self.await_trading("the open")

    def await_trading(self, after: str) -> None:
        self.cluster.run("status")
        known, deadline = len(executor.fills(self.cluster.out)), time.monotonic() + RESUME_S
        while len({f["55"] for f in executor.fills(self.cluster.out)[known:]}) < len(SYMBOL_BY_HOME):
            if time.monotonic() > deadline:
                raise RuntimeError(f"a strategy did not trade after {after}")
            time.sleep(0.2)
        print(f"Both strategies trade after {after}.", flush=True)

    def busiest(self) -> tuple[Line, str]:
        """The connection that takes most orders, and the site whose process has its socket."""
        for line in self.front.lines:
            line.requests = 0
        time.sleep(0.5)
        line = max(self.front.lines, key=lambda line: line.requests)
        owner = subprocess.check_output(["ss", "-Htnp", f"sport = :{line.port}"], text=True)
        north = f"pid={self.cluster.processes['north.log'].pid}," in owner
        return line, "north" if north else "south"

    def lose_the_holder(self, how: str, way: str) -> None:
        line, site = self.busiest()
        nodes = [n for n in self.cluster.nodes if n.startswith(site) and how != "cut off"]
        line.held.add(way)
        time.sleep(UNANSWERED_S)
        for node in nodes:
            self.cluster.processes[node].send_signal(signal.SIGSTOP)
        for node in nodes if how == "killed" else ():
            self.cluster.kill(node)
        time.sleep(FAULT_S)
        line.held.clear()
        for node in nodes:
            if how == "killed":
                self.cluster.start(node)
            else:
                self.cluster.processes[node].send_signal(signal.SIGCONT)
        self.await_trading(f"{site} was {how} with {way} on their way")

    def restart_the_venue(self) -> None:
        """It has read all its requests first, since it saves a number only after it has traded."""
        for line in self.front.lines:
            line.held.add("requests")
        time.sleep(0.3)
        self.cluster.kill("executor")
        self.cluster.spawn("executor", self.engine)
        self.await_trading("the executor was killed")

    def close(self) -> list[str]:
        self.cluster.run("close-market")
        time.sleep(2)
        orders, fills = self.cluster.export("orders"), self.cluster.export("fills")
        positions = json.loads(self.cluster.run("positions", "--json"))["positions"]
        traded = executor.fills(self.cluster.out)
        print(f"{len(traded):,} orders traded, of {len(orders):,} intents.")
        return list(verdict.breaches(traded, orders, fills, positions))


def _play(out: Path) -> list[str]:
    out.mkdir(parents=True)
    with contextlib.closing(Cluster(out, CLUSTER_PORT, VENUE)) as cluster:
        trial = Trial(cluster)
        trial.open()
        for how in ("killed", "frozen", "cut off"):
            for way in ("requests", "answers"):
                trial.lose_the_holder(how, way)
        trial.restart_the_venue()
        return trial.close()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.peer", description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new directory for the run")
    parser.add_argument("--confined", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    try:
        if not options.confined:
            # The executor listens on every interface, so it gets a network with loopback alone.
            confine = ["unshare", "--net", *["--map-root-user"] * (os.geteuid() != 0)]
            os.execvp("unshare", [*confine, *sys.orig_argv, "--confined"])
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        breaches = _play(options.out.resolve())
    except (RuntimeError, subprocess.TimeoutExpired) as stuck:
        breaches = [str(stuck)]
    except (OSError, subprocess.CalledProcessError) as error:
        parser.exit(2, f"peer: {error}\n")
    print("\n".join(breaches[:20]) or "No order was lost, repeated or reordered.")
    return 1 if breaches else 0


if __name__ == "__main__":
    sys.exit(main())
