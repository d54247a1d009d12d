"""What the desks said while faults were in force, against the exchange's record of that time."""

from __future__ import annotations

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from . import halts
from .faults import ALLOWANCE_S
from .record import Record, Row, seconds
from .starvation import Starvation
from .watcher import Answer

# A desk answers from a look that it began at most this long before.
CACHED_S = 1.5
# An answer that gives its age may be this much older, since nodes learn of lateness over a link.
AGE_ERROR_S = 0.5
# The status calls a strategy `waiting` once its orders have been held for this long.
HELD_S = 0.25
# A strategy whose orders go out has a fresh one taken in every such span.
BEAT_S = 0.6
SENDING = ("trading", "reduce-only", "closed", "unknown")


@dataclass(frozen=True)
class Book:
    """One strategy at the exchange: shares by symbol, and what rests by order ID."""

    positions: Mapping[str, int]
    resting: Mapping[str, int]


class History:
    """Every state that one strategy's book went through."""

    def __init__(self) -> None:
        self._times = [-math.inf]
        self._books = [Book({}, {})]

    def add(self, change: Row) -> None:
        last, symbol = self._books[-1], change["symbol"]
        held = {**last.positions, symbol: last.positions.get(symbol, 0) + int(change["bought"])}
        resting = {**last.resting, change["order_id"]: int(change["leaves"])}
        self._times.append(seconds(change["time_ns"]))
        self._books.append(Book(_nonzero(held), _nonzero(resting)))

    def between(self, start: float, end: float) -> list[Book]:
        return self._books[bisect.bisect(self._times, start) - 1 : bisect.bisect(self._times, end)]


def _nonzero(amounts: Mapping[str, int]) -> dict[str, int]:
    return {key: amount for key, amount in amounts.items() if amount}


def listings_are_true(record: Record) -> Iterator[str]:
    """Each strategy's rows were the exchange's at some moment within the answer's stated age.

    Two FIX logins report apart, so rows may then have any part of what happened within that age.
    """
    histories: dict[str, History] = defaultdict(History)
    for change in record.book:
        histories[change["strategy"]].add(change)
    names = record.workers.keys() | histories.keys()
    # The exchange does not hear of positions that an operator sets.
    given = {c.words[1] for c in record.commands if c.words[0] == "set-positions"}
    for answer in (a for a in record.answers if "gaps" in a.body):
        # A FIX venue dates what it has told by when it sent that, so nobody can know its delay.
        span = _span(answer, record.report_delay if record.fix else 0)
        books = {name: histories[name].between(*span) for name in sorted(names)}
        if answer.route == "open-orders":
            untrue = _orders(answer, books, record.fix)
        elif answer.route == "positions":
            compared = {name: books[name] for name in books.keys() - given}
            untrue = _positions(answer, compared, record.fix)
        else:
            untrue = _exposure(answer, books, record.fix) if not given else iter(())
        said = f"{answer.desk}'s {answer.route} at {answer.start:.2f} s"
        for what in untrue:
            yield f"{said}, {answer.body['ageMs']} ms old, had {what}"


def _span(answer: Answer, hidden: float) -> tuple[float, float]:
    """When the exchange must have been in the state that an answer shows, however late it tells."""
    age = max(CACHED_S, answer.body["ageMs"] / 1000 + AGE_ERROR_S)
    return answer.start - age - hidden - ALLOWANCE_S, answer.end + ALLOWANCE_S


def _rows(answer: Answer, key: str, names: Mapping[str, object]) -> Iterator[tuple[str, list[Row]]]:
    """Only an answer that admits a gap may leave a strategy out."""
    for name in names:
        rows = [row for row in answer.body[key] if row["strategy"] == name]
        if rows or not answer.body["gaps"]:
            yield name, rows


def _bounds(books: list[Book], symbol: str, in_part: bool) -> tuple[int, int]:
    """The least and the most shares that the books had, or that a part of their fills gives."""
    held = [book.positions.get(symbol, 0) for book in books]
    if not in_part:
        return min(held), max(held)
    fills = [later - earlier for earlier, later in itertools.pairwise(held)]
    return held[0] + sum(min(0, n) for n in fills), held[0] + sum(max(0, n) for n in fills)


