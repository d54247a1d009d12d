"""A lab scenario, and its TOML form."""

from __future__ import annotations

import json
import math
import random
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from .faults import Fault
from .operators import Step
from .recording import Recording

Table = Mapping[str, Any]

KINDS = ("market-maker", "momentum", "pairs-hedger", "twap")
AT_A_FIX_VENUE = ("kill", "reboot", "pause", "stutter", "isolate", "cut", "delay", "hiccup")
AMOUNT_KEYS = {
    **dict.fromkeys(("delay", "hiccup", "slow-disk", "stutter"), "add"),
    "clock-jump": "by",
    "rollback": "copy_at",
}


@dataclass(frozen=True)
class Scenario:
    name: str
    seed: int
    duration: float
    tables: Mapping[str, Table]
    strategies: Sequence[Table]
    faults: Sequence[Fault]
    # Seconds added to the market, for a machine that is slow to start processes.
    grace: float = 0
    # The commands of each operator.
    shifts: Sequence[Sequence[Step]] = ()
    days: int = 1
    night: float = 0
    # What its lab is given, where several share a machine.
    cores: int = 8
    recording: Recording | None = None
    trades_by_hand: bool = False
    # How often it must have exercised something, by the names of `checker.hazards`.
    least: Mapping[str, int] = field(default_factory=dict)
    # The known issue for which it fails, and a pattern for the whole of that breach of P9.
    known_issue: tuple[str, str] | None = None

    def names(self) -> list[str]:
        labels = (g.get("kind") or g["class"] for g in self.strategies for _ in range(g["count"]))
        return [f"{label}-{number}" for number, label in enumerate(labels)]

    def at_a_fix_venue(self) -> Scenario:
        """Leaves out what that venue cannot play, and adds time to resume after a slow takeover."""
        exchange = {"feed": "venue", **self.tables.get("exchange", {}), "protocol": "fix"}
        tables = {**self.tables, "exchange": exchange}
        faults = [f for f in self.faults if f.target != "exchange" or f.do in AT_A_FIX_VENUE]
        return replace(self, tables=tables, faults=faults, days=1, grace=self.grace + 4)

    def with_drawn_offers(self) -> Scenario:
        """Its seed decides what the FIX venue offers against a silent site."""
        rng = random.Random(f"offers {self.seed}")
        offers: dict[str, str | bool] = {"takeover": rng.choice(["busy", "evicts"])}
        offers |= {key: rng.random() < 0.5 for key in ("cross_cancel", "drop_copy")}
        return replace(self, tables={**self.tables, "exchange": {**self.tables["exchange"], **offers}})

    def with_surprises(self) -> Scenario:
        """The venue busts, corrects and restates."""
        exchange = {**self.tables.get("exchange", {}), "surprise_ratio": 0.05}
        return replace(self, tables={**self.tables, "exchange": exchange})

    def recorded(self) -> Scenario:
        """Plays a market of the same shape from a file, by which the probes' ticks are judged."""
        market = self.tables["market"]
        day = (self.duration + self.grace - (self.days - 1) * self.night) / self.days
        ticks = tuple(rate["ticks_per_second"] for rate in market["rates"])
        orders = sum(rate["orders_per_second"] for rate in market["rates"]) // len(ticks)
        recording = Recording(self.seed, day, market["symbols"], market.get("zipf", 1), ticks)
        played = {"file": f"{self.name}.csv", "orders_per_second": orders}
        return replace(self, tables={**self.tables, "market": played}, recording=recording)

    def by_itch(self) -> Scenario:
        """The ticks come through the feed handlers, which the lab feeds for one day."""
        exchange = {**self.tables.get("exchange", {}), "feed": "moldudp64"}
        return replace(self, tables={**self.tables, "exchange": exchange}, days=1)

    def probes(self) -> list[str]:
        return [name for name in self.names() if name.startswith("Probe")]

    def toml(self) -> str:
        top = {"name": self.name, "seed": self.seed, "duration": millis(self.duration + self.grace)}
        top |= {"days": self.days, "night": millis(self.night)} if self.days > 1 else {}
        sections = [("", top), *((f"[{name}]\n", table) for name, table in self.tables.items())]
        sections += [("[[strategies]]\n", table) for table in self.strategies]
        sections += [("[[faults]]\n", _fault_table(fault)) for fault in self.faults]
        return "\n".join(
            header + "".join(f"{key} = {_value(value)}\n" for key, value in table.items())
            for header, table in sections
        )


def millis(seconds: float) -> str:
    return f"{round(seconds * 1000)}ms"


def under_load(
    name: str,
    seed: int,
    duration: float,
    workers: int,
    faults: Sequence[Fault],
    cluster: Table,
    peak_ticks_per_second: int,
    calendar: tuple[int, float] = (1, 0),
) -> Scenario:
    """Draws uneven traffic for the faults, with files so small that the log is trimmed.

    The calendar is the number of days, and the length of a night.
    """
    days, night = calendar
    day = (duration - (days - 1) * night) / days
    rng = random.Random(f"load {seed}")
    strategies: list[Table] = [
        {
            "kind": kind,
            "count": 2 * rng.randint(1, workers + 1),
            "symbols": rng.randint(4, 12),
            "hot_symbols": 2,
            "state": rng.choice(["64KB", "1MB", "4MB"]),
        }
        for kind in KINDS
    ]
    count = sum(group["count"] for group in strategies)
    rates = [
        {
            "from": millis(day * step / 4),
            "ticks_per_second": round(peak_ticks_per_second * share),
            "orders_per_second": count * rng.randint(15, 50),
        }
        for step, share in enumerate(rng.sample([0.2, 0.4, 0.7, 1.0], 4))
    ]
    tables: dict[str, Table] = {
        "cluster": {
            "workers_per_site": workers,
            "segment_size": "1MB",
            "log_memory": rng.choice(["1MB", "8MB"]),
            "snapshot_interval": rng.choice(["1s", "2s", "3s"]),
            **cluster,
        },
        "links": {"jitter": rng.choice(["0ms", "0ms", "1ms"]), "spin": False},
        "market": {
            "symbols": rng.choice([20, 40, 80]),
            "zipf": rng.choice([0.8, 1.0, 1.2]),
            "rates": rates,
            "bursts": {"every": "1s", "for": "50ms", "factor": rng.randint(2, 5)},
            "reshuffle_every": "5s",
        },
        "exchange": {
            "report_delay": rng.choice(["0ms", "0ms", "20ms", "200ms"]),
            "reject_ratio": 0.01,
        },
    }
    return Scenario(name, seed, duration, tables, strategies, faults, days=days, night=night)


def _fault_table(fault: Fault) -> Table:
    table: dict[str, Any] = {"at": millis(fault.start), "do": fault.do, "target": fault.target}
    if fault.end != math.inf:
        table["for"] = millis(fault.end - fault.start)
    optional = {"peer": fault.peer, "keep": fault.keep, "one_way": fault.one_way}
    table.update({key: value for key, value in optional.items() if value})
    if fault.every:
        table["every"] = millis(fault.every)
    if fault.do in AMOUNT_KEYS:
        table[AMOUNT_KEYS[fault.do]] = millis(fault.amount)
    elif fault.do == "slow":
        table["factor"] = fault.amount
    return table


def _value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {_value(item)}" for key, item in value.items()) + " }"
    if isinstance(value, (list, tuple)):
        return "[" + ", ".join(_value(item) for item in value) + "]"
    return json.dumps(value)
