"""The promises about time: stopping, staleness, and trading again. Checks yield breaches."""

from __future__ import annotations

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from . import changes, days, firm, halts, logins, reductions
from .faults import ALLOWANCE_S, KILLS, SITES, STOP_ERROR_S, STOP_LIMIT_S
from .faults import Fault, Phase, merged, phases
from .record import Record, Row, seconds
from .recovery import restarts
from .starvation import Starvation
from .wire import Write

# Under faults that spare a site and a majority, every strategy trades again within this time.
FAILOVER_LIMIT_S = 5.0
# Once all faults have ended, every strategy trades again within this time.
RESUME_LIMIT_S = 7.0
# A strategy that trades makes at least one order in this time.
ORDER_GAP_S = 1.0
# Cancels and hedges arrive however late, so an older order does not show that a strategy trades.
FRESH_S = 0.5
# Slow commits lengthen a lease up to this.
LONGEST_LEASE_S = 1.35
# The gateway's clock follows the venue's timestamps, and the lab's is read over a socket.
CLOCKS_ERROR_S = 0.01
# How the names of the stories begin in which a worker must read from the other site's log node.
GUEST = "guest"


def stop_times(record: Record) -> Iterator[tuple[str, float]]:
    """Yields, for each time that a worker lost the majority, how long it went on sending."""
    if record.fix:
        yield from _stop_times_of_gateways(record)
        return
    by_sender: dict[tuple[str, str], list[Row]] = defaultdict(list)
    for order in record.orders():
        by_sender[record.sender(order), record.log(order)].append(order)
    fences = (row for row in reversed(record.exchange) if row["event"] == "fence")
    fenced = {(row["strategy"], row["epoch"]): seconds(row["time_ns"]) for row in fences}
    for (worker, log), orders in by_sender.items():
        lost = [p for p in phases(record.faults) if not p.has_majority(worker, log)]
        spans = merged([(p.start, p.end) for p in lost if not p.may_be_guest(worker, log)])
        for start, end in merged([(p.start, p.end) for p in lost]):
            # Only the other site's log node can have told it of a later event, or a later grant.
            news = (
                seconds(o["time_ns"])
                for o in orders
                if max(seconds(o["cause_time_ns"]), fenced.get((o["strategy"], o["epoch"]), 0))
                > start + ALLOWANCE_S
            )
            spans.append((start, min([end, *news])))
        for start, end in sorted(set(spans)):
            # An order that arrived after the span may have been sent after it.
            during = (o for o in orders if start < seconds(o["time_ns"]) < end)
            yield worker, max([start, *(record.earliest_send(o) for o in during)]) - start


def _stop_times_of_gateways(record: Record) -> Iterator[tuple[str, float]]:
    """F4 is about every message, whether or not the venue read it."""
    for node in map(record.gateway, SITES):
        cut_off = (p for p in phases(record.faults) if not p.has_majority(node, record.logs[-1]))
        for start, end in merged([(p.start, p.end) for p in cut_off]):
            own = (w for w in record.writes if w.node == node)
            during = [w for w in own if start < w.earliest and w.latest < end]
            yield node, max(0, _begun(record, during[-1]) - start) if during else 0


def stops_in_time(record: Record) -> Iterator[str]:
    for worker, time in stop_times(record):
        if time > STOP_LIMIT_S:
            yield f"{worker} sent an order {time:.2f} s after it was cut off"


def silent_once_succeeded(record: Record) -> Iterator[str]:
    """No fault can have held an order since before its cause, so this needs no allowance for one."""
    fences: dict[str, list[Row]] = defaultdict(list)
    for row in record.exchange:
        if row["event"] == "fence":
            fences[row["strategy"]].append(row)
        elif row["result"] == "stale-epoch":
            later = (f for f in fences[row["strategy"]] if int(f["epoch"]) > int(row["epoch"]))
            succeeded = min((seconds(f["time_ns"]) for f in later), default=math.inf)
            if seconds(row["cause_time_ns"]) > succeeded + ALLOWANCE_S:
                yield f"{row['site']} sent {row['order_id']}, caused after its successor's fence"


def one_site_in_a_split(record: Record) -> Iterator[str]:
    for before, phase in itertools.pairwise(phases(record.faults)):
        apart = phase.parts_all(record.logs)
        split = {log for log in record.logs if apart or phase.is_split(log)}
        orders = [o for o in record.orders() if record.log(o) in split] if split else []
        if not orders:
            continue
        start, end = phase.start + STOP_LIMIT_S, min(phase.end, record.duration) - ALLOWANCE_S
        sites = {o["site"] for o in orders if start < seconds(o["time_ns"]) < end}
        if len(sites) == len(SITES):
            yield f"both sites traded in the split that began at {phase.start:.2f} s"
        # Log nodes that have long been dead leave the others able to trade.
        dead = {f for f in before.faults if f.do == "kill" and ".log" in f.target}
        was, now = (
            Phase(p.start, p.end, tuple(f for f in p.faults if f not in dead))
            for p in (before, phase)
        )
        only_split = dead <= set(phase.faults) and any(map(now.is_split, record.logs))
        expected = end - start > ORDER_GAP_S and _is_calm(was) and due(record, start, end)
        if not sites and expected and only_split:
            yield f"neither site traded in the split that began at {phase.start:.2f} s"


