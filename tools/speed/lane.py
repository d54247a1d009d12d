"""Times one lane's deliveries in several builds, which take turns on one core and so meet the same noise.

python3 -m tools.speed.lane [--mix MIX] [--frame MICROSECONDS] [--standby] BUILD...

A BUILD is a folder under a checkout's target/builds, and may be followed by options of the JVM: BUILD,-XX:+A,-XX:-B.
Each line gives a delivery's median processor time, and its median ratio to the first build's. Builds that agree show the same hash.
"""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path
from statistics import median

PACKAGE = "dev.twinlane.bench.lane"
SOURCES = Path(__file__).resolve().parents[2] / "testing/bench/src/test/java" / PACKAGE.replace(".", "/")


def libraries(build: str) -> str:
    return os.pathsep.join(map(str, sorted(Path(build, "lib").glob("*.jar"))))


def start(variant: str, classes: str, arguments: list[str]) -> subprocess.Popen[str]:
    build, *more = variant.split(",")
    path = ["-cp", classes + os.pathsep + libraries(build)]
    options = subprocess.check_output(["java", *path, f"{PACKAGE}.WorkerOptions"], text=True).split()
    command = ["java", *options, *more, *path, f"{PACKAGE}.LaneBenchmark", f"{build}/twinlane-examples.jar", *arguments]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def read(lane: subprocess.Popen[str]) -> str:
    line = lane.stdout.readline() if lane.stdout else ""
    if not line:
        raise SystemExit("a benchmark has ended early")
    return line.strip()


def take_turn(lane: subprocess.Popen[str]) -> float:
    print(file=lane.stdin, flush=True)
    return float(read(lane))


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--mix", default="open", choices=["open", "headroom", "next", "uneven"])
    parser.add_argument("--frame", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=25)
    parser.add_argument("--standby", action="store_true")
    parser.add_argument("builds", nargs="+")
    args = parser.parse_args()
    role = "standby" if args.standby else "emitter"
    arguments = [args.mix, str(args.frame), role, str(max(os.sched_getaffinity(0)))]
    with tempfile.TemporaryDirectory() as classes:
        first = libraries(args.builds[0].split(",")[0])
        subprocess.check_call(["javac", "-nowarn", "-proc:none", "-d", classes, "-cp", first, *map(str, SOURCES.glob("*.java"))])
        lanes = [start(variant, classes, arguments) for variant in args.builds]
        greetings = [read(lane) for lane in lanes]
        rounds = [[take_turn(lane) for lane in lanes] for _ in range(args.rounds)]
        for i, lane in enumerate(lanes):
            lane.communicate()
            time = median(times[i] for times in rounds)
            ratio = median(times[i] / times[0] for times in rounds)
            print(f"{args.mix} {time:.0f} ns, {ratio:.2f} of the first, {greetings[i]}: {args.builds[i]}")


if __name__ == "__main__":
    main()
