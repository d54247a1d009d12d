"""A basket, a target book and a market maker trade under a firm's limit while their site is lost.

Exit code 0: all held. 1: not.
"""

from __future__ import annotations

import contextlib
import json
import random
import sys
import time
from collections import Counter
from decimal import Decimal
from pathlib import Path

from ..audit.faults import SITES, covers
from ..audit.operators import TWINLANE
from .cluster import PATIENCE_S, Cluster, examples
from .instruments import basket_breaches, book_breaches, venues_fills
from .storm import play_a_seed
from .venues import order_breaches, table

SYMBOLS = [f"N{number}" for number in range(501)]
VENUE = """
[venues.a]
kind = "fix"
host = "127.0.0.1"
port = {port}
target = "VENUE"
logins = ["ORDERS1", "ORDERS2"]
data_logins = ["DATA1", "DATA2"]
heartbeat = "1s"
self_trade_tag = 7928
symbols = {symbols}
"""
STRATEGIES = {
    "basket": ("BasketTrader", SYMBOLS, ["every=1s", "rounds=1000"]),
    "book": ("TargetBook", SYMBOLS[:20], []),
    "maker": ("SkewMaker", SYMBOLS[10:50], ["half_spread_ticks=1"]),
}


def _fills(cluster: Cluster) -> Counter[str]:
    return Counter(fill["strategy"] for fill in cluster.export("fills"))


def _trade(cluster: Cluster, rng: random.Random, when: str) -> None:
    """Publishes targets, and waits until they are held and each has filled in as many symbols anew."""
    before, deadline = _fills(cluster), time.monotonic() + PATIENCE_S
    targets = {symbol: rng.choice([-1, 1]) * rng.randrange(1, 500) for symbol in SYMBOLS[:20]}
    signal = [f"{symbol}={shares}" for symbol, shares in targets.items()]
    cluster.run("signal", "book", *signal, "--credentials", cluster.out / "research")
    while True:
        rows = json.loads(cluster.run("positions", "book", "--json"))["positions"]
        new = _fills(cluster) - before
        held = {row["symbol"]: row["quantity"] for row in rows}
        if held == targets and all(new[name] >= len(STRATEGIES[name][1]) for name in STRATEGIES):
            print(f"{when}, the book holds its targets, and the new fills are {dict(new)}.")
            return
        if time.monotonic() > deadline:
            raise RuntimeError(f"{when}, the fills are {dict(new)}, and the book holds {held}")


def _play(out: Path, port: int, seed: int) -> list[str]:
    rng = random.Random(f"firm {seed}")
    home = rng.choice(SITES)
    venue = VENUE.format(port=port + 100, symbols=SYMBOLS)
    with contextlib.closing(Cluster(out, port, venue)) as cluster:
        role = "--role", "publisher", "--strategies", "book"
        (out / "research").write_text(cluster.run("user", "add", "research", *role), "utf-8")
        # The basket waits for a price of even the quietest symbol.
        market = f"--cluster={out}/cluster", f"--out={out}/a", "--ticks-per-second=5000"
        cluster.spawn("a", [TWINLANE, "lab", "venue", *market])
        for node in cluster.nodes:
            cluster.start(node)
        for name, (kind, symbols, parameters) in STRATEGIES.items():
            cluster.run(
                "deploy", "--jar", examples(), "--class", f"dev.twinlane.examples.{kind}",
                "--name", name, "--home", home, "--symbols", ",".join(symbols),
                *(f"--param={parameter}" for parameter in parameters),
            )  # fmt: skip
        cluster.run("set-group", "firm", "--strategies", "*", "--max-gross", "500000000")
        cluster.run("open-market")
        cluster.run("status")
        _trade(cluster, rng, "With both sites")
        time.sleep(rng.random())
        for node in [node for node in cluster.nodes if covers(home, node)]:
            cluster.kill(node)
        _trade(cluster, rng, f"Without {home}")
        cluster.run("close-market")
        time.sleep(2)
        orders, fills = cluster.export("orders"), cluster.export("fills")
        listing = json.loads(cluster.run("positions", "--json"), parse_float=Decimal)
        cluster.processes["a"].terminate()
        cluster.processes.pop("a").wait()
    taken, made = table(out / "a/exchange.csv"), venues_fills(out / "a/store")
    print(f"{len(orders):,} intents gave {len(made):,} fills.")
    return [*order_breaches({"a": taken}, orders)] or [
        *book_breaches(made, orders, fills, listing["positions"]),
        *basket_breaches(taken, orders),
    ]


if __name__ == "__main__":
    sys.exit(play_a_seed("firm", __doc__, _play))
