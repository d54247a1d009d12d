"""The prices at which the desks valued positions, against the market that the audit wrote."""

from __future__ import annotations

import bisect
from collections import defaultdict
from collections.abc import Iterator

from . import books, changes
from .record import Record, seconds
from .recording import KINDS, SECOND_US, Tick


def marks_are_the_markets(record: Record) -> Iterator[str]:
    """Each lies among its symbol's prices within the answer's age, unless that admits a doubt."""
    market: dict[str, list[Tick]] = defaultdict(list)
    for tick in record.ticks:
        market[tick.symbol].append(tick)
    opens = sorted({seconds(row["time_ns"]) for row in record.days if row["event"] == "open"})
    # A command may take a symbol's ticks from a strategy.
    named = {word for command in record.commands for word in command.words}
    listings = (a for a in record.answers if a.route == "positions" and a.body.get("gaps") == [])
    for answer in (a for a in listings if market and not record.fix and not a.body.get("oldMarks")):
        start, end = books.span(answer)
        opened = max((time for time in opens if time <= end), default=end)
        for row in (r for r in answer.body["positions"] if r["quantity"] and r.get("mark")):
            ticks = market[row["symbol"]]
            first, last = (
                bisect.bisect(ticks, (time - opened) * SECOND_US, key=lambda tick: tick.time_us)
                for time in (start, end)
            )
            exempt = row["strategy"] in named or row["strategy"].startswith(changes.TALLYING)
            if first >= len(KINDS) and not exempt:
                cents = [tick.cents for tick in ticks[first - len(KINDS) : last]]
                if not min(cents) <= round(100 * row["mark"]) <= max(cents):
                    said = f"{answer.desk} at {answer.start:.2f} s valued {row['symbol']}"
                    yield f"{said} of {row['strategy']} at {row['mark']}, which was no price then"
