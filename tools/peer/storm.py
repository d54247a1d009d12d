"""Trades at two FIX venues while they and the sites fail at random. Exit code 0: all held. 1: not."""

from __future__ import annotations

import argparse
import contextlib
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..audit.faults import SITES, covers
from .cluster import Cluster
from .venues import EVERYWHERE, STRATEGIES, VENUE, Trial

STORM_S = 50
# A killed node needs this long to start.
START_S = 5
PARTS = [site + part for site in SITES for part in ("", ".log", ".worker1")]


def strike(
    cluster: Cluster, targets: Sequence[str], kill_share: float, seed: int, lasts: float = STORM_S
) -> None:
    rng, end = random.Random(f"{targets} {seed}"), time.monotonic() + lasts
    while time.monotonic() < end:
        target, length = rng.choice(targets), rng.choice([0.3, 0.8, 2, 5])
        kills = rng.random() < kill_share
        print(f"{target} is {'killed' if kills else 'frozen'} for {length} s.", flush=True)
        with contextlib.ExitStack() as undo:
            for name in [name for name in list(cluster.processes) if covers(target, name)]:
                if kills:
                    cluster.kill(name)
                    undo.callback(cluster.start, name)
                else:
                    cluster.processes[name].send_signal(signal.SIGSTOP)
                    undo.callback(cluster.processes[name].send_signal, signal.SIGCONT)
            time.sleep(length)
        time.sleep(rng.uniform(1, 5) + START_S * kills)


def _play(out: Path, port: int, seed: int) -> list[str]:
    venues = VENUE.format(name="a", port=port + 100, own="BBB")
    venues += VENUE.format(name="b", port=port + 101, own="CCC")
    with contextlib.closing(Cluster(out, port, venues)) as cluster, ThreadPoolExecutor() as pool:
        trial = Trial(cluster, port)
        for name in "ab":
            trial.start_venue(name)
        for node in cluster.nodes:
            cluster.start(node)
        trial.deploy(*STRATEGIES)
        cluster.run("open-market")
        trial.await_trading(EVERYWHERE, "before the faults")
        at_venues = pool.submit(strike, cluster, "ab", 0, seed)
        strike(cluster, PARTS, 1 / 3, seed)
        at_venues.result()
        trial.await_trading(EVERYWHERE, "after the faults")
        return trial.close()


def play_a_seed(name: str, about: str | None, play: Callable[[Path, int, int], list[str]]) -> int:
    parser = argparse.ArgumentParser(prog=f"python3 -m tools.peer.{name}", description=about)
    parser.add_argument("seed", type=int)
    parser.add_argument("--out", type=Path, required=True, help="a new directory for the run")
    parser.add_argument("--port", type=int, default=7400, help="the cluster's base_port")
    options = parser.parse_args()
    try:
        options.out.mkdir(parents=True)
        breaches = play(options.out.resolve(), options.port, options.seed)
    except (RuntimeError, subprocess.TimeoutExpired) as stuck:
        breaches = [str(stuck)]
    except OSError as error:
        parser.exit(2, f"{name}: {error}\n")
    print("\n".join(breaches[:20]) or "No order was lost, repeated or reordered, and the books are right.")
    return 1 if breaches else 0


if __name__ == "__main__":
    sys.exit(play_a_seed("storm", __doc__, _play))
