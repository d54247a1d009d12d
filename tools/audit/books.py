"""What the desks said while faults were in force, against the exchange's record of that time."""

from __future__ import annotations

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property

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


# The states that a strategy's book had within a span, for each FIX login or for the exchange.
Parts = list[list[Book]]


class History:
    """Every state that one strategy's book went through, on one login."""

    def __init__(self) -> None:
        self._times = [-math.inf]
        self._books = [Book({}, {})]

    @cached_property
    def _firsts(self) -> dict[frozenset[tuple[str, int]], float]:
        every = zip(reversed(self._books), reversed(self._times))
        return {frozenset(book.positions.items()): time for book, time in every}

    def first_held(self, positions: Mapping[str, int]) -> float:
        """Ask only once all changes are added."""
        return self._firsts.get(frozenset(positions.items()), math.inf)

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

    Two FIX logins report apart, so each may be seen at a moment of its own.
    """
    histories: dict[str, dict[str, History]] = {name: {} for name in record.workers}
    for change in record.book:
        own = histories.setdefault(change["strategy"], {})
        own.setdefault(record.login(change["order_id"]), History()).add(change)
    # The exchange does not hear of positions that an operator sets.
    given = {c.words[1] for c in record.commands if c.words[0] == "set-positions"}
    for answer in (a for a in record.answers if "gaps" in a.body):
        books = {
            name: [history.between(*span(answer)) for history in own.values()]
            for name, own in sorted(histories.items())
        }
        if answer.route == "open-orders":
            untrue = _orders(answer, books)
        elif answer.route == "positions":
            untrue = _positions(answer, {name: books[name] for name in books.keys() - given})
            untrue = itertools.chain(untrue, _restated(record, answer, given, histories))
        else:
            untrue = _exposure(answer, books) if not given else iter(())
        said = f"{answer.desk}'s {answer.route} at {answer.start:.2f} s"
        for what in untrue:
            yield f"{said}, {answer.body['ageMs']} ms old, had {what}"


def span(answer: Answer) -> tuple[float, float]:
    """When the exchange must have been in the state that an answer shows, however late it tells."""
    age = max(CACHED_S, answer.body["ageMs"] / 1000 + AGE_ERROR_S)
    return answer.start - age - ALLOWANCE_S, answer.end + ALLOWANCE_S


def _rows(answer: Answer, key: str, names: Mapping[str, object]) -> Iterator[tuple[str, list[Row]]]:
    """Only an answer that admits a gap may leave a strategy out."""
    for name in names:
        rows = [row for row in answer.body[key] if row["strategy"] == name]
        if rows or not answer.body["gaps"]:
            yield name, rows


def _bounds(own: Parts, symbol: str) -> tuple[int, int]:
    """The least and the most shares that a strategy can be seen to hold."""
    held = [[book.positions.get(symbol, 0) for book in part] for part in own]
    return sum(map(min, held)), sum(map(max, held))


def _positions(answer: Answer, books: Mapping[str, Parts]) -> Iterator[str]:
    for name, rows in _rows(answer, "positions", books):
        shown = _nonzero({row["symbol"]: int(row["quantity"]) for row in rows})
        if not _adds_up(shown, sorted(books[name], key=len)):
            yield f"positions of {name} that the exchange did not have then: {shown}"


def _restated(
    record: Record, answer: Answer, names: set[str], histories: Mapping[str, Mapping[str, History]]
) -> Iterator[str]:
    """Positions that an operator has set are those, and the exchange's fills since some moment."""
    start, end = span(answer)
    for name, rows in () if record.fix else _rows(answer, "positions", dict.fromkeys(names)):
        history = histories.get(name, {}).get("", History())
        shown = {row["symbol"]: int(row["quantity"]) for row in rows}
        own = [c for c in record.commands if list(c.words[:2]) == ["set-positions", name]]
        now = [book.positions for book in history.between(start, end)]
        true = _nonzero(shown) in now and not any(c.code == 0 and c.end < start for c in own)
        for command in (c for c in own if c.code != 2 and c.start < end):
            number, _, rest = command.words[2].partition("=")
            filled = _less(shown, {f"S{number}": int(rest.partition("@")[0])})
            latest = end if command.code else command.end + ALLOWANCE_S
            true = true or any(history.first_held(_less(held, filled)) < latest for held in now)
        if not true:
            yield f"positions of {name} that were not those set, with the fills since: {shown}"


def _less(held: Mapping[str, int], other: Mapping[str, int]) -> dict[str, int]:
    return _nonzero({s: held.get(s, 0) - other.get(s, 0) for s in {*held, *other}})


def _adds_up(shown: Mapping[str, int], own: Parts) -> bool:
    """Whether the positions are the sum of one state of each part."""
    if len(own) <= 1:
        return any(book.positions == shown for book in own[0]) if own else not shown
    states = (held for held, _ in itertools.groupby(book.positions for book in own[0]))
    return any(_adds_up(_less(shown, held), own[1:]) for held in states)


def _orders(answer: Answer, books: Mapping[str, Parts]) -> Iterator[str]:
    """An order that waits for an answer may or may not rest. None that rests may be missing."""
    for name, rows in _rows(answer, "orders", books):
        listed = {row["orderId"] for row in rows}
        settled = {r["orderId"]: int(r["leaves"]) for r in rows if r["state"] == "resting"}
        true = True
        for part in books[name]:
            rested = {order for book in part for order in book.resting}
            own = {order: settled.pop(order) for order in rested & settled.keys()}.items()
            true &= any(own <= b.resting.items() and b.resting.keys() <= listed for b in part)
        if settled or not true:
            yield f"orders of {name} that were not those at the exchange then"


def _exposure(answer: Answer, books: Mapping[str, Parts]) -> Iterator[str]:
    """Each strategy may be seen at a moment of its own, so a sum has only bounds."""
    if answer.body["gaps"]:
        return
    shown = {row["symbol"]: row for row in answer.body["symbols"]}
    every = (book for own in books.values() for part in own for book in part)
    for symbol in sorted({symbol for book in every for symbol in book.positions} | shown.keys()):
        amounts = [_bounds(own, symbol) for own in books.values()]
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
            fresh[row["strategy"]] += [time] * (row["cause"] != "manual")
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
    """A FIX venue sees no fence, so a grant is dated by the first sign that its lane was past it."""
    signs: dict[int, list[tuple[int, float]]] = defaultdict(list)
    for intent in record.intents:
        for write in record.written.get(intent["order_id"], ()):
            lane = record.lanes.get(intent["strategy"], 0)
            signs[lane].append((int(intent["position"]), write.latest))
    for row in (row for row in record.status if row.get("commit_position")):
        lane = int(row["endpoint"].partition("/")[2])
        signs[lane].append((int(row["commit_position"]), seconds(row["time_ns"])))
    for name, epoch in record.grants:
        later = [time for at, time in signs[record.lanes.get(name, 0)] if at > int(epoch)]
        if later:
            yield name, min(later), int(epoch)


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
        pauses = (c for c in record.commands if c.words[0] in ("pause", "flatten"))
        pauses = (command for command in pauses if command.words[1] == name)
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
