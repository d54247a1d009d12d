"""Reads what a lab run left: what the exchange received, and what the log saved."""

from __future__ import annotations

import csv
import json
import math
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property, wraps
from pathlib import Path
from typing import Any, TypeVar

from . import recording, wire
from .faults import ALLOWANCE_S, Fault, merged
from .inquiry import FILLS, FINAL, STORY
from .operators import COMMANDS, EXPORT, OPENED, Command
from .publishers import SIGNALS, Attempt
from .trader import TICKETS, Ticket
from .watcher import ANSWERS, LOOKS, STREAMED, Answer, Look

Row = dict[str, str]
T = TypeVar("T")

TAKEN = ("accepted", "rejected")
PRICE_UNIT = 10_000
TIMEOUTS_PER_FAILOVER = 4
_NEVER_NS = 2**63 - 1
_CHANGE = re.compile(r"(\S+): change (\d+) \((\w+)\) by (\S+)(?: via \S+)? at position (\d+)\n")
_HOLD = re.compile(
    r"/(\d+) note: halt of (\S+) (lifted )?at position (\d+) by ([^\s:]+)(?:: (\S+))?\n"
)
_UNSENT = re.compile(r"cancelled unsent: order (\w+)")
_REDUCTION = re.compile(
    r"/(\d+) note: reduce-only of (\S+) (begins|ends) at position (\d+) by (\S+)"
)


def seconds(nanoseconds: str | int) -> float:
    return int(nanoseconds) / 1e9


@dataclass(frozen=True, order=True)
class Change:
    """A change to a strategy, as a log node printed it."""

    strategy: str
    number: int
    action: str
    author: str
    position: int


@dataclass(frozen=True, order=True)
class Hold:
    """A halt or a lifting, as a log node printed it."""

    lane: int
    position: int
    scope: str
    lifts: bool
    user: str
    reason: str


@dataclass(frozen=True, order=True)
class Reduction:
    """The start or end of reduce-only, as a log node printed it."""

    lane: int
    position: int
    scope: str
    on: bool
    author: str


def _unix_ns(time: str) -> int:
    whole, _, fraction = time.removesuffix("Z").partition(".")
    unix = int(datetime.fromisoformat(whole + "+00:00").timestamp())
    return unix * 10**9 + int(fraction.ljust(9, "0"))


@dataclass
class Trail:
    """What `export` and `explain` said. Each export is named after the command that made it."""

    exports: dict[str, list[Row]] = field(default_factory=dict)
    fills: list[Row] = field(default_factory=list)
    stories: dict[str, Any] = field(default_factory=dict)
    open_ns: int = 0

    def seconds(self, time: str) -> float:
        return seconds(_unix_ns(time) - self.open_ns)


