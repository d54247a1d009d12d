"""A market that the audit writes itself, so that it knows every tick that a strategy is owed."""

from __future__ import annotations

import itertools
import random
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

# In the order in which Probe.java counts them.
KINDS = ("bid", "ask", "trade")
BURST_US, BURST_FACTOR = 50_000, 4
RESHUFFLE_US = 5_000_000
SECOND_US = 1_000_000
# The format takes this for a count of microseconds since 1970.
FIRST_US = 1_700_000_000 * SECOND_US


class Tick(NamedTuple):
    """Its time counts from the day's open, and no other tick has the same."""

    time_us: int
    symbol: str
    kind: str
    cents: int
    size: int


@dataclass(frozen=True)
class Recording:
    seed: int
    seconds: float
    symbols: int
    zipf: float
    # Ticks a second, each for an equal part of the day.
    rates: tuple[int, ...]

    def write(self, path: Path) -> None:
        ticks = list(self._ticks())
        # The market numbers symbols from the busiest down, and commands give those numbers.
        busiest = Counter(tick.symbol for tick in ticks).most_common()
        names = {symbol: f"S{number}" for number, (symbol, _) in enumerate(busiest)}
        rows = (
            f"{FIRST_US + t.time_us},{names[t.symbol]},{t.kind},{t.cents / 100:.2f},{t.size}\n"
            for t in ticks
        )
        path.write_text("time,symbol,kind,price,size\n" + "".join(rows), encoding="utf-8")

    def _times(self) -> Iterator[int]:
        time, end = 0, round(self.seconds * SECOND_US)
        while time < end:
            yield time
            rate = self.rates[time * len(self.rates) // end]
            time += SECOND_US // (rate * (BURST_FACTOR if time % SECOND_US < BURST_US else 1))

    def _ticks(self) -> Iterator[Tick]:
        rng, times = random.Random(f"recording {self.seed}"), self._times()
        ranks = range(self.symbols)
        weights = list(itertools.accumulate((rank + 1) ** -self.zipf for rank in ranks))
        homes = [rng.randint(2_000, 20_000) for _ in ranks]
        bids, sizes = list(homes), [0] * self.symbols
        for turn, start in enumerate(times):
            [rank] = rng.choices(ranks, cum_weights=weights)
            shuffled = (rank + start // RESHUFFLE_US * (self.symbols // 3 + 1)) % self.symbols
            own = turn if turn < self.symbols else shuffled
            if rng.random() < 0.05:
                bids[own] += 1 if bids[own] < homes[own] + rng.randint(-50, 50) else -1
            # A quote that changed nothing would be no tick.
            sizes[own] = (sizes[own] + rng.randint(1, 490)) % 491
            for kind, time in zip(KINDS[: rng.randint(2, 3)], itertools.chain([start], times)):
                above = {"bid": 0, "ask": 2, "trade": 2 * (sizes[own] % 2)}[kind]
                yield Tick(time, str(own), kind, bids[own] + above, 10 + sizes[own])


def file_of(run: Path) -> Path:
    return run.with_name(f"{run.name}.csv")


def read(path: Path) -> list[Tick]:
    rows = (line.split(",") for line in path.read_text(encoding="utf-8").splitlines()[1:])
    return [
        Tick(int(time) - FIRST_US, symbol, kind, int(price.replace(".", "")), int(size))
        for time, symbol, kind, price, size in rows
    ]
