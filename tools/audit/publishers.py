"""Publishes signals to a running lab as research processes would, and records every answer."""

from __future__ import annotations

import itertools
import json
import random
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from .faults import SITES
from .operators import await_open, call

SIGNALS = "signals.jsonl"
SOURCES = 3
MOST_PAUSE_S = 0.1
# A publisher that gives up this soon leaves its request to race with the repeat.
PATIENCE_S = (0.002, 0.02, 2.0, 2.0, 2.0)


@dataclass(frozen=True)
class Attempt:
    """One request, with the exit code of a command. `first` is the number that it was told."""

    strategy: str
    source: str
    sequence: int
    values: list[int]
    start: float
    end: float
    code: int
    first: int = 0
    answer: str = ""


def publish(
    strategies: Sequence[str], close: float, lab: subprocess.Popen[bytes], directory: Path
) -> None:
    """Repeats each batch until it is answered, and some of them again after that."""
    if not strategies or (opened := await_open(lab, directory)) is None:
        return
    credentials = (directory / "credentials").read_text(encoding="utf-8").strip()

    def now() -> float:
        return time.monotonic() - opened

    def send(strategy: str, source: str, sequence: int, values: list[int]) -> Attempt:
        body = {"strategy": strategy, "source": source, "sequence": sequence, "timeoutSeconds": 1}
        body["signals"] = [{"value": value} for value in values]
        start, desk, wait = now(), f"{random.choice(SITES)}.desk", random.choice(PATIENCE_S)
        code, answer = call(directory, desk, "signal", body, credentials, wait)
        first = json.loads(answer)["first"] if code == 0 else 0
        return Attempt(strategy, source, sequence, values, start, now(), code, first, answer)

    def work(source: str) -> list[Attempt]:
        attempts: list[Attempt] = []
        sequences, settled = itertools.count(1), True
        while lab.poll() is None and now() < close:
            if settled:
                [strategy] = random.choices(strategies, range(1, len(strategies) + 1))
                values = random.choices(range(10**6), k=random.choice([1, 1, 1, 5, 50]))
                sequence = next(sequences)
            attempts.append(send(strategy, source, sequence, values))
            settled = attempts[-1].code != 1 and random.random() < 0.9
            time.sleep(random.uniform(0, MOST_PAUSE_S))
        return attempts

    with ThreadPoolExecutor(SOURCES) as pool:
        attempts = itertools.chain(*pool.map(work, (f"model{n}" for n in range(SOURCES))))
    lines = (json.dumps(asdict(attempt)) + "\n" for attempt in attempts)
    (directory / SIGNALS).write_text("".join(lines), encoding="utf-8")
