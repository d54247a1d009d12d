"""python3 -m tools.drill.changes NAME --out DIR: changes a cluster while it trades."""

import argparse
import json
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from functools import partial
from pathlib import Path

from ..audit import host
from . import releases
from .firm import SMALL, TENTH, Firm
from .processes import Failure, wait_for

NORTH = ["north.worker1", "north.log"]
SOUTH = ["south.worker1", "south.log"]
DESKS = ["north.desk", "south.desk"]
ALL = ["witness", *NORTH, *SOUTH, *DESKS]
LONGEST_TIMEOUT_MS = 1500


def roll(firm: Firm) -> None:
    """Restarts each node that trades, under maintenance."""
    firm.restart(["witness", *NORTH, *SOUTH])
    firm.step("restarted")
    time.sleep(3)


def upgrade(firm: Firm, release: str = "next") -> None:
    """Goes to the next release, back, and forward again, and finalizes while South is down."""
    present, following = (str(firm.release.with_name(name) / "twinlane") for name in ("present", "next"))
    firm.launcher = following
    firm.restart(["witness", *NORTH])
    firm.await_status(f"release  {release}: north.log, north.worker1, witness")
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
    firm.run("cluster finalize", "already")  # It says so only once every log, the gateway's too, has the version.
    firm.launcher = present
    firm.start("south.log")
    output = firm.directory / "south.log.out"
    wait_for("the old release to stop", lambda: f"install release {release} or later" in output.read_text())
    firm.kill("south.log")
    firm.step("South returns")
    firm.launcher = following
    firm.start(*SOUTH)
    firm.run("maintenance end south.log")
    time.sleep(10)


def grow(firm: Firm) -> None:
    """Doubles the failure timeout and adds two lanes on new log nodes, and at night moves strategies there."""
    firm.step("configure")
    firm.configure(
        ("lanes = 2", "lanes = 4"),
        ('logs = ["127.0.0.1"', 'logs = ["127.0.0.1", "127.0.0.1"'),
        (f'"{firm.size.timeout_ms}ms"', f'"{min(2 * firm.size.timeout_ms, LONGEST_TIMEOUT_MS)}ms"'),
    )
    firm.start("north.log2", "south.log2")
    firm.restart(ALL)
    firm.await_ready()
    move(firm, 2)


def move(firm: Firm, to: int = 1) -> None:
    """Moves strategies out of lane 0 at night, and one of them back."""
    firm.step("close")
    firm.run("close-market")
    firm.await_last_orders()
    firm.run("halt s1 --reason drill")
    books = firm.books()
    for name, lane in (("s0", to), ("s1", to), ("s2", to), ("s2", 0)):
        firm.run(f"move {name} --lane {lane}", f"{name} is in lane {lane}")
    if changed := firm.books() ^ books:
        raise Failure("the moves have changed the positions:\n" + "\n".join(sorted(changed)[:10]))
    firm.run("show s1", "drill")
    firm.run("lift s1")
    firm.run(f"apply {firm.directory}/fleet.toml --yes", "is as the file says")
    firm.run("open-market")
    firm.await_ready()
    firm.step("the next day")
    time.sleep(10)

    lanes_by_id = {order["order_id"]: order["lane"] for order in firm.export("orders --strategy s0")}
    if set(lanes_by_id.values()) != {"0", str(to)}:
        raise Failure("the export of s0 lacks a lane")
    for order_id in {lane: order_id for order_id, lane in lanes_by_id.items()}.values():
        firm.run(f"explain {order_id}", "s0")
    fills = {",".join(list(fill.values())[:4]) for fill in firm.export("fills")}

    def stream_has_each_once() -> bool:
        lines = (firm.directory / "reader.out").read_text().splitlines()
        streamed = Counter(",".join(line.split(",")[:4]) for line in lines)
        return all(streamed[fill] == 1 for fill in fills)

    wait_for("each fill once in the stream", stream_has_each_once, patience_s=20)
    firm.run(f"replay s0 --lane 0 --out {firm.directory}/earlier", "It has left this lane")


DRILLS: dict[str, Callable[[Firm], None]] = {"roll": roll, "upgrade": upgrade, "grow": grow, "move": move}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.drill.changes", description=__doc__)
    parser.add_argument("name", choices=list(DRILLS))
    parser.add_argument("--out", type=Path, required=True, help="a new directory")
    parser.add_argument("--fix", action="store_true", help="trades at the FIX test venue, and judges by its record")
    parser.add_argument("--small", action="store_true", help="a light load and a long timeout; judges no delay")
    parser.add_argument("--former", type=Path, help="the former release's launcher, from which to upgrade to this one")
    arguments = parser.parse_args()
    out = arguments.out.resolve()
    if out.exists():
        parser.error(f"{out} exists")
    drill = DRILLS[arguments.name]
    if arguments.former is None:
        present = releases.build_present(out / "present")
        releases.build_next(present, out / "next")
    elif drill is upgrade:
        present = releases.build_present(out / "present", str(arguments.former.resolve()))
        releases.build_present(out / "next")
        drill = partial(upgrade, release=releases.own_name())
    else:
        parser.error("--former goes only with upgrade")
    firm = Firm(out / "run", present, SMALL if arguments.small else TENTH)

    def play() -> tuple[str, Counter[str]]:
        with closing(firm):
            firm.open(arguments.fix)
            drill(firm)
            judged = firm.judge()
            firm.run(f"replay s0 --out {out}/replay", "are the replay's")
            return judged

    try:
        (figures, late), withheld = host.watched(play)
        if late and not (arguments.small or withheld):
            raise Failure(f"{figures}; {json.dumps(late)}")
    except Failure as failure:
        print(f"FAIL {arguments.name}: {failure}\nSee {firm.directory}/transcript.txt")
        return 1
    unjudged = f". Delays are not judged, since {withheld or 'it is small'}" if late else ""
    print(f"{'SAFE' if late else 'PASS'} {arguments.name}: {figures}{unjudged}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