@dataclass
class Record:
    duration: float
    faults: list[Fault]
    # Each strategy's first worker's number, which is the same at both sites.
    workers: dict[str, str]
    exchange: list[Row]
    intents: list[Row]
    hashes: list[Row]
    positions: list[Row]
    status: list[Row]
    # The most seconds that restarted nodes may take to answer before their time to resume counts.
    grace: float = 0
    # The log nodes' name for each lane, each strategy's lane, and the worker of each of its epochs.
    logs: tuple[str, ...] = ("log",)
    lanes: dict[str, int] = field(default_factory=dict)
    holders: dict[tuple[str, str], str] = field(default_factory=dict)
    commands: list[Command] = field(default_factory=list)
    changes: set[Change] = field(default_factory=set)
    # How often a worker let a strategy fall behind alone.
    fell_behind: int = 0
    holds: set[Hold] = field(default_factory=set)
    days: list[Row] = field(default_factory=list)
    # The last line of each action in the desks' and the operator's records.
    actions: list[Row] = field(default_factory=list)
    trail: Trail = field(default_factory=Trail)
    name: str = ""
    # By link, such as `north_south`, and the `jitter`.
    round_trips: dict[str, float] = field(default_factory=dict)
    failure_timeout: float = 0.04
    report_delay: float = 0
    looks: list[Look] = field(default_factory=list)
    reductions: set[Reduction] = field(default_factory=set)
    health: list[Row] = field(default_factory=list)
    # From the fresh replay: the site of each epoch, the hash at each checkpoint, each lane's end.
    grants: dict[tuple[str, str], str] = field(default_factory=dict)
    replayed: dict[tuple[str, str], str] = field(default_factory=dict)
    ends: dict[str, int] = field(default_factory=dict)
    # The orders that workers printed as cancelled unsent, or None if some output is missing.
    reported: set[str] | None = None
    # What the desks listed during the run, and each change to what the exchange held.
    answers: list[Answer] = field(default_factory=list)
    book: list[Row] = field(default_factory=list)
    # Whether the venue spoke FIX, and then each logon and logout, and all that was written to it.
    fix: bool = False
    logins: list[Row] = field(default_factory=list)
    writes: list[wire.Write] = field(default_factory=list)
    # The events that a reader of the stream got, if there was one.
    streamed: list[Row] | None = None
    signals: list[Attempt] = field(default_factory=list)
    # A day's ticks, if the audit wrote the market, and whether they came through the feed handlers.
    ticks: list[recording.Tick] = field(default_factory=list)
    itch: bool = False
    tickets: list[Ticket] = field(default_factory=list)
    # At a FIX venue, the order of each cancel and replace, and the gateway's own cancels and trims.
    roots: dict[str, str] = field(default_factory=dict)
    gateways_own: list[Row] = field(default_factory=list)
    # When each process stood still for its JVM.
    pauses: list[Row] = field(default_factory=list)
    # What `once` has worked out, or None for a record that may yet change, as those of tests do.
    derived: dict[object, Any] | None = None

    @cached_property
    def written(self) -> dict[str, list[wire.Write]]:
        """By order ID. A request that the venue skipped may be written again."""
        by_order: dict[str, list[wire.Write]] = {}
        for write in self.writes:
            by_order.setdefault(write.order_id, []).append(write)
        return by_order

    @property
    def failover(self) -> float:
        """How long one may take. Its fence waits its turn among the exchange's reports."""
        return TIMEOUTS_PER_FAILOVER * self.failure_timeout + self.report_delay

    def root(self, request: str) -> str:
        """The order of any request. The gateway's own name it only on the wire."""
        while request not in self.roots and (writes := self.written.get(request)):
            if not writes[-1].former_id:
                break
            request = writes[-1].former_id
        return self.roots.get(request, request)

    def login(self, order_id: str) -> str:
        return self.written[order_id][-1].login if order_id in self.written else ""

    def orders(self) -> list[Row]:
        return [row for row in self.exchange if row["event"] == "order"]

    def taken(self) -> list[Row]:
        return [row for row in self.orders() if row["result"] in TAKEN]

    def rejected_unsent(self) -> set[str]:
        """The changes that the FIX gateway answered by itself. `amendments` judges those."""
        changes = (i for i in self.intents if self.fix and i["kind"] != "new")
        rejected = {intent["order_id"] for intent in changes if intent["outcome"] == "rejected"}
        return rejected - {order["order_id"] for order in self.orders()}

    def gateway(self, site: str) -> str:
        return f"{site}.{self.logs[-1]}"

    def sender(self, order: Row) -> str:
        if self.fix:
            return self.gateway(order["site"])
        strategy = order["strategy"]
        worker = self.holders.get((strategy, order["epoch"]), self.workers[strategy])
        return f"{order['site']}.worker{worker}"

    def log(self, order: Row) -> str:
        return self.logs[-1 if self.fix else self.lanes.get(order["strategy"], 0)]

    def earliest_send(self, order: Row) -> float:
        """The exchange sees only arrivals, so this takes off what faults can have added."""
        if self.fix:
            return self.written[order["order_id"]][-1].earliest
        sender = self.sender(order)
        time, cause = seconds(order["time_ns"]), seconds(order["cause_time_ns"])
        holding = (f for f in self.faults if f.holds_orders_of(sender, cause))
        holds = [(f.start, f.end + ALLOWANCE_S) for f in holding]
        delays = [f for f in self.faults if f.delays_orders_of(sender)]
        added = sum(f.amount for f in delays)
        # A held order may also be delayed, before or after it is held.
        for start, end in reversed(merged(holds)):
            delayed = any(f.start <= time and start <= f.end + added for f in delays)
            if start <= time <= end + (added if delayed else 0):
                time = start
        time -= sum(f.amount for f in delays if f.start <= time <= f.end + added + ALLOWANCE_S)
        return max(time, cause)


def once(derive: Callable[[Record], T]) -> Callable[[Record], T]:
    """Keeps a costly result that several checks need."""

    @wraps(derive)
    def kept(record: Record) -> T:
        known = {} if record.derived is None else record.derived
        if derive not in known:
            known[derive] = derive(record)
        result: T = known[derive]
        return result

    return kept


