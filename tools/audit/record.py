"""Reads what a lab run left: what the exchange received, and what the log saved."""

from __future__ import annotations

import csv
import json
import math
from dataclasses import dataclass
from pathlib import Path

from .faults import Fault

Row = dict[str, str]

TAKEN = ("accepted", "rejected")
_NEVER_NS = 2**63 - 1


def seconds(nanoseconds: str | int) -> float:
    return int(nanoseconds) / 1e9


@dataclass
class Record:
    duration: float
    faults: list[Fault]
    # Each strategy's worker number, which is the same at both sites.
    workers: dict[str, str]
    exchange: list[Row]
    intents: list[Row]
    hashes: list[Row]
    positions: list[Row]
    status: list[Row]
    # The most seconds that restarted nodes may take to answer before their time to resume counts.
    grace: float = 0

    def orders(self) -> list[Row]:
        return [row for row in self.exchange if row["event"] == "order"]

    def taken(self) -> list[Row]:
        return [row for row in self.orders() if row["result"] in TAKEN]

    def sender(self, order: Row) -> str:
        return f"{order['site']}.worker{self.workers[order['strategy']]}"


def read(directory: Path, grace: float) -> Record:
    """Raises OSError, KeyError or ValueError if a file is missing or malformed."""

    def rows(name: str) -> list[Row]:
        with open(directory / f"{name}.csv", encoding="utf-8-sig", newline="") as file:
            return list(csv.DictReader(file, restval=""))

    # faults.csv has no column for a fault's direction, spared links or delay.
    run = json.loads((directory / "run.json").read_text(encoding="utf-8"))["run"]
    faults = [
        Fault(
            f["action"],
            f["target"],
            seconds(f["start_ns"]),
            math.inf if f["end_ns"] == _NEVER_NS else seconds(f["end_ns"]),
            f["peer"],
            tuple(f["keep"]),
            f["one_way"],
            seconds(f["add_ns"]),
        )
        for f in run["faults"]
    ]
    starts = [r for r in rows("faults") if r["phase"] == "start"]
    listed = sorted((seconds(r["time_ns"]), r["do"], r["target"]) for r in starts)
    if listed != sorted((f.start, f.do, f.target) for f in faults):
        raise ValueError("faults.csv and run.json list different faults")
    return Record(
        seconds(run["duration_ns"]),
        faults,
        {row["strategy"]: row["worker"] for row in rows("strategies")},
        rows("exchange"),
        rows("intents"),
        rows("hashes"),
        rows("positions"),
        rows("status"),
        grace,
    )
