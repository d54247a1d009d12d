"""What the product says afterwards must agree with what the exchange and the operators saw."""

from __future__ import annotations

import json
import math
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal

from .changes import state_at
from .faults import phases
from .operators import CLOSER, DESK_VERBS, READS, VIEWER
from .record import PRICE_UNIT, Command, Record, Row, seconds
from .watcher import POLLED

SAME = ("strategy", "position", "ordinal", "kind", "symbol", "side", "quantity", "cause", "outcome")
# An export that follows this much calm holds all that the exchange answered a while before it.
CALM_S = 7.0
REPORT_LIMIT_S = 2.0


def _disagreements(record: Record, rows: list[Row]) -> Iterator[str]:
    intents = {intent["order_id"]: intent for intent in record.intents}
    taken = {order["order_id"]: order for order in record.taken()}
    for order_id, count in Counter(row["order_id"] for row in rows).items():
        if count > 1 or order_id not in intents:
            yield f"{order_id} is listed {count} times, and saved {int(order_id in intents)}"
    for row in (r for r in rows if r["order_id"] in intents):
        intent, order = intents[row["order_id"]], taken.get(row["order_id"])
        wrong = [key for key in SAME if row[key] != intent[key]]
        wrong += ["price"] * (Decimal(row["price"]) * PRICE_UNIT != int(intent["price"]))
        cause = record.trail.seconds(row["cause_time"])
        wrong += ["cause_time"] * (cause != seconds(intent["cause_time_ns"]))
        # A FIX venue knows neither the emitter nor the time at which its answer was logged.
        if order and not record.fix:
            wrong += [key for key in ("epoch", "site") if row[key] != order[key]]
            answered = record.trail.seconds(row["outcome_time"])
            wrong += ["outcome_time"] * (answered != seconds(order["time_ns"]))
        if wrong:
            yield f"{row['order_id']} is listed with the wrong {', '.join(wrong)}"


def exports_agree(record: Record) -> Iterator[str]:
    """An export amid faults has only true rows. One in calm, or from files, has them all."""
    for name, rows in record.trail.exports.items():
        command = next((c for c in record.commands if c.author == name), None)
        due = {intent["order_id"] for intent in record.intents}
        if command:
            recent = (p for p in phases(record.faults) if p.end > command.start - CALM_S)
            calm = not any(phase.faults for phase in recent)
            early = (
                o for o in record.taken() if seconds(o["time_ns"]) < command.start - REPORT_LIMIT_S
            )
            due = {order["order_id"] for order in early if calm}
        yield from (f"export {name}: {breach}" for breach in _disagreements(record, rows))
        if missing := due - {row["order_id"] for row in rows}:
            yield f"export {name} lacks {len(missing)} orders, such as {min(missing)}"


def fills_add_up(record: Record) -> Iterator[str]:
    held: Counter[tuple[str, str]] = Counter()
    for fill in record.trail.fills:
        shares = int(fill["quantity"]) * (1 if fill["side"] == "buy" else -1)
        held[fill["strategy"], fill["symbol"]] += shares
    for row in record.positions if record.trail.exports else ():
        if row["source"] == "exchange":
            held[row["strategy"], row["symbol"]] -= int(row["position"])
    yield from (f"the exported fills of {key} are off by {n}" for key, n in held.items() if n)


def _booked(fill: Row) -> str:
    """A fill that came late is dated by its trade, and a poll goes by its booking."""
    _, late, time = fill.get("venue_fields", "").rpartition("booked=")
    return time if late else fill["time"]


def polls_miss_nothing(record: Record) -> Iterator[str]:
    """An answer that names its end has exactly the fills up to there, and never ends earlier."""
    fills = [(record.trail.seconds(_booked(fill)), fill) for fill in record.trail.fills]
    for poll in (a for a in record.answers if a.route == POLLED and record.trail.exports):
        said = f"{poll.desk}'s fills at {poll.start:.2f} s"
        if not poll.body["until"]:
            yield from [f"{said} passed for whole, and named no end"] * poll.body["good"]
            continue
        since = record.trail.seconds(poll.body["from"]) if poll.body["from"] else -math.inf
        until = record.trail.seconds(poll.body["until"])
        due = Counter(tuple(fill.items()) for time, fill in fills if since <= time < until)
        given = Counter(tuple(row.items()) for row in poll.body["rows"])
        if until < since:
            yield f"{said} ended {since - until:.3f} s before their start, so fills come twice"
        elif due != given:
            yield f"{said} lacked {(due - given).total()} and had {(given - due).total()} too many"


def explanations_agree(record: Record) -> Iterator[str]:
    for order_id, story in record.trail.stories.items():
        emitter, terms = story["emitter"] or {}, story["terms"]
        told = {**story, **terms, **emitter, "order_id": story["orderId"]}
        told |= {"cause": story["cause"]["kind"], "cause_time": story["cause"]["time"]}
        row = {key: str(value) for key, value in told.items()} | {
            "outcome_time": story["outcomeTime"]
        }
        yield from (f"explain: {breach}" for breach in _disagreements(record, [row]))
        life = story["order"]
        fills = (f for f in record.trail.fills if f["order_id"] == life["orderId"])
        if life["filledQuantity"] != sum(int(fill["quantity"]) for fill in fills):
            yield f"explain: {order_id} has other fills than the export"
        mark = state_at(record, story["strategy"], story["position"]).mark
        shown = [str(p["value"]) for p in story["parameters"] if p["name"] == "mark"]
        if story["orderId"] != order_id or shown != ([str(mark)] if mark else []):
            yield f"explain: {order_id} is told as {story['orderId']} with {shown}"


def _outcome(command: Command) -> str:
    """The API answers a halt that it could not confirm as a success, and the body says so."""
    if command.words[0] != "halt" or not command.user or command.code != 0:
        return "done"
    told = command.json()
    doubted = any(told.get(key) for key in ("liftedSince", "gatewayUnconfirmed", "stillResting"))
    return "unconfirmed" if doubted or (told.get("unreachable") and not told["logged"]) else "done"


def actions_are_recorded(record: Record) -> Iterator[str]:
    """Each action that took effect is recorded under its user, and nothing under another's."""
    changed = {change.author for change in record.changes}
    lifts: Counter[str] = Counter()
    for command in (c for c in record.commands if c.words[0] not in READS):
        verb = command.words[0]
        if verb == "lift":
            lifts[command.user] += command.code == 0
            continue
        # A desk adds the user whose credentials came with the signature.
        signatures = (command.author, f"{command.author} via {CLOSER}")
        if verb in DESK_VERBS:
            own = [a for a in record.actions if json.dumps(command.author) in a["request"]]
        else:
            own = [a for a in record.actions if a["user"] in signatures]
        said = f"{command.author} ({' '.join(command.words)})"
        if any(a["user"] not in ((command.user,) if command.user else signatures) for a in own):
            yield f"{said} is recorded under another user"
        outcome = _outcome(command)
        done = any(action["outcome"] == outcome for action in own)
        if (command.code == 0 and not done) or (command.author in changed and not own):
            yield f"{said} is not recorded as {outcome}"
        if command.user == VIEWER and (done or command.code == 0):
            yield f"{said} was done for a viewer"
    done_lifts = (a for a in record.actions if a["action"] == "lift" and a["outcome"] == "done")
    for user, count in (lifts - Counter(action["user"] for action in done_lifts)).items():
        yield f"{count} liftings by {user} are not recorded"
