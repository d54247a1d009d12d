"""A cluster on one machine, set up and run with the commands of the manual."""

from __future__ import annotations

import csv
import io
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from ..audit.operators import TWINLANE

PATIENCE_S = 60
LAYOUT = """\
data = "{out}/data"
archive = "{out}/archive"
base_port = {port}
cluster = {{ failure_timeout = "500ms", segment_size = "4MB", log_memory = "4MB", spin = false }}
north = {{ logs = ["127.0.0.1"], workers = ["127.0.0.1"] }}
south = {{ logs = ["127.0.0.1"], workers = ["127.0.0.1"] }}
witness = {{ host = "127.0.0.1" }}
"""


class Cluster:
    def __init__(self, out: Path, port: int, venue: str) -> None:
        self.out, self.processes = out, dict[str, subprocess.Popen[bytes]]()
        (out / "cluster.toml").write_text(LAYOUT.format(out=out, port=port) + venue, "utf-8")
        self.run("cluster", "configure", out / "cluster.toml")
        self.nodes = sorted(path.name for path in (out / "cluster" / "nodes").iterdir())

    def spawn(self, name: str, command: Sequence[str | Path]) -> None:
        with open(self.out / f"{name}.out", "ab") as output:
            self.processes[name] = subprocess.Popen(command, stdout=output, stderr=output)

    def start(self, node: str) -> None:
        self.spawn(node, [TWINLANE, "node", "--cluster", self.out / "cluster/nodes" / node, node])

    def kill(self, name: str) -> None:
        self.processes[name].kill()
        self.processes.pop(name).wait()

    def close(self) -> None:
        for name in list(self.processes):
            self.kill(name)

    def ask(self, *words: str | Path) -> subprocess.CompletedProcess[str]:
        command = [TWINLANE, *words, "--cluster", self.out / "cluster"]
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)

    def run(self, *words: str | Path) -> str:
        """Repeats a command while it is unconfirmed or incomplete, which exit code 1 says."""
        deadline = time.monotonic() + PATIENCE_S
        while (done := self.ask(*words)).returncode == 1 and time.monotonic() < deadline:
            time.sleep(0.2)
        if done.returncode != 0:
            raise RuntimeError(f"{words[0]}: exit code {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    def export(self, what: str) -> list[dict[str, str]]:
        return list(csv.DictReader(io.StringIO(self.run("export", what))))


def examples() -> Path:
    jars = TWINLANE.parent.glob("target/builds/*/twinlane-examples.jar")
    return max(jars, key=lambda jar: jar.stat().st_mtime)
