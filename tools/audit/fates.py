"""The promises about what becomes of an intent. Each check yields its breaches."""

from __future__ import annotations

from collections.abc import Iterator

from . import days
from .operators import CLOCK_ERROR_S
from .record import Record
from .safety import cut_short

UNSENT = "cancelled-unsent"
# Each new order of this example that can expire is the first of two linked legs.
PAIRED = "pairs-hedger"


def legs_share_one_fate(record: Record) -> Iterator[str]:
    for strategy in (name for name in record.workers if name.startswith(PAIRED)):
        own = (i for i in record.intents if i["strategy"] == strategy and i["kind"] == "new")
        own = (intent for intent in own if intent.get("cause") != "manual")
        for first in own:
            if not first["max_age_ns"]:
                continue
            second = next(own, None)
            if second is None or second["position"] != first["position"]:
                yield f"{first['order_id']} was saved without its second leg"
                break
            sent, second_sent = first["outcome"] != UNSENT, second["outcome"] != UNSENT
            if sent != second_sent and not (sent and cut_short(record, second)):
                yield f"{first['order_id']} was {first['outcome']}, its leg {second['outcome']}"


def cancellations_are_reported(record: Record) -> Iterator[str]:
    if record.reported is not None:
        for intent in record.intents:
            if intent["outcome"] == UNSENT and intent["order_id"] not in record.reported:
                yield f"no worker reported that {intent['order_id']} was cancelled unsent"


def latecomers_wait_for_an_emitter(record: Record) -> Iterator[str]:
    """A strategy that is deployed into an open market decides nothing before its first grant."""
    deploys = [command for command in record.commands if command.words[0] == "deploy"]
    for name in sorted({command.option("--name") for command in deploys}):
        tries = [command for command in deploys if command.option("--name") == name]
        # A lane that a fault holds up may still be in a night that the exchange has left.
        confirmed = min((c.end for c in tries if c.code == 0), default=record.duration)
        if any(start < confirmed + CLOCK_ERROR_S for start, _ in days.nights(record)):
            continue
        granted = min((int(e) for s, e in record.holders if s == name), default=0)
        for intent in (i for i in record.intents if i["strategy"] == name):
            if tries[0].start > 1 and int(intent["position"]) < granted:
                yield f"{intent['order_id']} was decided before {name} had an emitter"
