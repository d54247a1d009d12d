"""Keeps each strategy's positions from Twinlane's stream, through any failover and its own restarts.

python3 positions.py CREDENTIALS_FILE STATE_FILE DESK_URL...
"""

import base64
import http.client
import itertools
import json
import ssl
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

SILENCE_SECONDS = 3
FORMAT = 2
# Stands for the day of the shares that no split in a `symbols` event converts.
TODAY = 999_999


@dataclass(frozen=True)
class Event:
    name: str
    cursor: str
    data: dict[str, Any]


@dataclass
class State:
    """The cursor is saved with what it led to, so that each row counts once."""

    format: int = FORMAT
    cursor: str = ""
    positions: dict[str, dict[str, int]] = field(default_factory=dict)
    # By strategy, symbol ID and day. A fill from before cluster version 5 counts the shares of its order's day.
    bought: dict[str, dict[str, dict[str, int]]] = field(default_factory=dict)
    symbols: dict[str, dict[str, Any]] = field(default_factory=dict)

    def add(self, row: dict[str, Any]) -> None:
        """Takes a fill, or an adjustment, which has no side."""
        symbol, day = str(row["symbolId"]), str(row.get("orderDay", TODAY))
        self.symbols.setdefault(symbol, {"symbol": row["symbol"], "revision": 0, "splits": []})
        days = self.bought.setdefault(row["strategy"], {}).setdefault(symbol, {})
        days[day] = days.get(day, 0) + (-1 if row.get("side") == "sell" else 1) * row["quantity"]

    def change_symbol(self, news: dict[str, Any]) -> None:
        symbol = str(news["symbolId"])
        if news["revision"] >= self.symbols.get(symbol, news)["revision"]:
            self.symbols[symbol] = news

    def add_up(self) -> None:
        self.positions = {
            strategy: {self.symbols[n]["symbol"]: held(days, self.symbols[n]["splits"]) for n, days in own.items()}
            for strategy, own in self.bought.items()
        }


def held(bought: dict[str, int], splits: list[dict[str, int]]) -> int:
    """Adds the days up in today's shares. Each split drops the fraction of a share."""
    ratios = {split["day"]: Fraction(split["newShares"], split["oldShares"]) for split in splits}
    shares = 0
    for day in sorted({*map(int, bought), *ratios}):
        shares = int((shares + bought.get(str(day), 0)) * ratios.get(day, Fraction(1)))
    return shares


def read(desk: str, credentials: bytes, cursor: str) -> Iterator[Event]:
    """Yields the whole events of one connection."""
    request = urllib.request.Request(f"{desk}/api/stream?what=fills,adjustments&symbols=true")
    request.add_header("Authorization", "Basic " + base64.b64encode(credentials).decode())
    if cursor:
        request.add_header("Last-Event-ID", cursor)
    fields: dict[str, str] = {}
    tls = ssl.create_default_context()
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT  # An authority from before 0.5.0 has no key identifier.
    with urllib.request.urlopen(request, timeout=SILENCE_SECONDS, context=tls) as lines:
        for line in lines:
            if line == b"\n":
                yield Event(fields["event"], fields.get("id", ""), json.loads(fields["data"], parse_float=Decimal))
                fields = {}
            elif line.endswith(b"\n"):
                key, _, value = line.decode().rstrip("\n").partition(": ")
                fields[key] = value


def follow(desks: list[str], credentials: bytes, cursor: str) -> Iterator[Event]:
    """Yields events for good, and turns to the next desk whenever one fails."""
    for desk in itertools.cycle(desks):
        try:
            for event in read(desk, credentials, cursor):
                if event.name != "stopped":
                    cursor = event.cursor or cursor
                    yield event
                elif event.data["retry"]:
                    raise ConnectionError(event.data["error"])
                else:
                    sys.exit(event.data["error"])
        except (OSError, http.client.HTTPException) as failure:
            if isinstance(failure, urllib.error.HTTPError) and failure.code < 500:
                sys.exit(json.load(failure)["error"])
            print(f"{desk}: {failure}", file=sys.stderr)
        time.sleep(0.2)


def main(credentials: Path, saved: Path, desks: list[str]) -> None:
    kept = json.loads(saved.read_text()) if saved.exists() else {}
    # An earlier format lacks the adjustments, so the stream is then read again from its start.
    state = State(**kept) if kept.get("format") == FORMAT else State()
    for event in follow(desks, credentials.read_text("utf-8-sig").strip().encode(), state.cursor):
        state.cursor = event.cursor or state.cursor
        if event.name in ("fills", "adjustments"):
            state.add(event.data)
        elif event.name == "symbols":
            state.change_symbol(event.data)
        elif event.name == "alive":
            state.add_up()
            draft = saved.with_name(saved.name + ".part")
            draft.write_text(json.dumps(asdict(state)))
            draft.replace(saved)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:])
