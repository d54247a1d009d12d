"""The promises that no clock is needed to judge. Each check yields its breaches."""

from __future__ import annotations

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from . import days, halts
from .faults import SITES, members, phases
from .record import TAKEN, Record, Row, seconds

TERMS = ("strategy", "position", "ordinal", "kind", "symbol", "side", "cause", "cause_time_ns")
MAX_ID_CHARACTERS = 20
# A status is sampled up to this long before or after the time in its row.
SAMPLE_ERROR_S = 0.5


def nothing_lost(record: Record) -> Iterator[str]:
    results = {order["order_id"]: order["result"] for order in record.taken()}
    if not results:
        yield "the exchange took no order"
    results |= dict.fromkeys(record.rejected_unsent(), "rejected")
    saved = {intent["order_id"]: intent for intent in record.intents}
    for order_id, intent in saved.items():
        due = results.get(order_id, "cancelled-unsent")
        if intent["outcome"] != due:
            yield f"{order_id} is logged as {intent['outcome']}, not {due}"
        elif (
            due == "cancelled-unsent"
            and not intent["max_age_ns"]
            and not cut_short(record, intent)
        ):
            yield f"{order_id} never expires, but was cancelled unsent"
    for order in record.orders():
        match = saved.get(order["order_id"])
        if match is None:
            yield f"{order['order_id']} was sent, but the log does not hold it"
        elif any(order[t] != match[t] for t in TERMS) or not _has_its_amounts(record, order, match):
            yield f"{order['order_id']} was sent with other terms than the log's"


def _has_its_amounts(record: Record, order: Row, intent: Row) -> bool:
    """In FIX, a cancel has none. A replace names a total, which `amendments` judges."""
    amounts = {"cancel": (), "replace": ("price",)} if record.fix else {}
    return all(order[a] == intent[a] for a in amounts.get(intent["kind"], ("price", "quantity")))


def cut_short(record: Record, intent: Row) -> bool:
    """Whether a halt or its day's end came before any later order of its strategy."""
    strategy, place = intent["strategy"], (int(intent["position"]), int(intent["ordinal"]))
    end = days.end(record, intent)
    if intent["kind"] != "cancel":
        end = min(end, halts.first_catching(record, strategy, place[0]))
    own = (order for order in record.taken() if order["strategy"] == strategy)
    later = (o for o in own if (int(o["position"]), int(o["ordinal"])) > place)
    return end < min((seconds(order["time_ns"]) for order in later), default=math.inf)


def nothing_twice(record: Record) -> Iterator[str]:
    ids = [intent["order_id"] for intent in record.intents]
    if len(set(ids)) < len(ids) or any(len(i) > MAX_ID_CHARACTERS for i in ids):
        yield "order IDs repeat or are too long"
    if record.fix:
        counts = Counter(order["order_id"] for order in record.orders())
        yield from (f"{order_id} came {n} times" for order_id, n in counts.items() if n > 1)
        return
    fenced: dict[str, int] = defaultdict(int)
    taken_under: dict[str, int] = {}
    sent: set[tuple[str, int]] = set()
    for row in record.exchange:
        strategy, order_id, epoch = row["strategy"], row["order_id"], int(row["epoch"])
        refused = row["result"] == "stale-epoch"
        if refused != (epoch < fenced[strategy]):
            yield f"{strategy}: {row['result']} for epoch {epoch}, fenced at {fenced[strategy]}"
        if row["event"] == "fence":
            fenced[strategy] = max(epoch, fenced[strategy])
            continue
        if epoch > fenced[strategy]:
            yield f"{order_id} came under epoch {epoch} before its fence"
        # A superseded emitter cannot know what its successor sent, so its late copy is no resend.
        again = (order_id, epoch) in sent or epoch >= taken_under.get(order_id, math.inf)
        if again or row["result"] == "duplicate":
            yield f"{order_id} was resent under epoch {epoch}"
        sent.add((order_id, epoch))
        if row["result"] in TAKEN:
            taken_under[order_id] = epoch


def in_log_order(record: Record) -> Iterator[str]:
    last: dict[str, tuple[int, int]] = {}
    for order in record.taken():
        place = (int(order["position"]), int(order["ordinal"]))
        if place <= last.get(order["strategy"], (-1, -1)):
            yield f"{order['strategy']}: {place} was taken after {last[order['strategy']]}"
        last[order["strategy"]] = place


