"""Trades with the settings of docs/brokers.md, at mocks of those venues' rules, through the loss of
each site. Exit code 0: all held. 1: not."""

from __future__ import annotations

import argparse
import contextlib
import json
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from ..audit.operators import TWINLANE
from .cluster import Cluster, examples
from .mock import Mock, Rules

MANUAL = TWINLANE.parent / "docs/brokers.md"
ORDER = {"11": "", "38": "", "54": "1 2", "55": ""}
RULES = {
    "alpaca": Rules(
        "FIX.4.2",
        "ALPACA",
        range(30, 31),
        {
            "D": ORDER | {"59": "0 1 2 3 4 7"},
            "DG": {"21": "1", "40": "1 2 3 4 5 B"},
            "DFG": {"1": "", "54": "1 2", "55": "", "60": ""},
            "FG": {"41": ""},
        },
        supported="DFG",
    ),
    "cde": Rules(
        "FIX.4.4",
        "COIND",
        range(5, 301),
        {"D": ORDER | {"1": "", "40": "", "60": "", "167": "FUT"}, "ADFGV": {"50": "", "57": "PROD TEST"}},
        reports_on_every_gateway=True,
    ),
    "pmx": Rules(
        "FIXT.1.1",
        "PMX_FIRM",
        range(30, 31),
        {"A": {"1137": "9"}, "D": ORDER | {"40": "2 3 4 K", "460": ""}, "DFG": {"50": "", "55": ""}},
        forbidden_on_logon=("50",),
    ),
}
SYMBOLS = {"alpaca": "SPY", "cde": "EUM27", "pmx": "EVENT1"}
RESUME_S = 30.0


def settings(first_port: int) -> tuple[str, dict[str, list[int]]]:
    """Returns the manual's examples with their addresses on this machine, and each one's ports."""
    local: dict[str, int] = {}

    def port_of(address: str) -> int:
        return local.setdefault(address, first_port + len(local))

    text = "".join(re.findall(r"```toml\n(.*?)```", MANUAL.read_text("utf-8"), re.DOTALL))
    text = re.sub(
        r'host = "(.*)"\nport = (\d+)',
        lambda found: f'host = "127.0.0.1"\nport = {port_of(f"{found[1]}:{found[2]}")}',
        text,
    )
    text = re.sub(r"[\w.]+\.example:\d+", lambda found: f"127.0.0.1:{port_of(found[0])}", text)
    # Alpaca has no market data, so it borrows the prices of the first venue that has.
    text = text.replace('["EUM27"]', '["EUM27", "SPY"]')
    return text, {name: [port for at, port in local.items() if f".{name}." in at] for name in RULES}


def await_trading(mocks: dict[str, Mock], when: str) -> None:
    known = {name: len(mock.taken) for name, mock in mocks.items()}
    deadline = time.monotonic() + RESUME_S
    while idle := [name for name, mock in mocks.items() if len(mock.taken) < known[name] + 30]:
        if time.monotonic() > deadline:
            raise RuntimeError(f"{', '.join(idle)} got too few orders {when}")
        time.sleep(0.2)
    print(f"Each venue gets orders {when}.", flush=True)


def breaches(cluster: Cluster, mocks: dict[str, Mock]) -> Iterator[str]:
    positions = json.loads(cluster.run("positions", "--json"))["positions"]
    for name, mock in mocks.items():
        counts = Counter(request["11"] for request in mock.taken)
        booked = sum(row["quantity"] for row in positions if row["strategy"] == name)
        print(f"{name} took {len(mock.taken)} requests, and holds {mock.position}.")
        yield from (f"{name}: {breach}" for breach in sorted(mock.breaches))
        yield from (f"{name} took {order} {n} times" for order, n in counts.items() if n > 1)
        yield from (f"{order} still rests at {name}" for order in mock.resting)
        if booked != mock.position:
            yield f"the books hold {booked} at {name}"


def play(out: Path, port: int) -> list[str]:
    out.mkdir(parents=True)
    text, ports = settings(port + 50)
    mocks = {name: Mock(rules, ports[name]) for name, rules in RULES.items()}
    with contextlib.closing(Cluster(out, port, text)) as cluster:
        for node in cluster.nodes:
            cluster.start(node)
        for name, symbol in SYMBOLS.items():
            cluster.run(
                "deploy", "--jar", examples(), "--class", "dev.twinlane.examples.MarketMaker",
                "--name", name, "--home", "north", "--symbols", symbol,
                "--param", "orders_per_second=0:20",
            )  # fmt: skip
        cluster.run("open-market")
        await_trading(mocks, "after the open")
        for site in ("north", "south"):
            cluster.run("status")
            nodes = [node for node in cluster.nodes if node.startswith(site)]
            for node in nodes:
                cluster.kill(node)
            await_trading(mocks, f"without {site}")
            for node in nodes:
                cluster.start(node)
        cluster.run("halt", "--all", "--cancel-orders")
        cluster.run("close-market")
        time.sleep(2)
        return list(breaches(cluster, mocks))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.peer.brokers", description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new directory for the run")
    parser.add_argument("--port", type=int, default=7400, help="the run uses 60 ports from here")
    options = parser.parse_args()
    try:
        found = play(options.out.resolve(), options.port)
    except (RuntimeError, subprocess.TimeoutExpired) as stuck:
        found = [str(stuck)]
    print("\n".join(found[:20]) or "Every rule was kept, and no order was lost or repeated.")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
