"""Gives the operator's commands to a running lab, and records each with its answer."""

from __future__ import annotations

import base64
import http.client
import json
import os
import shutil
import subprocess
import time
import zipfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

TWINLANE = Path(__file__).resolve().parents[2] / "twinlane"
COMMANDS = "commands.jsonl"
PROBE_JAR = "probe.jar"
# The same classes under another hash, so that deploying it must move a jar.
LATE_JAR = "late.jar"
FIRM_FILE = "firm.toml"
EXPORT = "export-{}.csv"
DEPLOYING = "Deploying "
OPENING = "The market opens."
# Seconds for which a command tries. Many faults outlast it, so some commands end unconfirmed.
PATIENCE_S = 4
CALM_S = 10
# When the market opened on this machine's monotonic clock, as the lab measured it.
OPENED = "open-monotonic-ns.txt"
# How far the times of commands are trusted.
CLOCK_ERROR_S = 0.5
READS = ("status", "export")
# These are given under a user's credentials. Any other action is signed with a name.
DESK_VERBS = ("halt", "lift")
# The lab's first user, who lifts what is still halted, and a user who may only look.
CLOSER = "admin"
VIEWER = "viewer"


@dataclass(frozen=True)
class Step:
    """A command, given at this time after the open, or as soon as its operator is free."""

    at: float
    words: tuple[str, ...]
    # Whether it is repeated until it is confirmed, and given even if the operator is late.
    insist: bool = False
    user: str = ""


@dataclass(frozen=True)
class Command:
    """What was given, and what came back. `author` is its own name in the log."""

    author: str
    words: Sequence[str]
    start: float
    end: float
    code: int
    answer: str
    user: str = ""

    def json(self) -> dict[str, Any]:
        return json.JSONDecoder().raw_decode(self.answer)[0] if self.answer[:1] == "{" else {}

    def option(self, name: str) -> str:
        return self.words[self.words.index(name) + 1] if name in self.words else ""


def build_probe(out: Path) -> None:
    """Compiles the strategies against the newest build, and writes the data sets of the probes."""
    jars = TWINLANE.parent.glob("target/builds/*/twinlane-examples.jar")
    library = max(jars, key=lambda jar: jar.stat().st_mtime).parent / "lib"
    files = out / "probe"
    sources = Path(__file__).parent.glob("*.java")
    javac = ["javac", "--release", "17", "-proc:none", "-cp", f"{library}/*", "-d", files]
    subprocess.run([*javac, *sources], check=True)
    subprocess.run(["jar", "cf", out / PROBE_JAR, "-C", files, "."], check=True)
    with zipfile.ZipFile(shutil.copy(out / PROBE_JAR, out / LATE_JAR), "a") as late:
        late.writestr("late.txt", "")
    for mark in range(1, 100):
        (files / f"{mark}.data").write_bytes(bytes([mark]) * 200_000)


def operate(
    shifts: Sequence[Sequence[Step]],
    close: float,
    lab: subprocess.Popen[bytes],
    directory: Path,
    cluster: Path,
) -> None:
    """Runs each shift as one operator. An overdue step is left out near the close."""
    if not _awaited(DEPLOYING, _output(directory), lab):
        return
    users = {step.user for shift in shifts for step in shift} - {"", CLOSER}
    with ThreadPoolExecutor() as pool:
        added = {user: pool.submit(_add_user, user, cluster) for user in users}
        if (opened := await_open(lab, directory)) is None:
            return
    credentials = {user: secret.result() for user, secret in added.items()}

    def now() -> float:
        return time.monotonic() - opened

    def give(author: str, step: Step) -> Command:
        start, secret = now(), credentials.get(step.user, "")
        if "--desk" in step.words:
            code, answer = _post_halt(author, step.words, secret, cluster)
        else:
            code, answer = _run(author, step.words, secret, cluster, directory)
        return Command(author, step.words, start, now(), code, answer, step.user)

    def work(number: int) -> list[Command]:
        given: list[Command] = []
        for step in shifts[number]:
            time.sleep(max(0.0, step.at - now()))
            while lab.poll() is None and (step.insist or now() < max(step.at + 1, close - CALM_S)):
                given.append(give(f"op{number}-{len(given)}", step))
                if not step.insist or given[-1].code != 1:
                    break
        return given

    with ThreadPoolExecutor(len(shifts)) as pool:
        commands = [command for given in pool.map(work, range(len(shifts))) for command in given]
    lines = (json.dumps(asdict(c)) + "\n" for c in sorted(commands, key=lambda c: c.start))
    (directory / COMMANDS).write_text("".join(lines), encoding="utf-8")


