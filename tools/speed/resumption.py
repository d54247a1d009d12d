"""Says how soon strategies traded again after the first fault of a run at the FIX venue.

python3 PATH/resumption.py RUN_DIRECTORY

An intent is held if it expired or took over 40 ms. A strategy is back at the end of its last run of held intents that began
before the venue freed a login. An expired intent ends when it was decided.
"""

import csv
import math
import sys
from collections import defaultdict
from pathlib import Path

HELD_MS = 40
# An intent that was decided this near to the fault may have been on its way.
UNDER_WAY_MS = 10


def rows(run: Path, table: str) -> list[dict[str, str]]:
    with (run / f"{table}.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def main(run: Path) -> None:
    faults = rows(run, "faults")
    if not faults:
        return

    def since(time_ns: str) -> float:
        return (int(time_ns) - int(faults[0]["time_ns"])) / 1e6

    later = [row for row in rows(run, "logins") if since(row["time_ns"]) > 0]
    freed = since(later[0]["time_ns"]) if later else math.inf
    print("logins, ms:", *(f"{row['event']} {row['login']} {since(row['time_ns']):.0f}" for row in later))
    arrivals = {row["order_id"]: since(row["time_ns"]) for row in rows(run, "exchange")}
    held: set[str] = set()
    why: dict[str, str] = {}
    back: dict[str, float] = defaultdict(float)
    for intent in rows(run, "intents"):
        cause = since(intent["cause_time_ns"])
        end = arrivals.get(intent["order_id"], cause)
        strategy = intent["strategy"]
        if end - cause <= HELD_MS and intent["outcome"] != "cancelled-unsent":
            if intent["order_id"] in arrivals:
                held.discard(strategy)
            elif 0 < cause < freed:
                # The gateway rejects a change whose order ended with the lost login.
                why.setdefault(strategy, "a change")
        elif end > -HELD_MS and (cause < freed or strategy in held):
            held.add(strategy)
            back[strategy] = max(back[strategy], end)
            if cause < UNDER_WAY_MS or intent["kind"] != "new":
                why.setdefault(strategy, "under way" if cause < UNDER_WAY_MS else "a change")
    for reason in ("neither", "under way", "a change"):
        if times := sorted(ms for strategy, ms in back.items() if why.get(strategy, "neither") == reason):
            soon = sum(ms <= 150 for ms in times)
            print(f"held with {reason}: {len(times)}, {soon} back in 150 ms, p50 {times[len(times) // 2]:.0f} max {times[-1]:.0f}")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
