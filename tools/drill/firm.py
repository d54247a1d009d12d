"""A cluster at a tenth of the reference load, for the drills that change it while it trades."""

import csv
import json
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from ..peer.venues import order_breaches, position_breaches, table
from .processes import Failure, free_ports, wait_for
from .stage import Stage

SYMBOLS = 800
ORDERS_PER_SECOND = 300
TICKS_PER_SECOND = 200_000
KINDS = ("MarketMaker", "Momentum", "PairsHedger", "MarketMaker")
# R4's aim for a planned restart.
LONGEST_WAIT_MS = 100
# `maintenance begin` refuses until the other site has been steady for some seconds.
REFUSALS_S = 20


@dataclass(frozen=True)
class Size:
    strategies: int
    orders_per_second: int
    fix_ticks_per_second: int
    timeout_ms: int
    warm_up_s: int


TENTH = Size(40, ORDERS_PER_SECOND, 20_000, 40, 15)
# For a machine that is busy with other work, where no delay is judged.
SMALL = Size(8, 100, 1_000, 1_000, 2)

CLUSTER = """
data = "{directory}/data"
archive = "{directory}/archive"
base_port = {port}
cluster = {{ lanes = 2, failure_timeout = "{timeout_ms}ms", segment_size = "16MB", snapshot_interval = "10s" }}
north = {{ logs = ["127.0.0.1"], workers = ["127.0.0.1"] }}
south = {{ logs = ["127.0.0.1"], workers = ["127.0.0.1"] }}
witness = {{ host = "127.0.0.1" }}
"""

EXCHANGE = 'exchange = { host = "127.0.0.1", market = "market.toml" }\n'

MARKET = f"""
duration = "10h"
[market]
symbols = {SYMBOLS}
zipf = 1.0
rates = [{{ from = "0s", ticks_per_second = {TICKS_PER_SECOND}, orders_per_second = {ORDERS_PER_SECOND} }}]
[[strategies]]
kind = "twap"
"""

VENUE = """
[venues.broker]
kind = "fix"
host = "127.0.0.1"
port = {port}
target = "VENUE"
logins = ["ORDERS1", "ORDERS2"]
data_logins = ["DATA1", "DATA2"]
heartbeat = "1s"
symbols = {symbols}
"""

GROUP = """
[[groups]]
name = "firm"
strategies = ["*"]
max_gross = 100_000_000_000
"""

STRATEGY = """
[[strategies]]
name = "s{number}"
jar = "{release}/examples/twinlane-examples.jar"
class = "dev.twinlane.examples.{kind}"
symbols = {symbols}
home = "{home}"
parameters = {{ orders_per_second = {rate} }}
"""