def await_open(lab: subprocess.Popen[bytes], directory: Path) -> float | None:
    """Returns the open's `time.monotonic()`, unless the lab ends first."""
    path = directory / OPENED
    # The file of an earlier run is gone by the time that the lab announces the open.
    opens = _awaited(OPENING, _output(directory), lab) and _awaited("\n", path, lab)
    return int(path.read_text(encoding="utf-8")) / 1e9 if opens else None


def _output(directory: Path) -> Path:
    return directory.with_name(directory.name + ".txt")


def _awaited(words: str, file: Path, lab: subprocess.Popen[bytes]) -> bool:
    while not file.exists() or words not in file.read_text(encoding="utf-8"):
        if lab.poll() is not None:
            return False
        time.sleep(0.01)
    return True


def _add_user(name: str, cluster: Path) -> str:
    role = VIEWER if name == VIEWER else "operator"
    line = [TWINLANE, "user", "add", name, "--role", role, "--cluster", cluster]
    return subprocess.run(line, capture_output=True, text=True, check=True).stdout.strip()


def _run(
    author: str, words: Sequence[str], credentials: str, cluster: Path, directory: Path
) -> tuple[int, str]:
    if words[0] == "apply":
        words = _fleet_file(words, directory.with_name(f"{directory.name}-{author}.toml"))
    elif words[0] == "found":
        words = ("apply", FIRM_FILE, "--yes")
    signatures = {
        "status": (),
        "export": ("--out", f"{directory.name}/{EXPORT.format(author)}"),
        "halt": ("--json", "--reason", author),
        "lift": (),
    }
    line = [TWINLANE, *words, *signatures.get(words[0], ("--operator", author))]
    line += ["--cluster", cluster.resolve(), "--timeout", str(PATIENCE_S)]
    variables = os.environ | ({"TWINLANE_CREDENTIALS": credentials} if credentials else {})
    done = subprocess.run(line, cwd=directory.parent, env=variables, capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def _fleet_file(words: Sequence[str], path: Path) -> tuple[str, ...]:
    """Turns the options of an `upgrade` into a file, and returns the words that apply it."""
    options = list(zip(words[2::2], words[3::2]))
    parameters = ", ".join(value for option, value in options if option == "--param")
    path.write_text(
        f"""[[strategies]]
name = "{words[1]}"
jar = "{dict(options)["--jar"]}"
class = "{dict(options)["--class"]}"
symbols = ["0", "1", "2"]
parameters = {{ {parameters} }}
""",
        encoding="utf-8",
    )
    return ("apply", path.name, "--yes", *(word for word in words if word == "--one-site"))


def _post_halt(
    author: str, words: Sequence[str], credentials: str, cluster: Path
) -> tuple[int, str]:
    strategy = "*" if "--all" in words else words[1]
    body = {"strategy": strategy, "cancelOrders": "--cancel-orders" in words, "reason": author}
    return call(cluster, words[-1], "halt", body, credentials, PATIENCE_S)


def call(
    cluster: Path, name: str, route: str, body: object, credentials: str, patience: float
) -> tuple[int, str]:
    """Asks one desk, which in a split reaches only its own side. Returns as a command would."""
    desk = json.loads((cluster / "cluster.json").read_bytes())["desks"][name]
    basic = base64.b64encode(credentials.encode()).decode()
    headers = {"Authorization": f"Basic {basic}", "Content-Type": "application/json"}
    connection = http.client.HTTPConnection(desk["host"], desk["listen"]["port"], patience)
    try:
        method, text = ("POST", json.dumps(body)) if body else ("GET", None)
        connection.request(method, f"/api/{route}", text, headers)
        response = connection.getresponse()
        return {2: 0, 4: 2}.get(response.status // 100, 1), response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 1, f"no answer: {error}"
    finally:
        connection.close()
