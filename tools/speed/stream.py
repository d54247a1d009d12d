"""Times the stream of fills beside a lab run, and then an export of its orders.

python3 PATH/stream.py READERS [FILLS_PER_SECOND | groups]

Run it from the root of the checkout to be timed. With a rate it starts a cluster that sends about that many orders that
fill, and one more reader that never reads. Without one it plays brief.py's open with the readers on, and `groups` puts its
strategies under ample limits too. A fill's wait runs from its time at the exchange to its row's arrival from
`export fills --follow`, so it includes the commit.
"""

import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import brief

SCENARIO = """name = "fills"
seed = {seed}
duration = "60s"
[cluster]
workers_per_site = 2
failure_timeout = "500ms"
[market]
symbols = 400
zipf = 0.3
rates = [{{ from = "0s", ticks_per_second = 300000, orders_per_second = {rate} }}]
[[strategies]]
kind = "momentum"
count = 200
symbols = 6
"""
GROUPS = """
[[groups]]
name = "firm"
strategies = ["*"]
max_gross = 100_000_000_000
max_net = 100_000_000_000
max_day_loss = 10_000_000_000
max_position = { S0 = 1_000_000_000, S1 = 1_000_000_000 }

[[groups]]
name = "makers"
strategies = ["market-maker*"]
max_gross = 50_000_000_000
"""
TIME = re.compile(rb",(\d{4}-[-\dT:]+\.\d{6})\d{3}Z,")


class Reader(threading.Thread):
    """Notes when each piece of output came, its rows, and the wait of its oldest."""

    def __init__(self, cluster: Path) -> None:
        super().__init__(daemon=True)
        command = ["./twinlane", "export", "fills", "--follow", "--cluster", str(cluster)]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, pipesize=1 << 20)
        self.pieces: list[tuple[float, int, float]] = []

    def run(self) -> None:
        assert self.process.stdout
        while piece := os.read(self.process.stdout.fileno(), 1 << 20):
            now = time.time()
            if times := TIME.findall(piece):
                self.pieces.append((now, len(times), now - datetime.fromisoformat(min(times).decode() + "Z").timestamp()))

    def describe(self, seconds: int) -> str:
        last = sorted((wait, rows) for at, rows, wait in self.pieces if at > self.pieces[-1][0] - seconds)
        waits = [wait for wait, rows in last for _ in range(rows)] or [0]
        parts = (f"{name} {1e3 * waits[int(share * (len(waits) - 1))]:.1f}" for name, share in (("least", 0), ("p50", 0.5), ("p99", 0.99), ("most", 1)))
        return f"reader: {len(waits) // seconds} fills/s, ms " + " ".join(parts)


def beside_the_open(count: int, groups: str) -> int:
    scenario = brief.OUT.with_name("open.toml")
    scenario.parent.mkdir(exist_ok=True)
    scenario.write_text(Path("scenarios/open.toml").read_text() + groups)
    with ThreadPoolExecutor() as pool:
        run = pool.submit(brief.main, {}, str(scenario), "6", "12")
        time.sleep(10)
        readers = [Reader(brief.OUT) for _ in range(count)]
        for reader in readers:
            reader.start()
    for reader in readers:
        reader.process.kill()
        print(reader.describe(11))
    return run.result()


def at_a_rate(count: int, rate: int) -> None:
    out = Path("runs/fills")
    out.parent.mkdir(exist_ok=True)
    out.with_suffix(".toml").write_text(SCENARIO.format(seed=int(time.time()), rate=rate))
    before = brief.withheld_seconds()
    lab = subprocess.Popen(["./twinlane", "lab", "up", str(out.with_suffix(".toml")), "--out", str(out)], stdout=subprocess.PIPE)
    assert lab.stdout
    next(line for line in lab.stdout if b"http" in line)
    stalled, *readers = [Reader(out) for _ in range(count + 1)]
    try:
        for reader in readers:
            reader.start()
        time.sleep(25)
        print(*(reader.describe(10) for reader in readers), sep="\n")
        subprocess.run(["./twinlane", "halt", "--all", "--cluster", str(out)], stdout=subprocess.DEVNULL, check=False)
        start = time.monotonic()
        rows = int(subprocess.check_output(f"./twinlane export orders --cluster {out} | wc -l", shell=True))
        print(f"export: {rows} rows, {1e6 * (time.monotonic() - start) / rows:.2f} s a million")
        print(f"withheld {brief.withheld_seconds() - before:.1f} s")
    finally:
        for reader in (stalled, *readers):
            reader.process.kill()
        lab.send_signal(signal.SIGTERM)
        lab.wait()


if __name__ == "__main__":
    if len(sys.argv) == 2 or sys.argv[2:] == ["groups"]:
        sys.exit(beside_the_open(int(sys.argv[1]), GROUPS if sys.argv[2:] else ""))
    elif len(sys.argv) == 3:
        at_a_rate(int(sys.argv[1]), int(sys.argv[2]))
    else:
        sys.exit(__doc__)
