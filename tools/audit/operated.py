"""Scenarios in which operators change, move and maintain the cluster while faults strike."""

from __future__ import annotations

import itertools
import random
import zlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

from . import firm, limits
from .changes import PROBE_NOTIONAL
from .drawn import LOGS, draw_calendar, draw_faults
from .faults import SITES, Fault, members
from .operators import CLOSER, LATE_JAR, PROBE_JAR, VIEWER, Step
from .scenario import Scenario, Table, under_load

WORKERS = 2
PROBES = 4
GLUTTONS = 6
ROGUE = f"{limits.ROGUE}-late"
# Faults and commands end this long before the close. The last halts are lifted in that time.
CALM_END_S = 12.0
# Rounds of arithmetic that a slow probe does every 4 ms.
SLOW_WORK = 50_000
WEIGHTS = {
    "set": 4, "upgrade": 4, "attach": 2, "subscribe": 1, "set-positions": 1, "pause": 3,
    "retire": 1, "move": 6, "drain": 1, "rebalance": 1, "maintenance": 2, "deploy": 4, "export": 1,
    "reduce-only": 3, "apply": 3, "rollback": 3,
}  # fmt: skip


def operated(seed: int, cluster: Table, peak_ticks_per_second: int) -> Scenario:
    rng = random.Random(f"operated {seed}")
    duration = rng.randint(30, 36)
    last = duration - CALM_END_S
    logs = LOGS[: rng.randint(1, 2)]
    # Only a site that is cut off has to keep a halt to itself.
    start, keep = rng.uniform(1, last - 6), rng.choice([(), ("exchange",)])
    isolation = Fault("isolate", rng.choice(SITES), start, start + 6, keep=keep)
    faults = draw_faults(rng, WORKERS, logs, last, rng.choice([(), (isolation,)]))
    settings = {
        "log_nodes_per_site": len(logs),
        "lanes": rng.choice([2, 2, 4]),
        "leaders": rng.choice(["crossed", "crossed", "crossed", "home"]),
        "failure_timeout": rng.choice(["40ms", "40ms", "40ms", "100ms", "200ms"]),
        **cluster,
    }
    name, days = f"operated-{seed}", draw_calendar(rng)
    scenario = with_probes(
        under_load(name, seed, duration, WORKERS, faults, settings, peak_ticks_per_second, days)
    )
    shifts = [*draw_shifts(rng, scenario, logs), _draw_flattening(rng, scenario)]
    return replace(scenario, shifts=shifts, trades_by_hand=True)


def grouped(seed: int, peak_ticks_per_second: int) -> Scenario:
    """Gluttons press on their groups' limits, while one operator changes those and one moves them."""
    rng = random.Random(f"grouped {seed}")
    duration, first = 36, 6
    faults = [
        replace(fault, start=fault.start + first, end=fault.end + first)
        for fault in draw_faults(rng, WORKERS, LOGS[:1], duration - CALM_END_S - first)
    ]
    settings = {"lanes": rng.choice([2, 4]), "failure_timeout": rng.choice(["100ms", "200ms"])}
    name = f"grouped-{seed}"
    scenario = under_load(name, seed, duration, WORKERS, faults, settings, peak_ticks_per_second)
    risk, others = [Step(0, ("found",), insist=True)], []
    for at in range(first, duration, 4):
        shares = f"{firm.SYMBOL}={rng.choice([200, 400, 600, firm.MAX_POSITION])}"
        risk.append(Step(at, ("set-group", firm.POSITION_GROUP, "--max-position", shares)))
        undo = rng.choice([(), ("--undo",)])
        risk.append(Step(at + 2, ("restrict", firm.POSITION_GROUP, "S1", *undo)))
        member = f"{firm.GLUTTON}-{rng.randrange(GLUTTONS)}"
        others.append(Step(at + rng.random(), ("move", member, str(rng.randint(1, WORKERS)))))
    return replace(scenario, shifts=[risk, others], trades_by_hand=True)


