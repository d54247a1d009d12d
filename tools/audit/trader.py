"""Sends orders by hand to a running lab, and records every answer."""

from __future__ import annotations

import json
import random
import subprocess
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from .faults import SITES
from .operators import await_open, call
from .publishers import PATIENCE_S

TICKETS = "manual.jsonl"
MOST_PAUSE_S = 0.1
# The terms of these strategies' orders have meanings that other checks read.
SPARED = ("Probe", "Rogue")


@dataclass(frozen=True)
class Ticket:
    """One request for a market order. Its quantity is its key, and so tells it from all others."""

    strategy: str
    quantity: int
    code: int
    answer: str


def trade(close: float, lab: subprocess.Popen[bytes], directory: Path) -> None:
    """Repeats each order until it is answered, and some of them again after that."""
    if (opened := await_open(lab, directory)) is None:
        return
    credentials = (directory / "credentials").read_text(encoding="utf-8").strip()

    def ask(route: str, body: object) -> tuple[int, str]:
        desk, wait = f"{random.choice(SITES)}.desk", random.choice(PATIENCE_S)
        return call(directory, desk, route, body, credentials, wait)

    tickets: list[Ticket] = []
    held: list[dict[str, str]] = []
    quantity, settled = 0, True
    while lab.poll() is None and time.monotonic() < opened + close:
        time.sleep(random.uniform(0, MOST_PAUSE_S))
        if len({row["strategy"] for row in held}) < 3:
            code, answer = ask("positions", None)
            rows = json.loads(answer)["positions"] if code == 0 else ()
            held = [row for row in rows if not row["strategy"].startswith(SPARED)]
            continue
        if settled:
            quantity, row, side = quantity + 1, random.choice(held), random.choice(["buy", "sell"])
        order = {"strategy": row["strategy"], "symbol": row["symbol"], "side": side, "market": True}
        order |= {"quantity": quantity, "key": str(quantity), "timeoutSeconds": 1}
        tickets.append(Ticket(row["strategy"], quantity, *ask("order", order)))
        settled = tickets[-1].code != 1 and random.random() < 0.8
    lines = (json.dumps(asdict(ticket)) + "\n" for ticket in tickets)
    (directory / TICKETS).write_text("".join(lines), encoding="utf-8")
