"""For one experiment: plays the open while constants change each second, and one twin of each worker has other options.

python3 knobs.py RUN_NUMBER. Prints each change's effect, by least squares over the seconds.
"""
import csv, json, os, random, re, subprocess, sys, threading, time
from collections import defaultdict
import numpy as np
import brief

LEVELS = {"standby": [0, 3_000_000, 6_000_000], "emitgap": [0, 0, 600_000], "pauses": [0, 400], "hold": [0, 0, -1],
          "handover": [0, 150_000, 1_500_000], "batch": [0, 80_000], "touches": [0, 32], "longturn": [0, 600_000]}
INLINE = "-XX:InlineSmallCode=2500 -XX:FreqInlineSize=325"
TRAPS = "-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4"
OPTIONS = {"huge": "-Dhuge=true", "inline": INLINE, "traps": TRAPS, "usual": f"{INLINE} {TRAPS} -XX:+UseTypeSpeculation"}
CALM, SETTLE, SECONDS = 6, 4, 54
run = int(sys.argv[1])
terms = [(k, name, v) for k, (name, vs) in enumerate(LEVELS.items()) for v in vs if v]

def design(plan):
    return np.array([[1] + [row[k] == v for k, _, v in terms] for row in plan], float)

def draw():
    return list(zip(*(random.sample(vs * (SECONDS // len(vs)), SECONDS) for vs in LEVELS.values())))

plan = max((draw() for _ in range(1500)), key=lambda p: np.linalg.slogdet(design(p).T @ design(p))[1])
os.environ["TWINLANE_KNOBS"] = ";".join(",".join(map(str, row)) for row in plan)
pairs = {}
for i, (name, options) in enumerate(OPTIONS.items()):
    sites = ["north", "south"][:: 1 if (run + i) % 2 else -1]
    pairs[name] = [f"{site}.worker{(i + run // 2) % 4 + 1}" for site in sites]
    os.environ["TWINLANE_" + pairs[name][0].replace(".", "_")] = options
brief.describe = lambda r: print(*(f"{k} {r['tick_to_order_us'][k]:.5g}" for k in ("p50", "p99")), "expired", r["cancelled_unsent"], "moves", r["emitter_moves"]["count"], "cores", r["busy_cores"])
code = brief.main("scenarios/open.toml", str(CALM), str(SETTLE + SECONDS + 1))
opened = int((brief.OUT / "open-monotonic-ns.txt").read_text())
first = opened // 10**9 + CALM + SETTLE + 1
slots = range(first, first + SECONDS)
busy, twins, waits = defaultdict(lambda: defaultdict(float)), defaultdict(float), defaultdict(list)
for row in csv.DictReader(open(brief.OUT / "busy.csv")):
    slot, process, thread, cores = round((int(row["from_ns"]) + opened) / 1e9), row["process"], row["thread"], int(row["busy_ns"]) / 1e9
    if slot not in slots or process in ("exchange", "shaper"):
        continue
    lane = re.fullmatch(r"(north|south)\.\w+/(\d)", thread)
    kind = "rest"
    if "worker" in process:
        kind = ("emit" if (lane[1] == "north") == (lane[2] == "0") else "stby") if lane else "pool" if thread.startswith("pool") else kind
        twins[process, kind] += cores / SECONDS
    elif lane:
        kind = "log"
    busy[slot][kind] += cores
for row in csv.DictReader(open(brief.OUT / "stages.csv")):
    at = int(row["cause_time_ns"]) + opened
    if at % 10**9 > 10**7:
        waits[at // 10**9].append(sum(int(v) for v in list(row.values())[3:]) / 1e6)
KINDS = ["emit", "stby", "pool", "log", "rest"]
y = np.array([[busy[s][k] for k in KINDS] + list(np.percentile(waits[s] or [99], [50, 90, 99])) for s in slots])
x = design([plan[s % SECONDS] for s in slots])

def fit(column):
    """Huber's weights keep a second that the host disturbed from deciding."""
    w = np.ones(len(column))
    for _ in range(30):
        b = np.linalg.lstsq(x * w[:, None], column * w, rcond=None)[0]
        r = abs(column - x @ b) + 1e-9
        w = np.sqrt(np.minimum(1, 2 * np.median(r) / r))
    return [*b, 1.5 * np.median(r)]

print(*KINDS, "p50 p90 p99; orders a second", len(waits[first]))
for name, row in zip(["base", *(f"{n}={v}" for _, n, v in terms), "scatter"], np.array([fit(c) for c in y.T]).T):
    print(name, *(f"{v:.2f}" for v in row))
for name, pair in pairs.items():
    totals = [sum(twins[p, k] for k in KINDS[:3]) for p in pair]
    print(name, pair[0], f"{totals[0] / totals[1]:.3f}", *(f"{k} {twins[pair[0], k]:.2f}/{twins[pair[1], k]:.2f}" for k in ("emit", "stby", "pool", "rest")))
sys.exit(code)