def firm_file() -> str:
    """The groups come in one file with their members, which they must bind from the first order."""
    tables = [
        f"""[[strategies]]
name = "{firm.GLUTTON}-{n}"
jar = "{PROBE_JAR}"
class = "{firm.GLUTTON}"
symbols = ["S0", "S1", "S2"]
home = "{SITES[n % 2]}"
parameters = {{ turn_ms = {700 + 450 * n} }}
"""
        for n in range(GLUTTONS)
    ]
    position = f"max_position = {{ {firm.SYMBOL} = {firm.MAX_POSITION} }}"
    groups = {firm.POSITION_GROUP: ("*", position)}
    groups |= {k: (ends, f"max_{k} = {firm.MAX_VALUE[k]}") for k, ends in firm.VALUED.items()}
    for name, (ends, limit) in groups.items():
        names = [f"{firm.GLUTTON}-{end}" for end in ends]
        tables.append(f'[[groups]]\nname = "{name}"\nstrategies = {names}\n{limit}\n')
    return "\n".join(tables)


def across(seed: int, peak_ticks_per_second: int) -> Scenario:
    """The same operators on separate machines, whose power someone else cuts. It needs no desk."""
    cuts = (("north",), ("south",), ("witness",), ("exchange",), (*SITES, "witness"))
    faults = [
        Fault("reboot", target, 20 + 25 * n, 25 + 25 * n)
        for n, targets in enumerate(cuts)
        for target in targets
    ]
    scenario = with_probes(
        under_load(f"across-{seed}", seed, 160, WORKERS, faults, {}, peak_ticks_per_second, (3, 1))
    )

    def direct(step: Step) -> Step:
        return replace(step, words=step.words[:-2]) if "--desk" in step.words else step

    shifts = draw_shifts(random.Random(f"across {seed}"), scenario, LOGS[:1])
    return replace(scenario, shifts=[list(map(direct, shift)) for shift in shifts])


def draw_shifts(rng: random.Random, scenario: Scenario, logs: Sequence[str]) -> list[list[Step]]:
    """Two operators make changes, a third sets limits, a fourth halts, and a last one tidies up."""
    marks = itertools.cycle(range(1, 100))
    names, duration = scenario.names(), scenario.duration

    def shift(draw: Callable[[float], list[Step]], lead: tuple[float, float]) -> list[Step]:
        steps: list[Step] = []
        at = rng.uniform(0, 2)
        while at < duration - CALM_END_S:
            steps += draw(_aim(rng, at, scenario.faults, lead))
            at = max(at, steps[-1].at) + rng.uniform(1, 2.5)
        return steps

    def change(at: float) -> list[Step]:
        return _draw_steps(rng, at, names, logs, next(marks))

    return [
        shift(change, (0.5, 2)),
        shift(change, (0.5, 2)),
        [_deploy_rogue(rng), *shift(lambda at: _draw_limits(rng, at), (0.5, 2))],
        shift(lambda at: _draw_halt(rng, at, [*names, ROGUE], scenario.faults), (-1, 0.3)),
        [
            Step(duration - 7, ("lift", "--all"), insist=True, user=CLOSER),
            Step(duration - 6, ("reduce-only", "--all", "--undo"), insist=True),
            Step(duration - 4, ("export",)),
            Step(duration - 2, ("status", "--json")),
        ],
    ]


def maintained(cluster: Table, peak_ticks_per_second: int) -> Iterator[Scenario]:
    """Restarts each node in the planned way."""
    settings = {**cluster, "log_nodes_per_site": 2, "lanes": 4}
    for node in _nodes(LOGS):
        name = f"maintained-{node}"
        faults = [Fault("kill", node, 8, 10)]
        seed = zlib.crc32(name.encode())
        scenario = under_load(name, seed, 20, WORKERS, faults, settings, peak_ticks_per_second)
        end = Step(10, ("maintenance", "end", node), insist=True)
        steps = [Step(1, ("maintenance", "begin", node)), end]
        yield replace(with_probes(scenario), shifts=[steps])


