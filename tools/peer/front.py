"""The venue's door. It serves market data, which the executor lacks, and relays the order logins."""

from __future__ import annotations

import contextlib
import random
import select
import socket
import threading
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime, timezone

from ..audit import wire

TICK_EVERY_S = 0.002


@dataclass
class Line:
    """An order login's connection. While a way is held, its bytes and its end wait."""

    port: int
    requests: int = 0
    held: set[str] = field(default_factory=set)


class Front:
    def __init__(self, port: int, executor_port: int, data_logins: Sequence[str]) -> None:
        self.lines: list[Line] = []
        self._executor = ("127.0.0.1", executor_port)
        self._data_logins = data_logins
        self._door = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            threading.Thread(target=self._serve, args=self._door.accept(), daemon=True).start()

    def _serve(self, client: socket.socket, address: tuple[str, int]) -> None:
        with client, contextlib.suppress(OSError):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            logons, _ = wire.split(client.recv(4096, socket.MSG_PEEK).decode("latin-1"))
            if logons and logons[0]["49"] in self._data_logins:
                _publish(client, logons[0]["49"])
            elif logons:
                self.lines.append(line := Line(address[1]))
                with socket.create_connection(self._executor) as venue:
                    venue.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    _relay(line, client, venue)


def _relay(line: Line, client: socket.socket, venue: socket.socket) -> None:
    sources = {"requests": client, "answers": venue}
    while True:
        free = [source for way, source in sources.items() if way not in line.held]
        for source in select.select(free, [], [], 0.01)[0]:
            if not (data := source.recv(1 << 16)):
                return
            line.requests += data.count(b"\x0135=D\x01")
            (venue if source is client else client).sendall(data)


def _publish(client: socket.socket, login: str) -> None:
    number, rest = 0, ""
    cents: dict[tuple[str, str], int] = {}

    def send(kind: str, fields: str) -> None:
        nonlocal number
        number += 1
        now = datetime.now(timezone.utc).strftime("%Y%m%d-%H:%M:%S.%f")
        body = f"35={kind}|49=VENUE|56={login}|34={number}|52={now}|{fields}"
        message = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
        client.sendall(message + b"10=%03d\x01" % (sum(message) % 256))

    while True:
        if select.select([client], [], [], TICK_EVERY_S)[0]:
            if not (data := client.recv(1 << 16)):
                return
            messages, rest = wire.split(rest + data.decode("latin-1"))
            for asked in messages:
                if asked["35"] == "A":
                    send("A", "98=0|108=1|141=Y|")
                elif asked["35"] == "1":
                    send("0", f"112={asked['112']}|")
                elif asked["35"] == "V":
                    cents[asked["262"], asked["55"]] = 10_000
                elif asked["35"] == "5":
                    return send("5", "")
        if cents:
            request, symbol = key = random.choice(list(cents))
            cents[key] += random.choice((-1, 1))
            sides = (f"269={s}|270={(cents[key] + s) / 100:.2f}|271=500|" for s in (0, 1))
            send("W", f"262={request}|55={symbol}|268=2|{''.join(sides)}")
