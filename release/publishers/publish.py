"""Publishes signals to a Twinlane strategy, each exactly once, through any failover.

python3 publish.py CREDENTIALS_FILE STRATEGY DESK_URL... < one JSON object a line
"""

import base64
import http.client
import json
import ssl
import sys
import time
import urllib.parse
import uuid
from collections import deque
from collections.abc import Mapping, Sequence
from pathlib import Path

Values = Mapping[str, str | int | float | bool]
DESK_SECONDS = 2


class RefusedError(Exception):
    """Sending the request again as it is will not help."""


class MissedError(RefusedError):
    """The strategy could not hear the signals at these indexes of the batch. It heard the rest."""

    def __init__(self, reason: str, indexes: list[int]) -> None:
        super().__init__(reason)
        self.indexes = indexes


def connection(url: str) -> http.client.HTTPConnection:
    parts = urllib.parse.urlsplit(url)
    if parts.scheme != "https":
        return http.client.HTTPConnection(parts.netloc, timeout=DESK_SECONDS + 1)
    tls = ssl.create_default_context()
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT  # An authority from before 0.5.0 has no key identifier.
    return http.client.HTTPSConnection(parts.netloc, timeout=DESK_SECONDS + 1, context=tls)


class Publisher:
    """One source, which has one batch under way at a time. Give each thread its own."""

    def __init__(self, credentials: str, desks: Sequence[str]) -> None:
        secret = base64.b64encode(credentials.encode()).decode()
        self.headers = {"Authorization": f"Basic {secret}", "Content-Type": "application/json"}
        self.desks = deque(connection(url) for url in desks)
        self.source = uuid.uuid4().hex[-12:]
        self.sequence = 0

    def publish(self, strategy: str, signals: Sequence[Values]) -> int:
        """Tries until the batch is heard, and returns the number of its last signal."""
        self.sequence += 1
        key = {"source": self.source, "sequence": self.sequence}
        batch = {"strategy": strategy, "signals": signals, "timeoutSeconds": DESK_SECONDS}
        body = json.dumps(key | batch, allow_nan=False).encode()
        while True:
            desk = self.desks[0]
            try:
                desk.request("POST", "/api/signal", body, self.headers)
                response = desk.getresponse()
                answer = json.load(response)
                if response.status == 200:
                    return int(answer["last"])
                if "missed" in answer:
                    indexes = [number - answer["first"] for number in answer["missed"]]
                    raise MissedError(answer["error"], indexes)
                if response.status < 500:
                    raise RefusedError(answer["error"])
                raise ConnectionError(answer["error"])
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as failure:
                print(f"{desk.host}:{desk.port}: {failure}", file=sys.stderr)
            desk.close()
            self.desks.rotate()
            time.sleep(0.05)


def main(credentials: Path, strategy: str, desks: list[str]) -> None:
    publisher = Publisher(credentials.read_text("utf-8-sig").strip(), desks)
    for number, line in enumerate(sys.stdin.buffer, 1):
        try:
            if line.strip():
                print(publisher.publish(strategy, [json.loads(line)]), flush=True)
        except (RefusedError, ValueError) as mistake:
            sys.exit(f"line {number}: {mistake}")


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