def rebuilt(cluster: Table, peak_ticks_per_second: int) -> Iterator[Scenario]:
    """A worker dies for good and is drained. Its site must then be able to trade alone."""
    for (site, other), do in itertools.product(itertools.permutations(SITES), ("kill", "wipe")):
        name = f"rebuilt-{site}.worker1-then-{do}-{other}"
        faults = [Fault("kill", f"{site}.worker1", 2), Fault(do, other, 16, 22)]
        seed = zlib.crc32(name.encode())
        scenario = under_load(name, seed, 24, WORKERS, faults, cluster, peak_ticks_per_second)
        yield replace(with_probes(scenario), shifts=[[Step(5, ("drain", "1"), insist=True)]])


def with_probes(scenario: Scenario) -> Scenario:
    probe = {"jar": PROBE_JAR, "class": "Probe", "count": PROBES // 2, "symbols": 3}
    probe["max_notional"] = PROBE_NOTIONAL
    slow = {**probe, "parameters": {"work": SLOW_WORK}}
    return replace(scenario, strategies=[*scenario.strategies, probe, slow])


def with_subscriptions(scenario: Scenario) -> Scenario:
    """Adds probes, and two operators who add and drop their symbols as faults strike."""
    rng, probed = random.Random(f"subscriptions {scenario.seed}"), with_probes(scenario)
    shifts: list[list[Step]] = [[], []]
    for steps, at in itertools.product(shifts, range(0, int(scenario.duration) - 8, 4)):
        probe = rng.choice(probed.probes())
        symbol = str(rng.randrange(scenario.tables["market"]["symbols"]))
        for after, option in ((0, "--add"), (2, "--drop"))[: rng.randint(1, 2)]:
            aimed = _aim(rng, at + after, scenario.faults, (0.5, 1.5))
            steps.append(Step(aimed, ("subscribe", probe, option, symbol)))
    return replace(probed, shifts=[*scenario.shifts, *shifts])


def with_skippers(scenario: Scenario, work: int) -> Scenario:
    skipper = {"jar": PROBE_JAR, "class": "Skipper", "count": 2, "symbols": 4, "hot_symbols": 6}
    skipper |= {"max_notional": PROBE_NOTIONAL, "parameters": {"work": work}}
    return with_probes(replace(scenario, strategies=[*scenario.strategies, skipper]))


def _nodes(logs: Sequence[str]) -> list[str]:
    workers = [f"{site}.worker{n + 1}" for site in SITES for n in range(WORKERS)]
    return sorted({*workers, *(member for log in logs for member in members(log))})


def _aim(
    rng: random.Random, at: float, faults: Sequence[Fault], lead: tuple[float, float]
) -> float:
    """Delays a command so that it leads the next fault, if one is near, by a time in a range."""
    soon = [fault.start for fault in faults if at < fault.start < at + 3]
    return max(at, soon[0] - rng.uniform(*lead)) if soon else at


def _draw_steps(
    rng: random.Random, at: float, names: Sequence[str], logs: Sequence[str], mark: int
) -> list[Step]:
    [verb] = rng.choices(list(WEIGHTS), list(WEIGHTS.values()))
    probe = rng.choice(names[-PROBES:])
    anyone = rng.choice([probe, rng.choice(names)])
    worker, symbol = str(rng.randint(1, WORKERS)), str(rng.randrange(20))
    node = rng.choice(_nodes(logs))
    terms = ("--param", f"mark={mark}", "--param", f"work={rng.choice([0, SLOW_WORK])}")
    code = ("--jar", PROBE_JAR, "--class", rng.choice(["Probe", "Probe$Second"]))
    one_site = rng.choice([(), ("--one-site",)])
    reduced = rng.choice(["--all", anyone, ROGUE])
    words = {
        "set": (probe, *terms),
        "upgrade": (probe, *code, *terms, *one_site),
        "apply": (probe, *code, *terms, *one_site),
        "rollback": (probe,),
        "attach": (probe, "--data", f"mark=probe/{mark}.data", *one_site),
        "subscribe": (probe, "--add", symbol),
        "set-positions": (probe, f"{symbol}={mark}@10", "--clear-others"),
        "pause": (anyone, *rng.choice([(), ("--cancel-orders",)])),
        "retire": (anyone, "--keep-positions"),
        "move": (anyone, worker),
        "drain": (worker,),
        "rebalance": (),
        "maintenance": ("begin", node),
        "deploy": (*_new(rng, "Probe", f"Probe-late{mark}"), "--max-notional", str(PROBE_NOTIONAL)),
        "export": (),
        "reduce-only": (reduced, *rng.choice([(), ("--cancel-orders",)])),
    }
    undoing = {
        "pause": ("resume", anyone),
        "reduce-only": ("reduce-only", reduced, "--undo"),
        "drain": ("drain", worker, "--undo"),
        "maintenance": ("maintenance", "end", node),
    }
    steps = [Step(at, (verb, *words[verb]))]
    if verb in undoing:
        steps.append(Step(at + rng.uniform(1, 3), undoing[verb]))
    return steps


def _draw_flattening(rng: random.Random, scenario: Scenario) -> list[Step]:
    """It spares the probes, whose positions may have been set by hand."""
    steps = []
    for at in range(2, int(scenario.duration - CALM_END_S), 7):
        name, aimed = rng.choice(scenario.names()[:-PROBES]), _aim(rng, at, scenario.faults, (0.5, 1))
        steps += [Step(aimed, ("flatten", name, "--yes")), Step(at + 4, ("resume", name))]
    return steps


def _new(rng: random.Random, class_name: str, name: str) -> tuple[str, ...]:
    symbols = ",".join(map(str, rng.sample(range(20), 3)))
    code = ("--jar", LATE_JAR, "--class", class_name, *rng.choice([(), ("--one-site",)]))
    return (*code, "--name", name, "--home", rng.choice(SITES), "--symbols", symbols)


def _deploy_rogue(rng: random.Random) -> Step:
    words = ("deploy", *_new(rng, limits.ROGUE, ROGUE), "--max-position", "1500")
    return Step(0, words, insist=True)


def _draw_limits(rng: random.Random, at: float) -> list[Step]:
    if rng.random() < 0.25:
        latch, loosen = (("set", ROGUE, "--runaway-denials", most) for most in ("1", "1000"))
        return [Step(at, latch), Step(at + 1, loosen), Step(at + 3, ("resume", ROGUE))]
    choices = {
        "--max-quantity": (350, 1_000_000),
        "--max-notional": (50_000, 10_000_000),
        "--price-band-bps": (350, 750, 1000),
        "--max-order-rate": (8, 15, 1000),
    }
    options = (word for key, values in choices.items() for word in (key, str(rng.choice(values))))
    return [Step(at, ("set", ROGUE, *options))]


def _draw_halt(
    rng: random.Random, at: float, names: Sequence[str], faults: Sequence[Fault]
) -> list[Step]:
    scope = rng.choice(["--all", rng.choice(names), rng.choice(names)])
    cut_off = [f.target for f in faults if f.do in ("isolate", "cut") and f.start < at < f.end]
    desk = ("--desk", f"{rng.choice([site for site in SITES if site in cut_off] or SITES)}.desk")
    halt = ("halt", scope, *rng.choice([(), ("--cancel-orders",)]), *rng.choice([(), desk, desk]))
    if rng.random() < 0.1:
        return [Step(at, halt, user=VIEWER)]
    lift = Step(at + rng.uniform(1.5, 5), ("lift", rng.choice([scope, "--all"])), user="lifter")
    return [Step(at, halt, user="halter"), lift]
