"""Adds a second FIX venue to a cluster that trades, and stalls it. Exit code 0: all held. 1: not."""

from __future__ import annotations

import argparse
import contextlib
import csv
import json
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path

from ..audit.operators import TWINLANE
from .cluster import Cluster, examples
from .verdict import Rows

VENUE = """
[venues.{name}]
kind = "fix"
host = "127.0.0.1"
port = {port}
target = "VENUE"
logins = ["ORDERS1", "ORDERS2"]
data_logins = ["DATA1", "DATA2"]
heartbeat = "1s"
symbols = ["AAA", "{own}"]
"""
STRATEGIES = {
    "near": ("MarketMaker", "BBB"),
    "far": ("MarketMaker", "CCC"),
    "both": ("MarketMaker", "AAA@a,AAA@b"),
    "hedger": ("PairsHedger", "AAA,AAA@b"),
}
AT_A = {("near", "a"), ("both", "a")}
EVERYWHERE = AT_A | {("far", "b"), ("both", "b"), ("hedger", "a"), ("hedger", "b")}
RESUME_S = 20.0


class Trial:
    def __init__(self, cluster: Cluster, port: int) -> None:
        self.cluster, self.port = cluster, port

    def start_venue(self, name: str) -> None:
        out = self.cluster.out
        options = [f"--cluster={out}/cluster", f"--venue={name}", f"--out={out}/{name}"]
        self.cluster.spawn(name, [TWINLANE, "lab", "venue", *options])

    def deploy(self, *names: str) -> None:
        for name in names:
            kind, symbols = STRATEGIES[name]
            self.cluster.run(
                "deploy", "--jar", examples(), "--class", f"dev.twinlane.examples.{kind}",
                "--name", name, "--home", "north", "--symbols", symbols,
                "--param", "orders_per_second=0:20",
            )  # fmt: skip

    def accepted(self) -> Counter[tuple[str, str]]:
        """While a venue stalls, a whole export ends where that venue was last heard."""
        rows = csv.DictReader(self.cluster.ask("export", "orders", "--partial").stdout.splitlines())
        return Counter((r["strategy"], r["venue"]) for r in rows if r["outcome"] == "accepted")

    def await_trading(self, wanted: set[tuple[str, str]], when: str) -> None:
        deadline = time.monotonic() + RESUME_S
        known = self.accepted()
        while missing := wanted - ((now := self.accepted()) - (known or now)).keys():
            if time.monotonic() > deadline:
                raise RuntimeError(f"no orders of {sorted(missing)} {when}")
            known = known or now
        print(f"Orders flow {when}.", flush=True)

    def open(self) -> None:
        self.start_venue("a")
        for node in self.cluster.nodes:
            self.cluster.start(node)
        self.deploy("near")
        self.cluster.run("open-market")
        self.await_trading({("near", "a")}, "at one venue")

    def add_venue(self) -> None:
        with open(self.cluster.out / "cluster.toml", "a", encoding="utf-8") as file:
            file.write(VENUE.format(name="b", port=self.port + 101, own="CCC"))
        self.cluster.run("cluster", "configure", self.cluster.out / "cluster.toml")
        self.start_venue("b")
        for node in ("north.desk", "south.desk", "north.log", "south.log"):
            self.cluster.kill(node)
            self.cluster.start(node)
            self.cluster.run("status")
        self.deploy("far", "both", "hedger")
        self.await_trading(EVERYWHERE, "at a venue that was added")

    def certify(self) -> None:
        self.cluster.run("venue", "certify", "--symbol", "AAA@b", "--jar", examples(), "--yes")

    def reconcile(self, name: str) -> None:
        held: Counter[str] = Counter()
        for row in table(self.cluster.out / name / "positions.csv"):
            held[row["symbol"]] += int(row["position"])
        file = self.cluster.out / f"{name}.csv"
        rows = "".join(f"{symbol},{shares}\n" for symbol, shares in held.items())
        file.write_text("symbol,quantity\n" + rows, "utf-8")
        self.cluster.run("reconcile", file, "--venue", name)

    def stall(self) -> None:
        self.cluster.processes["b"].send_signal(signal.SIGSTOP)
        time.sleep(3)
        self.await_trading(AT_A, "at a while b stalls")
        print(self.cluster.ask("status").stdout, flush=True)
        self.cluster.run("halt", "near", "--cancel-orders")
        self.cluster.run("lift", "near")
        north = [node for node in self.cluster.nodes if node.startswith("north")]
        for node in north:
            self.cluster.kill(node)
        self.await_trading(AT_A, "at a after a halt and North's death, while b stalls")
        for node in north:
            self.cluster.start(node)
        self.cluster.processes["b"].send_signal(signal.SIGCONT)
        self.await_trading(EVERYWHERE, "at both once b is back")

    def close(self) -> list[str]:
        self.cluster.run("close-market")
        time.sleep(2)
        orders = self.cluster.export("orders")
        positions = json.loads(self.cluster.run("positions", "--json"))["positions"]
        taken, books = {}, {}
        for name in "ab":
            self.cluster.processes[name].terminate()
            self.cluster.processes.pop(name).wait()
            self.reconcile(name)
            taken[name] = table(self.cluster.out / name / "exchange.csv")
            books[name] = table(self.cluster.out / name / "book.csv")
        print(f"a took {len(taken['a']):,} and b {len(taken['b']):,}, of {len(orders):,} intents.")
        return [*order_breaches(taken, orders), *position_breaches(books, orders, positions)]


