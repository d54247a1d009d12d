"""A FIX login has one socket. What waits for it while its holder is lost, and for how long."""

from __future__ import annotations

import math
from collections.abc import Iterator
from dataclasses import dataclass

from .faults import ALLOWANCE_S, DISK_BLOCKS, KILLS, SITES, Fault, Phase, merged, phases
from .record import Record, Row, once, seconds

Span = tuple[float, float]

# F6. The venue keeps a silent socket for three heartbeats, and the lab's kills are silent too.
TAKEOVER_S = 5.0
# From a Logon, or from the end of a fault that the socket outlived, until its reports are in.
REPLAY_S = 1.0
# The venue itself may have to start first.
RECONNECTION_S = 7.0
# New orders avoid a login that has been silent for this long.
SILENCE_S = 0.1
# How the names of the logins for data and for drop copies begin.
NO_ORDERS = ("DATA", "COPY")


@dataclass(frozen=True)
class Trouble:
    """A span in which a login could not answer, or only by `added` later than usual."""

    login: str
    site: str
    fault: Fault
    start: float
    end: float
    added: float = math.inf


def closures(record: Record) -> Iterator[Span]:
    """Yields the spans in which the venue was in trouble, or no login was left for orders."""
    for fault in record.faults if record.fix else ():
        # A login that had no site to go to is taken once a fault ends.
        for time in (time for time in (fault.start, fault.end) if time < math.inf):
            if not _holders(record, time):
                yield time, _reopened(record, time, RECONNECTION_S)
        if fault.stops("exchange") and fault.end < math.inf:
            limit = RECONNECTION_S if fault.do in KILLS else TAKEOVER_S
            kept = fault.do not in KILLS and _keeps_its_sockets(record, fault.end)
            yield fault.start, fault.end + REPLAY_S if kept else _reopened(record, fault.end, limit)
    every = [trouble for trouble in troubles(record) if trouble.added == math.inf]
    for trouble in every:
        now = [t for t in every if t.start <= trouble.start < t.end]
        if _holders(record, trouble.start).keys() <= {t.login for t in now}:
            ends = (max(t.end for t in now if t.login == other.login) for other in now)
            yield trouble.start, min(ends)


def _keeps_its_sockets(record: Record, time: float) -> bool:
    """A venue that wakes sees at once which sockets were closed meanwhile."""
    return not any(time - ALLOWANCE_S < seconds(r["time_ns"]) < time + REPLAY_S for r in record.logins)


def _reopened(record: Record, time: float, limit: float) -> float:
    """When the reports behind each order login's next Logon were in, or a limit had passed."""
    logons: dict[str, float] = {}
    for row in (r for r in record.logins if r["event"] == "logon" and not r["login"].startswith(NO_ORDERS)):  # fmt: skip
        at = seconds(row["time_ns"])
        logons[row["login"]] = min(logons.get(row["login"], math.inf), at if at > time else math.inf)
    return min(time + limit, max(logons.values()) + REPLAY_S)


@once
def troubles(record: Record) -> list[Trouble]:
    return list(_troubles(record))


def _troubles(record: Record) -> Iterator[Trouble]:
    for fault in record.faults if record.fix else ():
        for login, site in _holders(record, fault.start).items():
            added = _added(record, fault, site)
            if added == math.inf:
                yield Trouble(login, site, fault, fault.start, _back(record, login, fault))
            elif added:
                yield Trouble(login, site, fault, fault.start, fault.end + added, added)


@once
def holdups(record: Record) -> dict[str, list[Span]]:
    """For each strategy, the spans in which it had a request on a login that was in trouble."""
    spans = {strategy: list[Span]() for strategy in record.workers}
    for trouble in troubles(record):
        for intent in _caught(record, trouble):
            cause = seconds(intent["cause_time_ns"])
            sent = [write.latest for write in record.written.get(intent["order_id"], ())]
            answered = max([trouble.start, cause, *sent]) + trouble.added + record.report_delay
            own = spans[intent["strategy"]]
            if own and own[-1][0] <= cause <= own[-1][1]:
                own[-1] = (own[-1][0], max(own[-1][1], min(answered, trouble.end)))
            else:
                own.append((cause, min(answered, trouble.end)))
    closed = list(closures(record))
    return {strategy: merged(own + closed) for strategy, own in spans.items()}