def sites_take_turns_in_a_split(record: Record) -> Iterator[str]:
    """Each start or end of another fault may pass trading on once. The first site must then stop."""
    every = list(phases(record.faults))
    lease = max(LONGEST_LEASE_S, record.failure_timeout) + ALLOWANCE_S
    for start, end in merged([(p.start, p.end) for p in every if p.parts_the_sites(record.logs)]):
        upsets = [phase.start for phase in every if start < phase.start < end]
        trading, since, last = "", -math.inf, dict.fromkeys(SITES, -math.inf)
        for time, site in _sends(record, start + STOP_LIMIT_S, end - ALLOWANCE_S):
            if not trading:
                # Trading may be passing on just now.
                trading, since = site, time if upsets and upsets[0] < time else -math.inf
            elif site != trading:
                if upsets and upsets[0] < time and last[site] < time - ORDER_GAP_S:
                    trading, since, upsets = site, time, upsets[1:]
                elif time > since + lease and last[trading] > since + lease:
                    yield f"both sites traded at {time:.2f} s, in the split from {start:.2f} s"
                    break
                elif time > since + lease:
                    trading = site
            last[site] = time


def _sends(record: Record, start: float, end: float) -> list[tuple[float, str]]:
    """When each site sent within a span, but for the orders that a fault can have held."""
    sends = []
    for order in (o for o in record.orders() if start < seconds(o["time_ns"]) < end):
        sent = record.earliest_send(order)
        if start < sent and (record.fix or sent > seconds(order["time_ns"]) - ALLOWANCE_S):
            sends.append((sent, order["site"]))
    return sorted(sends)


def nothing_stale(record: Record) -> Iterator[str]:
    """A link or an exchange that waits for a core holds orders up, as a fault does."""
    starvation = Starvation(record)
    limits = {i["order_id"]: seconds(i["max_age_ns"]) for i in record.intents if i["max_age_ns"]}
    for order in () if record.fix else record.orders():
        cause = seconds(order["cause_time_ns"])
        deadline = cause + limits.get(order["order_id"], math.inf) + ALLOWANCE_S
        arrival = seconds(order["time_ns"])
        way = (p for p in ("shaper", "exchange") if starvation.starves(p, deadline, arrival))
        held = (starvation.of(process, deadline, arrival) for process in way)
        if arrival > deadline and record.earliest_send(order) - sum(held) > deadline:
            yield f"{order['order_id']} came {arrival - cause:.3f} s after its cause"


def nothing_stale_is_written(record: Record) -> Iterator[str]:
    """F5, also for what the venue never read. Nothing that befalls the venue is an excuse."""
    starvation = Starvation(record)
    for intent in (intent for intent in record.intents if intent["max_age_ns"]):
        cause = seconds(intent["cause_time_ns"])
        deadline = cause + seconds(intent["max_age_ns"]) + CLOCKS_ERROR_S
        for write in record.written.get(intent["order_id"], ()):
            if write.earliest > deadline and not cause <= _begun(record, write) <= deadline:
                # The writer can lose its core, or stop for its JVM, just after it has checked.
                stood = starvation.of(write.node, deadline, write.earliest)
                stood += _paused(record, write.node, deadline - CLOCKS_ERROR_S, write.earliest)
                if write.earliest > deadline + min(stood, ALLOWANCE_S):
                    yield f"{write.order_id} was written {write.earliest - cause:.3f} s after its cause"  # fmt: skip


def _paused(record: Record, node: str, start: float, end: float) -> float:
    spans = ((seconds(p["from_ns"]), seconds(p["to_ns"])) for p in record.pauses if p["process"] == node)  # fmt: skip
    return sum(until - since for since, until in spans if since < end and start < until)


def _begun(record: Record, write: Write) -> float:
    """A stop can fall between the last check and the write, so it holds one write of each login."""
    for fault in (f for f in record.faults if f.hits(write.node) and f.start < write.latest):
        if fault.do == "stutter" and write.earliest < fault.end + fault.amount:
            stop = max(fault.start, write.earliest - fault.amount) + STOP_ERROR_S
        elif fault.stops(write.node):
            stop = fault.start + STOP_ERROR_S
        else:
            continue
        own = (w for w in record.writes if (w.node, w.login) == (write.node, write.login))
        if not any(stop < w.earliest and w.latest < write.latest for w in own):
            return min(stop, write.earliest)
    return write.earliest


def nothing_late_is_accepted(record: Record) -> Iterator[str]:
    """The exchange has one clock for cause and arrival, so no fault excuses anything here."""
    limits = {i["order_id"]: int(i["max_age_ns"]) for i in record.intents if i["max_age_ns"]}
    for order in () if record.fix else record.orders():
        age = int(order["time_ns"]) - int(order["cause_time_ns"])
        late = age > limits.get(order["order_id"], math.inf)
        if order["result"] == ("accepted" if late else "too-late"):
            yield f"{order['order_id']} is {order['result']} at the age of {age / 1e9:.3f} s"