def table(file: Path) -> Rows:
    return list(csv.DictReader(file.read_text("utf-8").splitlines()))


def order_breaches(taken: Mapping[str, Rows], orders: Rows) -> Iterator[str]:
    unseen = {order["order_id"]: order for order in orders}
    for venue, rows in taken.items():
        last: dict[str, tuple[int, int]] = {}
        for row in (row for row in rows if row["event"] == "order"):
            order = unseen.pop(row["order_id"], None)
            place = int(row["position"]), int(row["ordinal"])
            if order is None or (order["venue"], order["outcome"]) != (venue, row["result"]):
                yield f"P1, P2: {venue} has {row['order_id']} twice, or otherwise than the export"
            if place < last.get(row["strategy"], place):
                yield f"P3: {row['order_id']} reached {venue} after a later order"
            last[row["strategy"]] = place
    for order in unseen.values():
        if order["outcome"] == "accepted":
            yield f"P1: {order['order_id']} is accepted, and no venue has it"


def position_breaches(books: Mapping[str, Rows], orders: Rows, positions: Rows) -> Iterator[str]:
    owners = {order["order_id"]: (order["strategy"], order["symbol"]) for order in orders}
    held: Counter[tuple[str, str] | None] = Counter()
    for change in (change for book in books.values() for change in book):
        held[owners.get(change["order_id"])] += int(change["bought"])
    held.subtract({(row["strategy"], row["symbol"]): row["quantity"] for row in positions})
    yield from (f"P8: the position of {key} is off by {n}" for key, n in held.items() if n)


def _play(out: Path, port: int) -> list[str]:
    out.mkdir(parents=True)
    first = VENUE.format(name="a", port=port + 100, own="BBB")
    with contextlib.closing(Cluster(out, port, first)) as cluster:
        trial = Trial(cluster, port)
        trial.open()
        trial.add_venue()
        trial.certify()
        trial.stall()
        return trial.close()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.peer.venues", description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new directory for the run")
    parser.add_argument("--port", type=int, default=7400, help="the cluster's base_port")
    options = parser.parse_args()
    try:
        breaches = _play(options.out.resolve(), options.port)
    except (RuntimeError, subprocess.TimeoutExpired) as stuck:
        breaches = [str(stuck)]
    except OSError as error:
        parser.exit(2, f"venues: {error}\n")
    print("\n".join(breaches[:20]) or "No order was lost, repeated or reordered at either venue.")
    return 1 if breaches else 0


if __name__ == "__main__":
    sys.exit(main())
