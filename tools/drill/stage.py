"""A cluster to drill on, the operator's commands, and the transcript."""

import json
import math
import os
import re
import shlex
import shutil
import subprocess
import time
from pathlib import Path

from .processes import ROOT, TWINLANE, Children, Failure, free_ports, wait_for
from .prometheus import Prometheus

HERE = Path(__file__).parent
NODES = ["exchange", "witness"] + [f"{site}.{kind}" for site in ("north", "south") for kind in ("log", "worker1", "desk")]

ABOUT_THE_PAST = {"IntentsCancelledUnsent", "HashMismatch", "RiskDenials"}
RUNBOOK = ROOT / "docs/runbook.md"
# A step has its effect within this time, even if a node must first start or time out.
EFFECT_S = 30
# A desk's look, which may wait for a silent node, a scrape and an evaluation.
RELAY_S = 8

CLUSTER = """
data = "{directory}/data"
archive = "{directory}/archive"
base_port = {port}
[cluster]
failure_timeout = "1000ms"
segment_size = "8MB"
log_memory = "8MB"
{settings}
[north]
logs = ["127.0.0.1"]
workers = ["127.0.0.1"]
[south]
logs = ["127.0.0.1"]
workers = ["127.0.0.1"]
[witness]
host = "127.0.0.1"
[exchange]
host = "127.0.0.1"
market = "{market}"
"""


def hold_s(alert: str) -> float:
    """How long the runbook says that an alert's condition must last."""
    said = re.search(rf"### {alert}\s+\*\w+, (?:at once|after ([\d.]+) s)", RUNBOOK.read_text())
    if not said:
        raise Failure(f"the runbook gives no time for {alert}")
    return float(said[1] or 0)