def lost_logins_return(record: Record) -> Iterator[str]:
    """F6, where all faults since the cluster was whole spared the other site and the witness."""
    for lost in (t for t in troubles(record) if t.added == math.inf):
        limit = lost.start + TAKEOVER_S
        since = lost.start - RECONNECTION_S - record.grace
        near = {f for p in phases(record.faults) if p.start < limit and since < p.end for f in p.faults}  # fmt: skip
        spared = all(f.harms_only(lost.site) and not f.parts_the_sites() for f in near)
        if spared and limit < min(lost.fault.end, record.duration):
            holder = _holders(record, limit).get(lost.login)
            if holder not in set(SITES) - {lost.site}:
                yield f"{lost.login} was not back 5 s after {lost.site} lost it at {lost.start:.2f} s"


def _holders(record: Record, time: float) -> dict[str, str]:
    """The site of each order login that the venue had on."""
    known = (row for row in record.logins if seconds(row["time_ns"]) < time)
    last = {row["login"]: row for row in known if not row["login"].startswith(NO_ORDERS)}
    return {name: r["site"] for name, r in last.items() if r["event"] == "logon" and r["site"]}


def _back(record: Record, login: str, fault: Fault) -> float:
    """When the venue's record shows that a lost login was back, and at the latest F6's limit."""
    limit = fault.start + TAKEOVER_S
    own = [r for r in record.logins if r["login"] == login and seconds(r["time_ns"]) < limit]
    if own[-1]["event"] != "logon":
        return limit
    logon = seconds(own[-1]["time_ns"])
    if logon > fault.start:
        return min(limit, logon + REPLAY_S)
    # A process that was killed, or that gave its socket up, leaves that silent for the venue.
    node = record.gateway(own[-1]["site"])
    later = (w for w in record.writes if (w.login, w.node) == (login, node) and w.order_id)
    used = min((w.latest for w in later if w.earliest > fault.end + ALLOWANCE_S), default=limit)
    return min(limit, used + REPLAY_S)


def _added(record: Record, fault: Fault, site: str) -> float:
    """The most that a fault adds to a request and its answer on the logins of a site."""
    node, log = record.gateway(site), record.logs[-1]
    active = tuple(f for f in record.faults if f.start <= fault.start < f.over)
    then = Phase(fault.start, fault.end, active)
    blocked = fault.do in DISK_BLOCKS and fault.hits(node)
    if blocked or then.parts_all([log]) or not then.has_majority(node, log):
        return math.inf
    if fault.do in ("slow-disk", "stutter") and fault.hits(node):
        # Each of the two may meet one sync or stop that is under way, and then its own.
        return 4 * fault.amount
    return fault.adds(node, "exchange") + fault.adds("exchange", node)


def _caught(record: Record, trouble: Trouble) -> Iterator[Row]:
    """The intents that were on the login unanswered, or that may have been put there unwritten."""
    lately = (w for w in record.writes if trouble.start - 1 < w.latest < trouble.start + SILENCE_S)
    in_use = any(write.login == trouble.login and write.order_id for write in lately)
    alone = len(_holders(record, trouble.start)) == 1
    avoided = trouble.start + SILENCE_S + ALLOWANCE_S
    told = trouble.start - record.report_delay - ALLOWANCE_S
    answered = {o["order_id"] for o in record.orders() if seconds(o["time_ns"]) < told}
    ended = {r["order_id"] for r in record.book if r["leaves"] == "0" and seconds(r["time_ns"]) < told}  # fmt: skip
    resting = {
        row["strategy"]
        for row in record.book
        if row["order_id"] not in ended
        and seconds(row["time_ns"]) < avoided
        and record.login(row["order_id"]) == trouble.login
    }
    for intent in record.intents:
        cause = seconds(intent["cause_time_ns"])
        expired = intent["max_age_ns"] and cause + seconds(intent["max_age_ns"]) < told
        first = next(iter(record.written.get(intent["order_id"], ())), None)
        if intent["order_id"] in answered or cause > trouble.end or (expired and not first):
            continue
        if first and first.login != trouble.login and first.latest < max(avoided, cause + SILENCE_S):  # fmt: skip
            continue
        # A change must follow its order, and a login that is hardly slow need not be avoided.
        follows = intent["kind"] != "new" and intent["strategy"] in resting
        if follows or (in_use and (cause < avoided or trouble.added < SILENCE_S or alone)):
            yield intent