def _positions(answer: Answer, books: Mapping[str, list[Book]], in_part: bool) -> Iterator[str]:
    for name, rows in _rows(answer, "positions", books):
        shown = _nonzero({row["symbol"]: int(row["quantity"]) for row in rows})
        true = any(book.positions == shown for book in books[name])
        if in_part and not true:
            symbols = shown.keys() | books[name][0].positions.keys()
            bounds = {symbol: _bounds(books[name], symbol, in_part) for symbol in symbols}
            true = all(least <= shown.get(s, 0) <= most for s, (least, most) in bounds.items())
        if not true:
            yield f"positions of {name} that the exchange did not have then: {shown}"


def _orders(answer: Answer, books: Mapping[str, list[Book]], in_part: bool) -> Iterator[str]:
    """An order that waits for an answer may or may not rest. None that rests may be missing."""
    for name, rows in _rows(answer, "orders", books):
        listed = {row["orderId"] for row in rows}
        settled = {r["orderId"]: int(r["leaves"]) for r in rows if r["state"] == "resting"}
        own = books[name]
        true = any(settled.items() <= b.resting.items() and b.resting.keys() <= listed for b in own)
        if in_part and not true:
            rested = all(any(item in b.resting.items() for b in own) for item in settled.items())
            true = rested and own[0].resting.keys() & own[-1].resting.keys() <= listed
        if not true:
            yield f"orders of {name} that were not those at the exchange then"


def _exposure(answer: Answer, books: Mapping[str, list[Book]], in_part: bool) -> Iterator[str]:
    """Each strategy may be seen at a moment of its own, so a sum has only bounds."""
    if answer.body["gaps"]:
        return
    shown = {row["symbol"]: row for row in answer.body["symbols"]}
    held = {symbol for own in books.values() for book in own for symbol in book.positions}
    for symbol in sorted(held | shown.keys()):
        amounts = [_bounds(own, symbol, in_part) for own in books.values()]
        row = shown.get(symbol, {"net": 0, "long": 0, "short": 0})
        for column, sign in (("long", 1), ("short", -1)):
            sides = [[max(0, sign * amount) for amount in own] for own in amounts]
            least, most = sum(map(min, sides)), sum(map(max, sides))
            if not least <= row[column] <= most:
                yield f"{row[column]} {column} in {symbol}, and the exchange {least} to {most}"
        if row["net"] != row["long"] - row["short"]:
            yield f"a net of {row['net']} in {symbol}, which is not long less short"