def trades_through_faults(record: Record) -> Iterator[str]:
    """Trading must go on while the faults since the cluster was last whole all harm one side."""
    recent: set[Fault] = set()
    for phase in phases(record.faults):
        recent = set() if _is_calm(phase) else recent | set(phase.faults)
        end = min(phase.end, record.duration)
        one_side = any(all(f.harms_only(side) for f in recent) for side in (*SITES, "witness"))
        if phase.faults and one_side and end - phase.start >= FAILOVER_LIMIT_S:
            for strategy in _idle(record, phase.start + FAILOVER_LIMIT_S - ORDER_GAP_S, end):
                yield f"{strategy} did not trade from {phase.start:.2f} s to {end:.2f} s"


def guests_trade(record: Record) -> Iterator[str]:
    """A worker sends only to its own site's gateway, which is lost with that log node."""
    if record.name.startswith(GUEST) and not record.fix:
        end = sorted(fault.start for fault in record.faults)[1] + FAILOVER_LIMIT_S
        for strategy in _idle(record, end - ORDER_GAP_S, end):
            yield f"{strategy} did not trade from the worker that was left"


def ready_means_a_site_can_be_lost(record: Record) -> Iterator[str]:
    for loss in (f for f in record.faults if f.target in SITES and f.stops(f.target)):
        end = min(loss.start + FAILOVER_LIMIT_S, loss.end, record.duration)
        others = (f for f in record.faults if f is not loss)
        alone = not any(loss.start - 3 < time < end for f in others for time in (f.start, f.over))
        looks = [look for look in record.looks if loss.start - 1 < look.time < loss.start - 0.2]
        promised = looks and all(k.ready and "SiteCannotBeLost" not in k.alerts for k in looks)
        if promised and alone and end == loss.start + FAILOVER_LIMIT_S:
            for strategy in _idle(record, end - ORDER_GAP_S, end):
                yield f"the status was READY, but {strategy} stopped with {loss.target}"
        elif not promised and record.name.startswith("rebuilt"):
            yield f"the status did not say that {loss.target} could be lost after the drain"


def trades_again(record: Record) -> Iterator[str]:
    *_, last = phases(record.faults)
    if last.faults or record.duration - max(last.start, 0) < RESUME_LIMIT_S - ORDER_GAP_S:
        return
    start = max(last.start, 0)
    running = max([start, *restarts(record).values()])
    limit = min(running + RESUME_LIMIT_S, record.duration)
    for strategy in _idle(record, start, limit):
        yield f"{strategy} did not trade again after the faults ended at {start:.2f} s"
    for strategy in _idle(record, record.duration - 2 * ORDER_GAP_S, record.duration):
        yield f"{strategy} was not trading at the close"


def _idle(record: Record, start: float, end: float) -> list[str]:
    """The strategies of which the exchange took no fresh order that was caused and sent then."""
    active = set()
    for order in record.taken():
        cause = seconds(order["cause_time_ns"])
        if start <= cause and seconds(order["time_ns"]) <= min(end, cause + FRESH_S):
            active.add(order["strategy"])
    return sorted(due(record, start, end) - active)


def due(record: Record, start: float, end: float) -> set[str]:
    """The strategies that no operator, night or takeover of the login can have kept from trading."""
    for close, reopen in days.nights(record):
        before, after = close - start, end - reopen
        if close < end and start < reopen and max(before, after) < ORDER_GAP_S:
            return set()
    return {
        strategy
        for strategy, held in logins.holdups(record).items()
        # A group may leave a member no room for as long as the others use it.
        if not strategy.startswith(firm.GLUTTON)
        and not any(since < end and end - until < ORDER_GAP_S for since, until in held)
        and not any(
            since < end and start < until
            for since, until in (
                *changes.rests(record, strategy),
                *halts.rests(record, strategy),
                *reductions.rests(record, strategy),
            )
        )
    }


def _is_calm(phase: Phase) -> bool:
    """Whether the cluster is whole by the phase's end, with no node still catching up."""
    return not phase.faults and phase.end - phase.start >= RESUME_LIMIT_S


def longest_wait(record: Record, start: float, end: float) -> float:
    """The longest wait of an intent that a tick caused before `end`, from `start` at the earliest.

    One that was cancelled unsent waits until the exchange takes its strategy's next order.
    """
    arrivals = {order["order_id"]: seconds(order["time_ns"]) for order in record.taken()}
    next_taken: dict[str, float] = {}
    longest, answered = 0.0, record.rejected_unsent()
    for intent in reversed(record.intents):
        strategy, cause = intent["strategy"], seconds(intent["cause_time_ns"])
        if intent["order_id"] in arrivals:
            next_taken[strategy] = arrivals[intent["order_id"]]
        if cause < end and intent["cause"] == "tick" and intent["order_id"] not in answered:
            longest = max(longest, next_taken.get(strategy, record.duration) - max(cause, start))
    return longest