class Firm(Stage):
    def __init__(self, directory: Path, release: Path, size: Size) -> None:
        super().__init__(directory)
        self.release = release
        self.size = size
        self.launcher = str(release / "twinlane")
        self.steps: list[tuple[datetime, str]] = []

    def open(self, fix: bool) -> None:
        port = free_ports(31)
        names = [f"S{symbol}" for symbol in range(SYMBOLS)]
        toml = CLUSTER.format(directory=self.directory, port=port + 3, timeout_ms=self.size.timeout_ms)
        toml += VENUE.format(port=port, symbols=names) if fix else EXCHANGE
        count = self.size.strategies
        fleet = "".join(
            STRATEGY.format(
                number=number,
                release=self.release,
                kind=KINDS[number % len(KINDS)],
                symbols=names[number::count],
                home="north" if number < count // 2 else "south",
                rate=self.size.orders_per_second / count,
            )
            for number in range(count)
        )
        for name, text in (("cluster", toml), ("market", MARKET), ("fleet", GROUP + fleet)):
            (self.directory / f"{name}.toml").write_text(text)
        self.configure()
        if fix:
            venue = f"lab venue --cluster {self.cluster} --out {self.directory}/venue"
            venue += f" --ticks-per-second={self.size.fix_ticks_per_second}"
            self.children.start("venue", [self.launcher, *venue.split()])
        self.start(*self.nodes())
        self.await_status("no strategy is deployed")
        self.run(f"apply {self.directory}/fleet.toml --yes", quiet=True)
        self.run("open-market")
        self.await_ready()
        self.children.start("reader", [self.launcher, "export", "fills", "--follow", "--cluster", str(self.cluster)])
        time.sleep(self.size.warm_up_s)  # The first start's cold code is no part of a drill.
        self.step("calm")

    def configure(self, *edits: tuple[str, str]) -> None:
        file = self.directory / "cluster.toml"
        for old, new in edits:
            file.write_text(file.read_text().replace(old, new))
        self.run(f"cluster configure {file}")

    def await_status(self, words: str) -> None:
        wait_for(words, lambda: words in self.run("status", codes=(0, 1), quiet=True))

    def await_ready(self) -> None:
        self.await_status(f"), {self.size.strategies} with a ready standby")

    def step(self, what: str) -> None:
        self.steps.append((datetime.now(UTC), what))
        self.say(f"{self.steps[-1][0]:%T.%f} {what}")

    def restart(self, nodes: Iterable[str]) -> None:
        """Restarts nodes one at a time, as the manual says, with the present launcher."""
        for node in nodes:
            trades = not node.endswith(".desk")
            if trades:
                self.step(f"begin {node}")
                self.begin_maintenance(node)
            self.step(f"restart {node}")
            self.kill(node)
            self.start(node)
            if trades:
                self.step(f"end {node}")
                self.run(f"maintenance end {node}")
            else:
                time.sleep(5)

    def begin_maintenance(self, node: str) -> None:
        line = f"maintenance begin {node}"
        wait_for(line, lambda: f"{node} is safe to stop" in self.run(line, codes=(0, 1)), REFUSALS_S)

    def judge(self) -> tuple[str, Counter[str]]:
        """Closes the market and checks the record. Returns its figures, and what was late since the first step."""
        self.await_ready()
        wait_for("agreed hashes", lambda: self.hashes() == ["agree"] * self.size.strategies)
        if "HashMismatch" in self.run("alerts", codes=(0, 1)):
            raise Failure("two replicas have differed")
        self.step("close")
        self.run("close-market")
        self.await_last_orders()
        time.sleep(3)
        orders = self.export("orders")
        if len({order["order_id"] for order in orders}) < len(orders):
            raise Failure("an order ID was used twice")
        if "venue" in self.children.running:
            self.compare_with_the_venue(orders)
        waits_ms: list[float] = []
        late: Counter[str] = Counter()
        slowest: dict[str, tuple[float, datetime]] = {}
        for order in orders:
            caused, ended = (datetime.fromisoformat(order[column]) for column in ("cause_time", "outcome_time"))
            step = next((what for at, what in reversed(self.steps) if at <= caused), "close")
            if step != "close":
                waits_ms.append((ended - caused) / timedelta(milliseconds=1))
                slowest[step] = max(slowest.get(step, (0, caused)), (waits_ms[-1], caused))
                if order["outcome"] == "cancelled-unsent":
                    late[f"expired at {caused:%T} in {step}"] += 1
                elif waits_ms[-1] > LONGEST_WAIT_MS:
                    late[f"late at {caused:%T} in {step}"] += 1
        for step, (wait_ms, caused) in sorted(slowest.items(), key=lambda item: item[1], reverse=True):
            self.say(f"WAITED {wait_ms:.1f} ms from {caused:%T.%f} in {step}")
        waits_ms.sort()
        figures = (
            f"{len(waits_ms)} requests waited {waits_ms[len(waits_ms) // 2]:.1f} ms at the median,"
            f" {waits_ms[len(waits_ms) * 99 // 100]:.1f} ms at p99 and {waits_ms[-1]:.1f} ms at most"
        )
        return figures, late

    def hashes(self) -> list[str]:
        """Leaves out what a move left behind, which is listed until its expired intents are acknowledged."""
        answer = self.run("strategies --json", codes=(0, 1), quiet=True)
        listed = json.JSONDecoder().raw_decode(answer)[0]["strategies"] if answer.startswith("{") else []
        return [one["hashes"] for one in listed if one["state"] != "retired"]

    def await_last_orders(self) -> None:
        wait_for("the last orders", lambda: '"orderId"' not in self.run("orders --json", codes=(0, 1), quiet=True))

    def compare_with_the_venue(self, orders: list[dict[str, str]]) -> None:
        """P1 to P3 and P8. The venue writes its record as it stops."""
        positions = json.loads(self.run("positions --json", quiet=True))["positions"]
        venue = self.children.running.pop("venue")
        venue.terminate()
        venue.wait()
        taken, book = ({"broker": table(self.directory / "venue" / name)} for name in ("exchange.csv", "book.csv"))
        if breaches := [*order_breaches(taken, orders), *position_breaches(book, orders, positions)]:
            raise Failure("\n".join(breaches[:10]))
        if not taken["broker"]:
            raise Failure("the venue took no order")

    def books(self) -> set[str]:
        return set(self.run("positions", quiet=True).splitlines())

    def export(self, what: str) -> list[dict[str, str]]:
        file = self.directory / "export.csv"
        self.run(f"export {what} --out {file}")
        with open(file, newline="") as rows:
            return list(csv.DictReader(rows))
