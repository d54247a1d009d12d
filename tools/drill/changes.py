"""python3 -m tools.drill.changes NAME --out DIR: changes a cluster while it trades."""

import argparse
import sys
import time
from collections.abc import Callable
from pathlib import Path

from . import releases
from .firm import Firm
from .processes import Failure, wait_for

NORTH = ["north.worker1", "north.log"]
SOUTH = ["south.worker1", "south.log"]
DESKS = ["north.desk", "south.desk"]
ALL = ["witness", *NORTH, *SOUTH, *DESKS]


def upgrade(firm: Firm) -> None:
    """Goes to the next release, back, and forward again, and finalizes while South is down."""
    present, following = (str(firm.release.with_name(name) / "twinlane") for name in ("present", "next"))
    firm.launcher = following
    firm.restart(["witness", *NORTH])
    firm.await_status("release  next: north.log, north.worker1, witness")
    firm.run("cluster finalize", "would stop what still runs an earlier release", codes=(2,))
    firm.restart([*SOUTH, *DESKS])
    firm.launcher = present
    firm.restart(ALL)
    firm.launcher = following
    firm.restart(["witness", *NORTH, *DESKS])

    firm.step("South goes down")
    firm.begin_maintenance("south.log")
    firm.kill(*SOUTH)
    firm.run("cluster finalize", "no answer from south.log", codes=(2,))
    firm.run("cluster finalize --without-silent", "No earlier release can run")
    firm.launcher = present
    firm.start("south.log")
    output = firm.directory / "south.log.out"
    wait_for("the old release to stop", lambda: "install release next or later" in output.read_text())
    firm.kill("south.log")
    firm.step("South returns")
    firm.launcher = following
    firm.start(*SOUTH)
    firm.run("maintenance end south.log")
    time.sleep(10)


DRILLS: dict[str, Callable[[Firm], None]] = {"upgrade": upgrade}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.drill.changes", description=__doc__)
    parser.add_argument("name", choices=list(DRILLS))
    parser.add_argument("--out", type=Path, required=True, help="a new directory")
    parser.add_argument("--fix", action="store_true", help="trades at the FIX test venue")
    parser.add_argument("--failure-timeout-ms", type=int, default=40)
    parser.add_argument("--longest-wait-ms", type=float, default=100, help="raise both on a busy machine")
    arguments = parser.parse_args()
    out = arguments.out.resolve()
    if out.exists():
        parser.error(f"{out} exists")
    present = releases.build_present(out / "present")
    releases.build_next(present, out / "next")
    firm = Firm(out / "run", present)
    try:
        firm.open(arguments.fix, arguments.failure_timeout_ms)
        DRILLS[arguments.name](firm)
        figures = firm.judge(arguments.longest_wait_ms)
        firm.run(f"replay s0 --out {out}/replay", "are the replay's")
        print(f"PASS {arguments.name}: {figures}")
        return 0
    except Failure as failure:
        print(f"FAIL {arguments.name}: {failure}\nSee {firm.directory}/transcript.txt")
        return 1
    finally:
        firm.close()


if __name__ == "__main__":
    sys.exit(main())