def statuses_are_true(record: Record) -> Iterator[str]:
    """`availability` checks that one shown as trading sends. This checks the rest."""
    fences: dict[str, list[tuple[float, int]]] = defaultdict(list)
    fresh: dict[str, list[float]] = defaultdict(list)
    for row in (row for row in record.exchange if row["result"] == "accepted"):
        time = seconds(row["time_ns"])
        if row["event"] == "fence":
            fences[row["strategy"]].append((time, int(row["epoch"])))
        elif row["kind"] == "new" and time < seconds(row["cause_time_ns"]) + BEAT_S:
            fresh[row["strategy"]].append(time)
    for name, time, epoch in _grants(record) if record.fix else ():
        fences[name].append((time, epoch))
    cancelled = Counter(i["strategy"] for i in record.intents if i["outcome"] == "cancelled-unsent")
    starvation = Starvation(record)
    waited: set[tuple[str, str]] = set()
    earlier: dict[str, Answer] = {}
    for answer in (a for a in record.answers if a.route == "status"):
        start, end = answer.start - CACHED_S - ALLOWANCE_S, answer.end + ALLOWANCE_S
        starved = starvation.of_status(answer.desk, start, end)
        start -= starved
        repeated = answer.desk in earlier and _same_look(earlier[answer.desk], answer)
        earlier[answer.desk] = answer
        for shown in answer.body.get("strategies", ()):
            name, state, epoch = shown["name"], shown["state"], shown["epoch"]
            said = f"{answer.desk} at {answer.start:.2f} s showed {name}"
            if state == "trading" and any(t < start and e > epoch for t, e in fences[name]):
                yield f"{said} trading under epoch {epoch}, which the exchange had superseded"
            site = record.grants.get((name, str(epoch)), "")
            if state == "trading" and shown["emitter"] != site:
                yield f"{said} trading from {shown['emitter']}, which did not hold epoch {epoch}"
            # One look can fall into a short stop, and many do if the nodes get no core.
            first = repeated or (answer.desk, name) not in waited
            lapse = starved >= record.failure_timeout or (
                state == "waiting"
                and first
                and (
                    any(start <= time <= end + BEAT_S for time, _ in fences[name])
                    or _changed_leader(record, name, start, end + BEAT_S)
                    or not _flows(fresh[name], start - HELD_S, end + HELD_S, HELD_S)
                )
            )
            (waited.add if state == "waiting" else waited.discard)((answer.desk, name))
            stopped = not lapse if state == "waiting" else state not in SENDING
            stopped = stopped and not _restrained(record, name, state, start - BEAT_S, answer.end)
            if stopped and _flows(fresh[name], start - BEAT_S, end + BEAT_S):
                yield f"{said} as {state}, while the exchange took its orders throughout"
            if shown["cancelledUnsent"] > cancelled[name]:
                yield f"{said} with more intents cancelled unsent than the log has"


def _grants(record: Record) -> Iterator[tuple[str, float, int]]:
    """A FIX venue sees no fence, so a grant is dated by the strategy's next decision."""
    for name, epoch in record.grants:
        own = (i for i in record.intents if i["strategy"] == name and i["cause"] != "report")
        if later := next((i for i in own if int(i["position"]) > int(epoch)), None):
            yield name, seconds(later["cause_time_ns"]), int(epoch)


def _same_look(first: Answer, second: Answer) -> bool:
    """Whether two answers of a desk are from one look, which is not yet too old."""
    ages = [answer.body.get("ageMs", 0) / 1000 for answer in (first, second)]
    alike = all(first.body.get(key) == second.body.get(key) for key in ("strategies", "members"))
    return alike and ages[1] <= CACHED_S and second.start - ages[1] <= first.end - ages[0] + 0.001


def _restrained(record: Record, name: str, state: str, start: float, end: float) -> bool:
    """Whether the log took a halt or a pause in a span. It may be over in less than a beat."""
    if state == "halted":
        given = [(h.start, h.answered) for h in halts.logged_by(record, name, end)]
    else:
        pauses = (c for c in record.commands if list(c.words[:2]) == ["pause", name])
        given = [(c.start, c.end) for c in pauses if c.code == 0 and state == "paused"]
    return any(asked <= end and start <= answered for asked, answered in given)


def _changed_leader(record: Record, name: str, start: float, end: float) -> bool:
    """Whether the members of a strategy's lane knew of more than one term around a span."""
    lane = f"/{record.lanes.get(name, 0)}"
    rows = (row for row in record.status if row["endpoint"].endswith(lane) and row["term"])
    near = (row for row in rows if start - BEAT_S <= seconds(row["time_ns"]) <= end + BEAT_S)
    return len({row["term"] for row in near}) > 1


def _flows(times: list[float], start: float, end: float, beat: float = BEAT_S) -> bool:
    beats = [start, *times[bisect.bisect(times, start) : bisect.bisect(times, end)], end]
    return all(later - earlier < beat for earlier, later in zip(beats, beats[1:]))


def compared(record: Record) -> int:
    """How many listings amid faults admitted no gap, and so were held to all of the above."""
    whole = (a for a in record.answers if a.body.get("gaps") == [])
    return sum(any(f.start < a.start and a.end < f.over for f in record.faults) for a in whole)
