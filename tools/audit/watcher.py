"""Records what each desk of a running lab tells an operator."""

from __future__ import annotations

import base64
import http.client
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from .operators import OPENING, awaited

LOOKS = "looks.jsonl"
EVERY_S = 0.25
PATIENCE_S = 1.0


@dataclass(frozen=True)
class Look:
    """The strategies that a desk showed as trading and the alerts it had raised, when asked."""

    time: float
    desk: str
    trading: list[str]
    alerts: list[str]
    ready: bool = False


def watch(lab: subprocess.Popen[bytes], directory: Path) -> None:
    """Returns when the lab ends. Its clock starts a little after the open, so it errs early."""
    if not awaited(OPENING, lab, directory):
        return
    opened = time.monotonic()
    desks = json.loads((directory / "cluster.json").read_bytes())["desks"]
    basic = base64.b64encode((directory / "credentials").read_bytes().strip()).decode()

    def get(desk: str, route: str) -> Any:
        host, port = desks[desk]["host"], desks[desk]["listen"]["port"]
        connection = http.client.HTTPConnection(host, port, PATIENCE_S)
        try:
            connection.request("GET", route, headers={"Authorization": f"Basic {basic}"})
            return json.load(connection.getresponse())
        finally:
            connection.close()

    def follow(desk: str) -> list[Look]:
        looks = []
        while lab.poll() is None:
            asked = time.monotonic() - opened
            try:
                status = get(desk, "/api/status")
                alerts = [alert["name"] for alert in get(desk, "/api/alerts")["alerts"]]
                trading = [s["name"] for s in status["strategies"] if s["trading"]]
                looks.append(Look(asked, desk, trading, alerts, status["ready"]))
            except (OSError, http.client.HTTPException, ValueError, KeyError):
                pass  # The desk shares the fate of its site, and a silent one says nothing false.
            time.sleep(EVERY_S)
        return looks

    with ThreadPoolExecutor(len(desks)) as pool:
        looks = sorted((k for own in pool.map(follow, desks) for k in own), key=lambda k: k.time)
    lines = (json.dumps(asdict(look)) + "\n" for look in looks)
    (directory / LOOKS).write_text("".join(lines), encoding="utf-8")
