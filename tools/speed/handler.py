"""Prints a feed handler's greatest sustained rate, and its cost and delay at a steady one.

python3 tools/speed/handler.py [RESTING_ORDERS DEEP_RATIO MESSAGES_A_SECOND]

Run it from the root of a checkout. Without arguments it plays a million resting orders, first with every message a tick, and
then with one in five. It needs 3 cores and 3 GB. With 8 cores, the other site's handler runs too.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

SOURCES = Path("testing/lab/src/test/java/dev/twinlane/lab/feed")
USUAL = [["1000000", "0", "2000000"], ["1000000", "0.8", "3000000"]]


def main(loads: list[list[str]]) -> None:
    subprocess.run(["./twinlane", "--version"], stdout=subprocess.DEVNULL, check=True)
    build = max(Path("target/builds").glob("*/lib"), key=lambda lib: lib.stat().st_mtime)
    with tempfile.TemporaryDirectory() as classes:
        path = ":".join([classes, *map(str, build.glob("*.jar"))])
        sources = [SOURCES / f"{name}.java" for name in ("HandlerBenchmark", "HandlerSite", "StandIns")]
        subprocess.run(["javac", "-proc:none", "-d", classes, "-cp", path, *sources], check=True)
        for load in loads:
            print("{} orders, deep ratio {}".format(*load), flush=True)
            subprocess.run(["java", "-cp", path, "dev.twinlane.lab.feed.HandlerBenchmark", *load], check=True)


if __name__ == "__main__":
    if len(sys.argv) not in (1, 4):
        sys.exit(__doc__)
    main([sys.argv[1:]] if sys.argv[1:] else USUAL)
