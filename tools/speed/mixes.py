"""Draws uneven mixes of strategies: python3 -m tools.speed.mixes DIR FIRST_SEED COUNT [CORES_A_SITE [PEAK_SECONDS]].

Each is expected to need 30% to 60% of a site's worker cores (default 10), and no strategy more than 60% of one.
"""

import random
import sys
from dataclasses import dataclass
from pathlib import Path

DELIVERY_SECONDS = 150e-9
HOT_SYMBOLS = 10


@dataclass(frozen=True)
class Market:
    symbols: int
    zipf: float
    ticks_per_second: int

    def rate(self, first_rank: int, count: int) -> float:
        """Returns the ticks a second of so many symbols, from a rank on."""
        weights = [rank**-self.zipf for rank in range(1, self.symbols + 1)]
        return self.ticks_per_second * sum(weights[first_rank : first_rank + count]) / sum(weights)


@dataclass(frozen=True)
class Group:
    kind: str
    count: int
    symbols: int
    hot_symbols: int
    state_mb: int
    work_us: int
    home: str

    def cores(self, market: Market, unluckiest: bool) -> float:
        """Returns what one strategy needs, on average or if it draws the busiest symbols."""
        hot = market.rate(0, self.hot_symbols) if unluckiest else market.rate(0, HOT_SYMBOLS) * self.hot_symbols / HOT_SYMBOLS
        ticks = hot + market.ticks_per_second * self.symbols / market.symbols
        return ticks * (DELIVERY_SECONDS + self.work_us * 1e-6)

    def toml(self) -> str:
        lines = [f'kind = "{self.kind}"', f"count = {self.count}", f"symbols = {self.symbols}"]
        lines += [f"hot_symbols = {self.hot_symbols}", f'state = "{self.state_mb}MB"']
        lines += [f'work = "{self.work_us}us"'] if self.work_us else []
        lines += [f'home = "{self.home}"'] if self.home else []
        return "\n[[strategies]]\n" + "\n".join(lines) + "\n"


def draw_groups(dice: random.Random) -> list[Group]:
    def home() -> str:
        return dice.choice(["", "", "north", "south"])

    return [
        Group("market-maker", dice.randint(80, 200), dice.randint(10, 60), dice.randint(0, 2), 8, 0, ""),
        Group("momentum", dice.randint(80, 200), dice.randint(10, 80), dice.randint(0, 1), 8, 0, home()),
        Group("pairs-hedger", dice.randint(4, 30), dice.choice([200, 500, 1000, 2000]), 0, 32, 0, home()),
        Group("momentum", dice.randint(2, 14), dice.randint(20, 200), dice.randint(0, 2), 64, dice.choice([1, 1, 2]), home()),
        Group("momentum", dice.randint(1, 6), dice.randint(2, 12), 0, 16, dice.choice([5, 10, 20]), home()),
    ]


def draw(seed: int, cores: int, peak: int) -> str:
    dice = random.Random(seed)
    while True:
        market = Market(dice.randint(4000, 12000), round(dice.uniform(0.7, 1.2), 2), dice.randint(10, 25) * 100_000)
        groups = draw_groups(dice)
        needed = sum(group.count * group.cores(market, unluckiest=False) for group in groups)
        if 0.3 * cores <= needed <= 0.6 * cores and all(group.cores(market, unluckiest=True) <= 0.6 for group in groups):
            break
    calm = dice.choice([0, 3, 5])
    between_ms = dice.choice([2, 2, 4])
    north, south = dice.choice([("1ms", "1ms"), ("100us", f"{between_ms}ms"), (f"{between_ms}ms", "100us")])
    rates = [(0, 50_000, 100)] if calm else []
    rates.append((calm, market.ticks_per_second, 3000))
    schedule = ", ".join(f'{{ from = "{at}s", ticks_per_second = {ticks}, orders_per_second = {orders} }}' for at, ticks, orders in rates)
    moving = f'reshuffle_every = "{dice.randint(3, 15)}s"\n' if dice.random() < 0.7 else ""
    return f"""# It should need {needed:.1f} cores at each site.
name = "mix-{seed}"
seed = {seed}
duration = "{calm + peak}s"
measure = {{ from = "{calm}s", to = "{calm + peak}s" }}

[cluster]
workers_per_site = 4

[links]
north_south = "{between_ms}ms"
north_witness = "10ms"
south_witness = "10ms"
north_exchange = "{north}"
south_exchange = "{south}"

[market]
symbols = {market.symbols}
zipf = {market.zipf}
rates = [{schedule}]
bursts = {{ every = "{dice.randint(500, 1500)}ms", for = "5ms", factor = 3 }}
{moving}""" + "".join(group.toml() for group in groups)


def main(directory: Path, first_seed: int, count: int, cores: int = 10, peak: int = 20) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for seed in range(first_seed, first_seed + count):
        (directory / f"mix-{seed}.toml").write_text(draw(seed, cores, peak))


if __name__ == "__main__":
    if not 4 <= len(sys.argv) <= 6 or not all(word.isdigit() for word in sys.argv[2:]):
        sys.exit(__doc__)
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
