"""Judges one run's record against every promise."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterator

from . import amendments, availability, books, changes, days, fates, firm, halts, inputs, limits
from . import logins, manual, marks, overload, reductions, safety, stream, sweep, timing, trail
from .faults import SITES
from .operators import READS
from .record import Record, seconds

OWED_DURING = "intents owed during a fault"
OWED_AFTER = "intents owed after the last fault"

# The promises that only a host that gives the nodes their cores can keep.
PROGRESS = ("P9", "F6", "failover", "resume")
CHECKS: dict[str, tuple[Callable[[Record], Iterator[str]], ...]] = {
    "P1": (
        safety.nothing_lost,
        fates.cancellations_are_reported,
        amendments.rejected_cancels_are_made_up_for,
        amendments.only_stuck_replaces_are_rejected,
        amendments.replaces_name_the_exact_total,
    ),
    "P2": (safety.nothing_twice,),
    "P3": (safety.in_log_order,),
    "P4": (safety.same_hashes, safety.hashes_are_the_replays),
    "P5": (
        safety.one_emitter,
        safety.epochs_were_granted,
        timing.stops_in_time,
        timing.silent_once_succeeded,
        timing.one_site_in_a_split,
        timing.sites_take_turns_in_a_split,
    ),
    "P6": (safety.recovers_first, safety.one_leader, safety.commits_last),
    "P7": (timing.nothing_stale, timing.nothing_stale_is_written, timing.nothing_late_is_accepted),
    "P8": (safety.fills_count_once,),
    "P9": (
        availability.healthy_way_is_used,
        availability.sick_leader_costs_nothing,
        availability.outages_are_told,
    ),
    "F6": (logins.lost_logins_return,),
    "ticks": (inputs.no_tick_is_lost,),
    "signals": (inputs.repeats_get_one_answer, inputs.signals_count_once),
    "skipping": (overload.skippers_hold_the_latest_prices, overload.skippers_hedge_in_time),
    "late quotes": (overload.late_quotes_are_pulled,),
    "by hand": (manual.orders_count_once,),
    "flatten": (manual.flat_means_flat, manual.flattening_only_closes),
    "linked": (fates.legs_share_one_fate,),
    "late start": (fates.latecomers_wait_for_an_emitter,),
    "states": (changes.stopped_is_never_shown_trading,),
    "books": (books.listings_are_true,),
    "marks": (marks.marks_are_the_markets,),
    "status": (books.statuses_are_true,),
    "sweep": (sweep.waits_are_short,),
    "commands": (changes.one_history, changes.answers_are_true, changes.deploys_are_true),
    "changes": (changes.probes_show_each_change,),
    "pause": (changes.stopped_means_stopped,),
    "moves": (changes.moves_last,),
    "maintenance": (changes.planned_stops_cost_nothing,),
    "halt": (
        halts.nothing_sent,
        halts.nothing_saved,
        halts.reaches_the_log,
        halts.each_was_asked_for,
        halts.cancels_what_rests,
    ),
    "limits": (
        limits.within_terms,
        limits.within_rate,
        limits.within_position,
        limits.only_resume_resets_a_runaway,
    ),
    "groups": (firm.no_group_passes_a_limit, firm.restricted_symbols_only_close),
    "self-trade": (firm.firm_never_meets_itself,),
    "reduce-only": (reductions.answers_are_true, reductions.only_positions_shrink),
    "days": (days.each_day_in_turn, days.no_order_outlives_its_day),
    "trail": (
        trail.exports_agree,
        trail.fills_add_up,
        trail.polls_miss_nothing,
        trail.explanations_agree,
    ),
    "stream": (stream.has_the_venues_fills, stream.has_each_outcome_once),
    "actions": (trail.actions_are_recorded,),
    "failover": (
        timing.trades_through_faults,
        timing.guests_trade,
        timing.ready_means_a_site_can_be_lost,
    ),
    "resume": (timing.trades_again,),
}


def breaches(record: Record) -> dict[str, str]:
    """Returns the first breach of each promise that was broken."""
    found = {}
    for promise, checks in CHECKS.items():
        every = [breach for check in checks for breach in check(record)]
        if every:
            found[promise] = every[0] + (f" (and {len(every) - 1} more)" if every[1:] else "")
    return found


def times(record: Record) -> dict[str, float]:
    """Returns how long stopping, failing over and resuming took, in seconds."""
    measured = sweep.figures(record)
    stops = [time for _, time in timing.stop_times(record)]
    if stops:
        measured["stop"] = max(stops)
    if record.faults:
        start = min(fault.start for fault in record.faults)
        end = min(max(fault.over for fault in record.faults), record.duration)
        measured["during"] = timing.longest_wait(record, start, end)
        measured["after"] = timing.longest_wait(record, end, record.duration)
    return {name: round(time, 4) for name, time in measured.items()}


def hazards(record: Record) -> dict[str, int]:
    """Counts what a run exercised, so that a campaign can show that its faults bit."""

    def above(column: str, least: int) -> int:
        rows = (r for r in record.status if r["endpoint"].startswith(SITES) and r[column])
        return int(any(int(row[column]) > least for row in rows))

    fences = sum(row["event"] == "fence" for row in record.exchange)
    consumed = {row["order_id"] for row in record.exchange}
    consumed |= record.written.keys() - {intent["order_id"] for intent in record.intents}
    given = [command.code for command in record.commands if command.words[0] not in READS]
    halted = list(halts.given(record))
    deploys = {c.option("--name") for c in record.commands if c.words[0] == "deploy"}
    own = (i for i in record.intents if i["strategy"].startswith(("Probe", limits.ROGUE)))
    tested = [intent for intent in own if intent["kind"] != "cancel"]
    latches = {(i["strategy"], i["price"]) for i in tested if i["quantity"] == "1"}
    seats = {(strategy, worker) for (strategy, _), worker in record.holders.items()}
    pressed = Counter(kind for _, kind, part in firm.uses(record) if part > 0.8)
    known = list(inputs.tallies(record, inputs.TICK_BANDS)) if record.ticks else []
    owed = [wait.known for wait in availability.owed(record)]
    return {
        **{f"orders near a group's {kind} limit": count for kind, count in pressed.items()},
        "commands confirmed": given.count(0),
        "commands unconfirmed": given.count(1),
        "commands refused": given.count(2),
        "changes logged": len(record.changes),
        "strategies deployed": len(deploys & record.workers.keys()),
        "halts": len(halted),
        "halts answered before the log had them": sum(
            bool(halt.reason and halt.reached) and not halt.logged for halt in halted
        ),
        "probes' stamps": sum(int(i["price"]) >= changes.PRICE_PER_CODE for i in tested),
        "signals confirmed": sum(len(batch.values) for batch in inputs.confirmed(record)),
        "batches of signals unconfirmed": sum(attempt.code == 1 for attempt in record.signals),
        "tallies of signals": sum(t.count > 0 for t in inputs.tallies(record, [inputs.SIGNAL_BAND])),
        "tallies of known ticks": len(known),
        "tallies after lost ticks": sum(tally.band != inputs.TICK_BANDS[0] for tally in known),
        "hedges after skipped ticks": len(list(inputs.tallies(record, overload.BANDS[1:]))),
        "late strategies whose quotes were due": len(list(overload.lapses(record))),
        "orders by hand": len(manual.intents(record, flattening=False)),
        "orders that flatten": len(manual.intents(record, flattening=True)),
        "strategies flattened": sum(c.words[0] == "flatten" and not c.code for c in record.commands),
        "runs with an ITCH feed": int(record.itch),
        "rogues' orders": sum(i["strategy"].startswith(limits.ROGUE) for i in tested),
        "runaways reset": sum(s.startswith(limits.ROGUE) and p != "100" for s, p in latches),
        "reductions logged": len(record.reductions),
        "nights": len(days.nights(record)),
        "exports": len(record.trail.exports),
        "polls of fills that named their end": sum(
            bool(answer.body.get("until")) for answer in record.answers
        ),
        "events streamed": len(record.streamed or ()),
        "explanations": len(record.trail.stories),
        "strategies moved": len(seats) - len(record.workers),
        "replicas that fell behind alone": record.fell_behind,
        "intents": len(record.intents),
        "faults": len(record.faults),
        "faults at a FIX venue": len(record.faults) if record.fix else 0,
        "requests that a FIX venue took": len(record.taken()) if record.fix else 0,
        "cancels that the gateway had to make up for": len(amendments.stuck_cancels(record)),
        "intents with a healthy way": len(owed),
        OWED_DURING: sum(any(f.start <= time < f.over for f in record.faults) for time in owed),
        OWED_AFTER: sum(all(f.over <= time for f in record.faults) for time in owed),
        "runs in which a process waited 100 ms for a core": int(
            any(seconds(row.get("waited_ns") or 0) >= 0.1 for row in record.health)
        ),
        "runs with the default failure timeout": int(record.failure_timeout == 0.04),
        "answers of desks": len(record.looks),
        "whole listings amid faults": books.compared(record),
        "listings that admitted a gap": sum(bool(a.body.get("gaps")) for a in record.answers),
        "takeovers": max(0, fences - len(record.workers)),
        "takeovers of the login": sum(
            row["event"] == "logon" and 1 < seconds(row["time_ns"]) < record.duration
            for row in record.logins
        ),
        "requests written and never consumed": len(record.written.keys() - consumed),
        "cancelled unsent": sum(i["outcome"] == "cancelled-unsent" for i in record.intents),
        "stale-epoch orders": sum(o["result"] == "stale-epoch" for o in record.orders()),
        "runs that trimmed the log": above("first_position", 1),
        "runs that fetched a twin's snapshot": above("snapshots_fetched", 0),
    }