def read(directory: Path, grace: float) -> Record:
    """Raises OSError, KeyError or ValueError if a file is missing or malformed."""

    def rows(name: str) -> list[Row]:
        return _rows(directory / f"{name}.csv")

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
    lanes, per_site = run["log_nodes"]["lanes"], run["log_nodes"]["per_site"]
    numbers = (1 + lane * per_site // lanes for lane in range(lanes))
    commands = _lines(directory / COMMANDS)
    printed = "\n".join(log.read_text("utf-8", "replace") for log in directory.glob("logs/*.log"))
    changes = _CHANGE.findall(printed) if commands else []
    holds = _HOLD.findall(printed)
    exchange, intents, fix = rows("exchange"), rows("intents"), run.get("fix", False)
    answers = [Answer(**json.loads(line)) for line in _lines(directory / ANSWERS)]
    stream, market = directory / STREAMED, recording.file_of(directory)
    return Record(
        seconds(run["duration_ns"]),
        faults,
        {row["strategy"]: row["worker"] for row in rows("strategies")},
        [row for row in exchange if row["event"] != "cancel-all"],
        intents,
        rows("hashes"),
        rows("positions"),
        rows("status"),
        grace,
        tuple("log" if number == 1 else f"log{number}" for number in numbers),
        {row["strategy"]: int(row["lane"]) for row in rows("strategies")},
        {(row["strategy"], row["epoch"]): row["worker"] for row in rows("grants")},
        [Command(**json.loads(line)) for line in commands],
        {Change(s, int(n), action, by, int(at)) for s, n, action, by, at in changes},
        printed.count("reads the log apart from the others"),
        {Hold(int(lane), int(at), s, bool(lifts), *by) for lane, s, lifts, at, *by in holds},
        rows("days"),
        _actions(directory),
        _trail(directory, intents),
        run["name"],
        {key.removesuffix("_ns"): seconds(ns) for key, ns in run["round_trips"].items()},
        seconds(run["failure_timeout_ns"]),
        seconds(run["report_delay_ns"]),
        [Look(**json.loads(line)) for line in _lines(directory / LOOKS)],
        {
            Reduction(int(lane), int(at), scope, verb == "begins", by)
            for lane, scope, verb, at, by in _REDUCTION.findall(printed)
        },
        rows("health"),
        {(row["strategy"], row["epoch"]): row["site"] for row in rows("grants")},
        {(row["strategy"], row["position"]): row["hash"] for row in rows("replay-hashes")},
        {row["lane"]: int(row["end_position"]) for row in rows("lanes")},
        set(_UNSENT.findall(printed)) if printed and "lines were dropped" not in printed else None,
        answers,
        rows("book") if answers or fix else [],
        fix,
        rows("logins") if fix else [],
        _writes(directory) if fix else [],
        [*map(json.loads, _lines(stream))] if stream.exists() else None,
        [Attempt(**json.loads(line)) for line in _lines(directory / SIGNALS)],
        recording.read(market) if market.exists() else [],
        any(answer.body.get("feeds") for answer in answers),
        [Ticket(**json.loads(line)) for line in _lines(directory / TICKETS)],
        {row["order_id"]: row["root_order_id"] for row in rows("roots")} if fix else {},
        [row for row in exchange if row["event"] == "cancel-all"],
        _pauses(directory / "disturbances.csv") if fix else [],
        derived={},
    )


def _writes(directory: Path) -> list[wire.Write]:
    # The shaper is killed, so the last line may be cut short.
    *lines, _ = (directory / wire.TAP).read_bytes().decode("latin-1").split("\n")
    return list(wire.writes(lines, int((directory / OPENED).read_text(encoding="utf-8"))))


def _pauses(path: Path) -> list[Row]:
    return [r for r in _rows(path) if r["kind"] in ("collection", "safepoint")] if path.exists() else []  # fmt: skip


def _lines(path: Path) -> list[str]:
    return path.read_text(encoding="utf-8").splitlines() if path.exists() else []


def _rows(path: Path) -> list[Row]:
    with open(path, encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file, restval=""))


def _actions(directory: Path) -> list[Row]:
    files = (*directory.glob("actions.jsonl"), *directory.glob("desks/*/actions.jsonl"))
    lines = (line for file in files for line in file.read_text(encoding="utf-8").splitlines())
    return list({action["id"]: action for action in map(json.loads, filter(None, lines))}.values())


def _trail(directory: Path, intents: list[Row]) -> Trail:
    def named(pattern: str) -> dict[str, Path]:
        start, _, end = pattern.partition("{}")
        return {p.name[len(start) : -len(end)]: p for p in directory.glob(pattern.format("*"))}

    exports = {name: _rows(path) for name, path in named(EXPORT).items()}
    if not exports.get(FINAL) or not (directory / FILLS).exists():
        return Trail({FINAL: []} if FINAL in exports else {})
    # The evidence counts time from the open, which any one order gives away.
    first = exports[FINAL][0]
    cause_ns = {intent["order_id"]: intent["cause_time_ns"] for intent in intents}[
        first["order_id"]
    ]
    stories = {
        order: json.loads(path.read_text(encoding="utf-8"), parse_float=str)
        for order, path in named(STORY).items()
    }
    open_ns = _unix_ns(first["cause_time"]) - int(cause_ns)
    return Trail(exports, _rows(directory / FILLS), stories, open_ns)