class Stage:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        self.directory = directory
        self.cluster = directory / "prod"
        self.children = Children(directory)
        self.launcher = TWINLANE
        self.seen: set[str] = set()
        self.prometheus: Prometheus

    def install(self, settings: str = "") -> None:
        """Starts every node from its own files, with one strategy that trades from North."""
        toml = CLUSTER.format(
            directory=self.directory, port=free_ports(30) + 2, settings=settings, market=HERE / "links.toml"
        )
        (self.directory / "cluster.toml").write_text(toml)
        self.run(f"cluster configure {self.directory}/cluster.toml")
        self.watch()
        self.start(*NODES)
        self.build("sound", "")
        up = "sum by (instance) (twinlane_log_leader) == 2 and min by (instance) (twinlane_node_up) == 1"
        wait_for("the cluster's start", lambda: len(self.prometheus.query(up)) == 2)
        self.deploy("probe", "sound")
        self.run("open-market")
        self.await_calm()
        self.prometheus.lint_metrics()

    def open_lab(self) -> None:
        """Plays links.toml, whose faults need the lab's links and disks."""
        self.children.start("lab", [TWINLANE, "lab", "up", str(HERE / "links.toml"), "--out", str(self.cluster)])
        wait_for("the lab's files", (self.cluster / "cluster.json").exists)
        self.watch()

    def watch(self) -> None:
        answer = self.run("user add prometheus --role viewer", quiet=True)
        credentials = next(word for word in answer.split() if word.startswith("prometheus:"))
        self.prometheus = Prometheus(self.children, self.cluster, credentials)

    def start(self, *nodes: str, java_options: str = "") -> None:
        environment = {**os.environ, "JAVA_TOOL_OPTIONS": java_options} if java_options else None
        for node in nodes:
            self.say(f"start {node} {java_options}")
            self.children.start(node, [self.launcher, "node", "--cluster", str(self.files(node)), node], environment)

    def kill(self, *nodes: str) -> None:
        self.say("kill " + " ".join(nodes))
        self.children.stop(*nodes)

    def power_off(self, node: str) -> None:
        self.kill(node)
        shutil.rmtree(self.place(node, "scratch"), ignore_errors=True)

    def nodes(self) -> list[str]:
        return sorted(folder.name for folder in self.cluster.glob("nodes/*"))

    def files(self, node: str) -> Path:
        return self.cluster / "nodes" / node

    def place(self, node: str, kind: str) -> Path:
        """Returns a node's data, archive or scratch directory."""
        return Path(json.loads((self.cluster / "cluster.json").read_text())["nodes"][node][kind])

    def build(self, jar: str, bug: str) -> None:
        """Makes a jar of Probe.java, with a statement added to every tick."""
        classes = self.directory / jar
        classes.mkdir()
        source = classes / "Probe.java"
        source.write_text((HERE / "Probe.java").read_text().replace("// A drill's bug goes here.", bug))
        subprocess.run(["javac", "-cp", ROOT / "runtime/api/target/classes", source], check=True)
        subprocess.run(["jar", "cf", f"{classes}.jar", "-C", classes, "Probe.class"], check=True)

    def deploy(self, name: str, jar: str, options: str = "") -> None:
        symbols = ",".join(map(str, range(10)))
        self.run(
            f"deploy --jar {self.directory / jar}.jar --class Probe --name {name} --home north"
            f" --symbols {symbols} {options}"
        )

    def run(self, line: str, says: str = "", codes: tuple[int, ...] = (0,), quiet: bool = False) -> str:
        """Gives an operator's command, and checks its exit code and words."""
        cluster = [] if "--cluster" in line or line.startswith("log ") else ["--cluster", str(self.cluster)]
        done = subprocess.run([self.launcher, *shlex.split(line), *cluster], capture_output=True, text=True)
        output = done.stdout + done.stderr
        self.say(f"$ twinlane {line}" + ("" if quiet else f"\n{output}"))
        if done.returncode not in codes or says not in output:
            raise Failure(f"twinlane {line} exited with {done.returncode}, and should have said {says!r}:\n{output}")
        return output

    def expect_recorded(self, kind: str) -> None:
        """Waits until both sites' archives say who gave a command."""
        for node in ("north.log", "south.log"):
            line = f"log dump {self.place(node, 'archive')} --trail --type {kind}"
            wait_for(line, lambda: re.search(r"operator=\w", self.run(line, codes=(0, 1), quiet=True)) is not None)

    def expect(self, name: str, subject: str = "", effect_s: float = EFFECT_S) -> None:
        """Prometheus must fire an alert in the runbook's time from when the nodes show its condition."""
        due = math.inf

        def fired() -> bool:
            nonlocal due
            asked = time.monotonic()
            if self.fires(name, subject):
                return True
            if not re.search(rf"{name}.*{re.escape(subject)}", self.run("alerts", codes=(0, 1, 2), quiet=True)):
                due = math.inf
            elif asked > due:
                raise Failure(f"{name} {subject} did not fire within {hold_s(name) + RELAY_S} s of its condition")
            else:
                due = min(due, time.monotonic() + hold_s(name) + RELAY_S)
            return False

        seconds = wait_for(f"{name} {subject}", fired, effect_s + hold_s(name) + RELAY_S)
        self.seen.add(name)
        self.say(f"FIRING {name} {subject}, after {seconds:.0f} s, with {due - time.monotonic():.1f} s to spare")

    def expect_cleared(self, *names: str, effect_s: float = EFFECT_S) -> None:
        def cleared() -> bool:
            return not any(self.fires(name, "") for name in names)

        seconds = wait_for(f"the end of {names}", cleared, effect_s + RELAY_S)
        self.say(f"CLEARED {' '.join(names)}, after {seconds:.0f} s")

    def await_calm(self) -> None:
        """Waits until both desks find the cluster ready, and only alerts about the past remain."""

        def calm() -> bool:
            names = {name for name, _ in self.prometheus.firing()} - ABOUT_THE_PAST
            return len(self.prometheus.query("twinlane_ready == 1")) == 2 and not names

        self.say(f"CALM, after {wait_for('a calm cluster', calm):.0f} s")

    def fires(self, name: str, subject: str) -> bool:
        return any(one == name and subject in ("", about) for one, about in self.prometheus.firing())

    def say(self, text: str) -> None:
        with open(self.directory / "transcript.txt", "a") as transcript:
            print(text, file=transcript)

    def remove_scratch(self) -> None:
        for node in self.nodes():
            if not node.endswith(".desk"):
                shutil.rmtree(self.place(node, "scratch"), ignore_errors=True)

    def close(self) -> None:
        self.children.close()
        self.remove_scratch()
