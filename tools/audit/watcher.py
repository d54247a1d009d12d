"""Records what each desk of a running lab tells an operator."""

from __future__ import annotations

import base64
import contextlib
import csv
import http.client
import io
import itertools
import json
import math
import random
import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from .operators import await_open

LOOKS = "looks.jsonl"
ANSWERS = "answers.jsonl"
STREAMED = "stream.jsonl"
BOOKS = ("positions", "open-orders", "exposure", "status")
POLLED = "export/fills"
EVERY_S = 0.25
POLL_EVERY_S = 0.5
PATIENCE_S = 1.0
# The silence after which the manual tells a reader of the stream to change desks.
STREAM_PATIENCE_S = 3.0
# That reader hangs up within this time of its first row, at any event.
STAY_S = 3.0
# A desk shares the fate of its site, and a silent one says nothing false.
SILENCE = (OSError, http.client.HTTPException, ValueError, KeyError)


@dataclass(frozen=True)
class Look:
    """The strategies that a desk showed as trading and the alerts it had raised, when asked."""

    time: float
    desk: str
    trading: list[str]
    alerts: list[str]
    ready: bool = False
    # What each alert is about.
    subjects: Sequence[str] = ()


@dataclass(frozen=True)
class Answer:
    """What a desk said on `POLLED` or a route in `BOOKS`, between two times."""

    start: float
    end: float
    desk: str
    route: str
    body: Any


def watch(lab: subprocess.Popen[bytes], directory: Path, books: bool) -> None:
    """Returns when the lab ends."""
    if (opened := await_open(lab, directory)) is None:
        return
    desks = json.loads((directory / "cluster.json").read_bytes())["desks"]
    basic = base64.b64encode((directory / "credentials").read_bytes().strip()).decode()

    @contextlib.contextmanager
    def ask(desk: str, route: str, patience: float) -> Iterator[http.client.HTTPResponse]:
        host, port = desks[desk]["host"], desks[desk]["listen"]["port"]
        with contextlib.closing(http.client.HTTPConnection(host, port, patience)) as connection:
            connection.request("GET", route, headers={"Authorization": f"Basic {basic}"})
            with connection.getresponse() as response:
                yield response

    def fetch(desk: str, route: str) -> tuple[http.client.HTTPResponse, bytes]:
        with ask(desk, route, PATIENCE_S) as response:
            return response, response.read()

    def get(desk: str, route: str) -> Any:
        return json.loads(fetch(desk, route)[1])

    def follow(desk: str) -> list[Look]:
        looks = []
        while lab.poll() is None:
            asked = time.monotonic() - opened
            with contextlib.suppress(*SILENCE):
                status = get(desk, "/api/status")
                raised = get(desk, "/api/alerts")["alerts"]
                alerts = [alert["name"] for alert in raised]
                subjects = [alert["subject"] for alert in raised]
                trading = [s["name"] for s in status["strategies"] if s["trading"]]
                looks.append(Look(asked, desk, trading, alerts, status["ready"], subjects))
            time.sleep(EVERY_S)
        return looks

    def take_stock(desk: str) -> list[Answer]:
        answers = []
        for route in itertools.cycle(BOOKS if books else ()):
            if lab.poll() is not None:
                break
            asked = time.monotonic() - opened
            with contextlib.suppress(*SILENCE):
                body = get(desk, f"/api/{route}")
                answers.append(Answer(asked, time.monotonic() - opened, desk, route, body))
            time.sleep(EVERY_S)
        return answers

    def poll_fills() -> list[Answer]:
        """Goes on from each answer's end as a back office would, asking the desks in turn."""
        answers, cursor = [], ""
        for desk in itertools.cycle(desks if books else ()):
            if lab.poll() is not None:
                break
            asked = time.monotonic() - opened
            with contextlib.suppress(*SILENCE):
                response, text = fetch(desk, f"/api/{POLLED}" + (cursor and f"?from={cursor}"))
                if response.status == http.HTTPStatus.OK:
                    until = response.getheader("Twinlane-Until", "")
                    body = {
                        "from": cursor,
                        "until": until,
                        "good": response.getheader("Twinlane-Good") != "false",
                        "rows": list(csv.DictReader(io.StringIO(text.decode()))),
                    }
                    answers.append(Answer(asked, time.monotonic() - opened, desk, POLLED, body))
                    cursor = until or cursor
            time.sleep(POLL_EVERY_S)
        return answers

    def read_stream() -> list[str]:
        """Resumes at the other desk from the last whole event, as a risk system would."""
        rows, cursor = [], ""
        for desk in itertools.cycle(desks if books else ()):
            if lab.poll() is not None:
                break
            leave, stay = math.inf, random.uniform(0, STAY_S)
            route = "/api/stream" + (cursor and f"?after={cursor}")
            with contextlib.suppress(*SILENCE), ask(desk, route, STREAM_PATIENCE_S) as response:
                for event in _events(response):
                    if event["event"] != "alive":
                        heard = {"event": event["event"], "read": time.monotonic() - opened}
                        rows.append(json.dumps(json.loads(event["data"]) | heard) + "\n")
                        leave = min(leave, time.monotonic() + stay)
                    cursor = event.get("id", cursor)
                    if time.monotonic() > leave or lab.poll() is not None:
                        break
            time.sleep(0.02)
        return rows

    with ThreadPoolExecutor(2 * len(desks) + 2) as pool:
        polls, streamed = pool.submit(poll_fills), pool.submit(read_stream)
        looks, answers = pool.map(follow, desks), pool.map(take_stock, desks)
        _write(directory / LOOKS, sorted(itertools.chain(*looks), key=lambda look: look.time))
        _write(directory / ANSWERS, itertools.chain(*answers, polls.result()))
        if books:
            (directory / STREAMED).write_text("".join(streamed.result()), encoding="utf-8")


def _events(lines: Iterable[bytes]) -> Iterator[dict[str, str]]:
    fields: dict[str, str] = {}
    for line in lines:
        if line == b"\n":
            yield fields
            fields = {}
        else:
            name, _, value = line.decode().rstrip("\n").partition(": ")
            fields[name] = value


def _write(path: Path, items: Iterable[Look | Answer]) -> None:
    path.write_text("".join(json.dumps(asdict(item)) + "\n" for item in items), encoding="utf-8")