def same_hashes(record: Record) -> Iterator[str]:
    hashes: dict[tuple[str, str], str] = {}
    sites: dict[tuple[str, str], set[str]] = defaultdict(set)
    for row in record.hashes:
        point = (row["strategy"], row["position"])
        sites[point].add(row["site"])
        if hashes.setdefault(point, row["hash"]) != row["hash"]:
            yield f"{point[0]} has two hashes at position {point[1]}"
    compared = {strategy for (strategy, _), both in sites.items() if len(both) == len(SITES)}
    for strategy in sorted(record.workers.keys() - compared):
        yield f"the twins of {strategy} were never compared"


def hashes_are_the_replays(record: Record) -> Iterator[str]:
    """Twins that went wrong together agree with each other, but not with a fresh replay."""
    for row in record.hashes:
        if record.replayed.get((row["strategy"], row["position"]), row["hash"]) != row["hash"]:
            yield f"{row['strategy']} differs from the replay at position {row['position']}"


def epochs_were_granted(record: Record) -> Iterator[str]:
    for row in record.exchange if record.grants and not record.fix else ():
        if record.grants.get((row["strategy"], row["epoch"])) != row["site"]:
            yield f"the log did not grant {row['site']} epoch {row['epoch']} of {row['strategy']}"


def commits_last(record: Record) -> Iterator[str]:
    """The log that is left reaches every commit position that a member reported while trading."""
    for row in record.status:
        if row["role"] and seconds(row["time_ns"]) < record.duration - 1:
            end = record.ends.get(row["endpoint"].partition("/")[2], math.inf)
            if int(row.get("commit_position", 0)) > end:
                yield f"{row['endpoint']} committed {row['commit_position']}; the log ends at {end}"


def one_emitter(record: Record) -> Iterator[str]:
    holders: dict[tuple[str, str], str] = {}
    for row in () if record.fix else record.exchange:
        if holders.setdefault((row["strategy"], row["epoch"]), row["site"]) != row["site"]:
            yield f"both sites used epoch {row['epoch']} of {row['strategy']}"


def one_leader(record: Record) -> Iterator[str]:
    leaders: dict[tuple[str, str], str] = {}
    for row in record.status:
        node, _, lane = row["endpoint"].partition("/")
        if row["role"] == "leader" and leaders.setdefault((lane, row["term"]), node) != node:
            yield f"lane {lane} had two leaders in term {row['term']}"


def recovers_first(record: Record) -> Iterator[str]:
    """A member that cannot trust its disk must not serve until it has heard both others."""
    for fault, (lane, log) in itertools.product(record.faults, enumerate(record.logs)):
        for node in filter(fault.hits, members(log)):
            vouched = any(f.do == "vouch" and f.hits(node) for f in record.faults)
            # An idle witness's copy may be current, and a flipped bit may lie in dead space.
            suspect = fault.do in ("wipe", "reboot") or (fault.do == "rollback" and "." in node)
            if vouched or not suspect:
                continue
            heard = max(_first_heard(record, node, m, fault.end) for m in members(log) if m != node)
            for row in record.status:
                time = seconds(row["time_ns"])
                early = fault.start + SAMPLE_ERROR_S < time < heard - SAMPLE_ERROR_S
                if early and row["endpoint"] == f"{node}/{lane}" and row["role"] != "recovering":
                    yield f"{row['endpoint']} was {row['role']} at {time:.2f} s after a {fault.do}"


def _first_heard(record: Record, node: str, other: str, since: float) -> float:
    for phase in phases(record.faults):
        silent = any(fault.silences(other, node) for fault in phase.faults)
        if phase.end > since and phase.runs(other) and not silent:
            return max(since, phase.start)
    return math.inf


def fills_count_once(record: Record) -> Iterator[str]:
    books: dict[str, dict[tuple[str, str], int]] = defaultdict(dict)
    for row in record.positions:
        books[row["source"]][row["strategy"], row["symbol"]] = int(row["position"])
    truth = books["exchange"]
    if not any(truth.values()):
        yield "the exchange lists no position"
    lasting = any(fault.over == math.inf for fault in record.faults)
    # A lasting fault may keep a site, or some of its workers, from giving positions.
    for site in SITES:
        book = books[site]
        for key in sorted(book.keys() if lasting else book.keys() | truth.keys()):
            if book.get(key, 0) != truth.get(key, 0):
                yield f"{key}: {site} has {book.get(key, 0)}, the exchange {truth.get(key, 0)}"
