"""Trades contracts and baskets under faults, with a split and a change of lanes in the night.

Exit code 0: all held. 1: not.
"""

from __future__ import annotations

import contextlib
import json
import random
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

from ..audit.faults import SITES, covers
from ..audit.operators import TWINLANE
from .cluster import Cluster, examples
from .storm import PARTS, play_a_seed, strike
from .venues import order_breaches, table
from .verdict import Rows

DAY_S = 15
SHARES = [f"S{number}" for number in range(40)]
MULTIPLIERS = {"BOND": 1000, "SPREAD": 50}
SPLIT, RATIO = "S1", 3
VENUE = """
[venues.a]
kind = "fix"
host = "127.0.0.1"
port = {port}
target = "VENUE"
logins = ["ORDERS1", "ORDERS2"]
data_logins = ["DATA1", "DATA2"]
heartbeat = "1s"
symbols = {symbols}
listings = [
  {{ name = "BOND", tick_size = 0.015625, multiplier = {BOND} }},
  {{ name = "SPREAD", multiplier = {SPREAD}, negative_prices = true }},
]
"""
STRATEGIES = {
    "basket": ("BasketTrader", [*SHARES, *MULTIPLIERS], ["every=500ms", "rounds=1000"]),
    "maker": ("SkewMaker", [SPLIT, *MULTIPLIERS], ["lots=3", "limit_lots=30", "half_spread_ticks=1"]),
}


def _amid_a_loss(cluster: Cluster, rng: random.Random, *words: str) -> None:
    """Kills a site while a command runs, and then repeats the command as the manual says."""
    site = rng.choice(SITES)
    nodes = [node for node in cluster.nodes if covers(site, node)]
    with ThreadPoolExecutor() as pool:
        first = pool.submit(cluster.ask, *words)
        time.sleep(rng.uniform(0.4, 1.2))
        for node in nodes:
            cluster.kill(node)
        for node in nodes:
            cluster.start(node)
    print(f"{site} is killed during {words[0]}, which exits with {first.result().returncode}.")
    cluster.run("status")
    cluster.run(*words)


def _trade_a_day(cluster: Cluster, seed: int) -> None:
    cluster.run("open-market")
    time.sleep(2)
    strike(cluster, PARTS, 1 / 3, seed, DAY_S)
    cluster.run("status")
    cluster.run("close-market")
    time.sleep(2)


def venues_fills(store: Path) -> Rows:
    """Reads the reports that the venue's FIX engine has stored, with their prices as text."""
    texts = (text for f in store.glob("*.body") for text in f.read_text("latin-1").split("8=FIX."))
    messages = (dict(part.partition("=")[::2] for part in text.split("\x01")) for text in texts)
    return [message for message in messages if message.get("150") == "F"]


def book_breaches(made: Rows, orders: Rows, fills: Rows, positions: Rows) -> Iterator[str]:
    told = Counter((int(fill["quantity"]), Decimal(fill["price"])) for fill in fills)
    if told != Counter((int(fill["32"]), Decimal(fill["31"])) for fill in made):
        yield "T7: the exported fills do not have the venue's quantities and prices"
    saved = {order["order_id"]: order for order in orders}
    held: Counter[tuple[str, str]] = Counter()
    paid: dict[tuple[str, str], Decimal] = defaultdict(Decimal)
    for fill in made:
        order = saved[fill["11"]]
        key = order["strategy"], fill["55"]
        bought = int(fill["32"]) * (1 if fill["54"] == "1" else -1)
        held[key] += bought * (RATIO if (fill["55"], order["day"]) == (SPLIT, "1") else 1)
        paid[key] += bought * Decimal(fill["31"]) * MULTIPLIERS.get(fill["55"], 1)
    for row in positions:
        held[row["strategy"], row["symbol"]] -= row["quantity"]
        paid[row["strategy"], row["symbol"]] -= row["cost"] - row["realizedPnl"]
    yield from (f"P8, N2: the position of {key} is off by {n}" for key, n in held.items() if n)
    yield from (f"N1: the money of {key} is off by {sum_}" for key, sum_ in paid.items() if sum_)


def basket_breaches(taken: Rows, orders: Rows) -> Iterator[str]:
    arrived = {row["order_id"] for row in taken}
    fates: dict[str, set[bool]] = defaultdict(set)
    for order in (order for order in orders if order["strategy"] == "basket"):
        fates[order["position"]].add(order["order_id"] in arrived)
    yield from (f"N3: the venue has part of the basket at {at}" for at in fates if len(fates[at]) > 1)


def _play(out: Path, port: int, seed: int) -> list[str]:
    rng = random.Random(f"instruments {seed}")
    venue = VENUE.format(port=port + 100, symbols=[*SHARES, *MULTIPLIERS], **MULTIPLIERS)
    with contextlib.closing(Cluster(out, port, venue)) as cluster:
        cluster.spawn("a", [TWINLANE, "lab", "venue", f"--cluster={out}/cluster", f"--out={out}/a"])
        for node in cluster.nodes:
            cluster.start(node)
        for name, (kind, symbols, parameters) in STRATEGIES.items():
            cluster.run(
                "deploy", "--jar", examples(), "--class", f"dev.twinlane.examples.{kind}",
                "--name", name, "--home", "north", "--symbols", ",".join(symbols),
                *(f"--param={parameter}" for parameter in parameters),
            )  # fmt: skip
        _trade_a_day(cluster, seed)
        _amid_a_loss(cluster, rng, "symbol", "split", SPLIT, f"{RATIO}:1")
        _amid_a_loss(cluster, rng, "move", "maker", "--lane", "1")
        _trade_a_day(cluster, -seed)
        orders, fills = cluster.export("orders"), cluster.export("fills")
        listing = json.loads(cluster.run("positions", "--json"), parse_float=Decimal)
        cluster.processes["a"].terminate()
        cluster.processes.pop("a").wait()
    taken, made = table(out / "a/exchange.csv"), venues_fills(out / "a/store")
    below = sum(Decimal(fill["31"]) <= 0 for fill in made)
    print(f"{len(orders):,} intents gave {len(made):,} fills, {below:,} of them at 0 or less.")
    traded = {(fill["strategy"], fill["symbol"], fill["day"]) for fill in fills}
    due = {(name, s, day) for name in STRATEGIES for s in (SPLIT, *MULTIPLIERS) for day in "12"}
    return [*order_breaches({"a": taken}, orders)] or [
        *book_breaches(made, orders, fills, listing["positions"]),
        *basket_breaches(taken, orders),
        *(f"{name} had no fill in {symbol} on day {day}" for name, symbol, day in due - traded),
    ]


if __name__ == "__main__":
    sys.exit(play_a_seed("instruments", __doc__, _play))
