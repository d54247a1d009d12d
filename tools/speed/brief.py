"""Plays a scenario with a new seed, and prints its figures in a few lines.

python3 PATH/brief.py [FILE.toml [CALM_SECONDS PEAK_SECONDS]] [KEY=VALUE...]

Run it from the root of the checkout to be timed, which may be of an older release. With the two times, the scenario ends
after that much of its first two rates, and its faults come two thirds into the second. The default is scenarios/open.toml 8 15.
Each KEY=VALUE, such as protocol=fix, is added to its [exchange]. The evidence stays in runs/brief,
and the lab's output in runs/brief.txt.
"""

import json
import os
import random
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import Any

OUT = Path("runs/brief")


def cut(text: str, calm: int, peak: int) -> str:
    rates = re.findall(r"(?m)^ *\{ from = .*ticks_per_second.*\n", text)
    text = text.replace("".join(rates), rates[0] + re.sub(r'from = "\w+"', f'from = "{calm}s"', rates[1]))
    text = re.sub(r"(?m)^duration = .*", f'duration = "{calm + peak}s"', text)
    text = re.sub(r"(?m)^at = .*", f'at = "{calm + 2 * peak // 3}s"', text)
    return re.sub(r"(?m)^measure = .*", f'measure = {{ from = "{calm}s", to = "{calm + peak}s" }}', text)


def withheld_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def shares(parts: dict[str, float]) -> str:
    return " ".join(f"{name} {100 * share:.2f}" for name, share in parts.items() if share >= 0.00005)


def print_busy(report: dict[str, Any]) -> None:
    """Sums the threads of one kind, and gives the lanes of North's log node and first worker singly."""
    kinds: Counter[str] = Counter()
    lanes = []
    for process, usage in report["processes"].items():
        for thread, cores in usage.get("busy_threads", {}).items():
            name = thread.replace(process, "lane") if " " not in thread else thread.replace(process, "")
            kinds[re.sub(r"north\.|south\.|[-\d/ ]", "", f"{process}:{name}")] += cores
            if re.fullmatch(r"north\.(log|worker1)/\d+", thread):
                lanes.append(f"{thread} {cores:.2f}")
    print(f"busy cores {report['busy_cores']}:", *(f"{kind} {n:.2f}" for kind, n in kinds.most_common(18)))
    print("lanes:", *lanes)


def describe(report: dict[str, Any]) -> None:
    waits = report["tick_to_order_us"]
    print(*(f"{key} {min(waits[key] or 0, 1e9):.0f}" for key in ("p50", "p99", "p999", "max", "first_second_p99")))
    print(
        f"expired {report['cancelled_unsent']} moves {report['emitter_moves']['count']}",
        *(f"{key} {report[key]['p50']:.0f}/{report[key]['p99']:.0f}" for key in ("sync_us", "log_sync_us", "shaper_error_us")),
    )
    if "cpu_us_per_request" in report:
        costs = (f"{key} {micros}" for key, micros in report["cpu_us_per_request"].items())
        print(f"taken {report['orders_per_second']:.0f}/s, floor {report['fix_floor_us']:.0f}, us each:", *costs)
    if report.get("failover_wait_us"):
        parts = (f"{key} {waits[key]['p50'] or 0:.6g}/{waits[key]['p99'] or 0:.6g}" for key in ("outside_faults", "during_faults"))
        print(f"failover {report['failover_wait_us']:.6g}", *parts)
    stages = (report["stages_us"] or {}).items()
    print("stages p50/tail:", *(f"{name} {stage['p50']:.0f}/{stage['tail_mean']:.0f}" for name, stage in stages))
    for row in (report.get("slow_orders") or [])[:4]:
        if row["share"] < 0.5:
            print(f">{row['over_us']}: {100 * row['share']:.2f}% = {shares(row['by_cause'])} | {shares(row['by_stage'])}")
    if report.get("busy_cores"):
        print_busy(report)
        print("collections:", *(f"{key} {report['collections_us'][key] or 0:.0f}" for key in ("count", "p50", "max")))
    processes = report["processes"]
    print("MiB:", *(f"{name} {processes[name]['peak_memory_bytes'] >> 20}" for name in ("north.log", "north.worker1", "witness")))


def main(exchange: dict[str, str], scenario: str, *times: str) -> int:
    added = "".join(f'\n{key} = "{value}"' for key, value in exchange.items())
    text = Path(scenario).read_text().replace("[exchange]", "[exchange]" + added)
    seed = random.randrange(1000, 1_000_000)
    text = re.sub(r"(?m)^seed = .*", f"seed = {seed}", cut(text, *map(int, times)) if times else text)
    OUT.parent.mkdir(exist_ok=True)
    OUT.with_suffix(".toml").write_text(text)
    before = withheld_seconds()
    command = ["./twinlane", "lab", "run", str(OUT.with_suffix(".toml")), "--out", str(OUT)]
    played = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    OUT.with_suffix(".txt").write_text(played.stdout)
    family = re.findall(r"cpu family\s*: (\d+)", Path("/proc/cpuinfo").read_text())[:1]
    print(f"exit {played.returncode} seed {seed} withheld {withheld_seconds() - before:.1f} s, CPU family", *family)
    if played.returncode:
        print(played.stdout[-300:])
    print(*re.findall(r"The lab itself.*\n", played.stdout), end="")
    if (OUT / "report.json").exists():
        report = json.loads((OUT / "report.json").read_text())
        if not report["passed"]:
            print("broke:", *(name for name, held in report["promises"].items() if not held))
        if "tick_to_order_us" in report:
            describe(report)
    if (OUT / "logins.csv").exists():
        subprocess.run([sys.executable, Path(__file__).with_name("resumption.py"), OUT], check=False)
    return played.returncode


if __name__ == "__main__":
    plain = [word for word in sys.argv[1:] if "=" not in word]
    if len(plain) not in (0, 1, 3):
        sys.exit(__doc__)
    keys = dict(word.split("=", 1) for word in sys.argv[1:] if "=" in word)
    sys.exit(main(keys, *(plain or ["scenarios/open.toml", "8", "15"])))
