"""A small FIX venue that holds its clients to some rules. Each of its ports is a gateway of its own."""

from __future__ import annotations

import contextlib
import itertools
import socket
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from datetime import datetime, timezone

from ..audit import wire

Message = Mapping[str, str]
QUOTE_EVERY_S = 0.02
FILL_EVERY = 3
REQUESTS = ("D", "F", "G", "H", "V")


@dataclass(frozen=True)
class Rules:
    """What a venue has published. A tag's values are separated by spaces, and none allows any."""

    version: str
    target: str
    heartbeats_s: range
    # By the types of message that must have them, with the values that they may have.
    required: Mapping[str, Mapping[str, str]]
    forbidden_on_logon: tuple[str, ...] = ()
    supported: str = "DFGHV"
    reports_on_every_gateway: bool = False

    def breaches(self, message: Message) -> Iterator[str]:
        kind = message["35"]
        wanted = {"8": self.version, "56": self.target}
        for kinds, tags in self.required.items():
            wanted |= tags if kind in kinds else {}
        for tag, values in wanted.items():
            if tag not in message or (values and message[tag] not in values.split()):
                yield f"{kind} has {tag}={message.get(tag, 'nothing')}"
        if kind == "A":
            yield from (f"a Logon has {tag}" for tag in self.forbidden_on_logon if tag in message)
            if int(message["108"]) not in self.heartbeats_s:
                yield f"the heartbeat is {message['108']} s"


@dataclass
class Session:
    """One login at one gateway, whose numbers outlast its connections."""

    rules: Rules
    login: str
    client: socket.socket | None = None
    expected: int = 1
    sent: list[tuple[str, str, str]] = field(default_factory=list)
    subscriptions: dict[str, str] = field(default_factory=dict)

    def send(self, kind: str, body: str = "") -> None:
        self.sent.append((kind, body, _now()))
        self._write(kind, len(self.sent), body)

    def replay(self, first: int, last: int) -> None:
        for number, (kind, body, at) in list(enumerate(self.sent, 1))[first - 1 : last or None]:
            again = (kind, body) if kind in "89j" else ("4", f"123=Y|36={number + 1}|")
            self._write(again[0], number, f"43=Y|122={at}|{again[1]}")

    def _write(self, kind: str, number: int, body: str) -> None:
        text = f"35={kind}|49={self.rules.target}|56={self.login}|34={number}|52={_now()}|{body}"
        data = f"8={self.rules.version}|9={len(text)}|{text}".replace("|", "\x01").encode()
        with contextlib.suppress(OSError):
            if self.client:
                self.client.sendall(data + b"10=%03d\x01" % (sum(data) % 256))


@dataclass
class Order:
    session: Session
    number: int
    terms: Message
    filled: int = 0


class Mock:
    """It fills one in three of the orders and replaces that it takes, and keeps the others."""

    def __init__(self, rules: Rules, ports: list[int]) -> None:
        self.rules = rules
        self.breaches: set[str] = set()
        self.taken: list[Message] = []
        self.position = 0
        self.resting: dict[str, Order] = {}
        self._sessions: dict[tuple[int, str], Session] = {}
        self._numbers = itertools.count(1)
        self._lock = threading.Lock()
        for port in ports:
            door = socket.create_server(("127.0.0.1", port))
            threading.Thread(target=self._accept, args=(door, port), daemon=True).start()
        threading.Thread(target=self._quote, daemon=True).start()

    def _accept(self, door: socket.socket, port: int) -> None:
        while True:
            threading.Thread(target=self._serve, args=(door.accept()[0], port), daemon=True).start()

    def _serve(self, client: socket.socket, port: int) -> None:
        rest = ""
        with client, contextlib.suppress(OSError):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := client.recv(1 << 16):
                messages, rest = wire.split(rest + data.decode("latin-1"))
                with self._lock:
                    for message in messages:
                        self.breaches.update(self.rules.breaches(message))
                        fresh = Session(self.rules, message["49"])
                        session = self._sessions.setdefault((port, fresh.login), fresh)
                        self._hear(session, client, message)

    def _hear(self, session: Session, client: socket.socket, message: Message) -> None:
        kind, number = message["35"], int(message["34"])
        if kind == "A":
            session.client, session.subscriptions = client, {}
            if message.get("141") == "Y":
                session.sent, session.expected = [], 1
            session.send("A", "".join(f"{t}={message[t]}|" for t in ("98", "108", "1137") if t in message))
            if number > session.expected:
                session.send("2", f"7={session.expected}|16=0|")
        if number != session.expected or client is not session.client:
            return
        session.expected = int(message["36"]) if kind == "4" else number + 1
        if kind == "1":
            session.send("0", f"112={message['112']}|")
        elif kind == "2":
            session.replay(int(message["7"]), int(message["16"]))
        elif kind == "5":
            session.send("5")
        elif kind in REQUESTS and kind not in self.rules.supported:
            session.send("3", f"45={number}|372={kind}|373=11|58=unsupported|")
        elif kind == "V":
            session.subscriptions[message["262"]] = message["55"]
        elif kind in REQUESTS:
            self._take(session, message)

    def _take(self, session: Session, request: Message) -> None:
        kind, name = request["35"], request["11"]
        if kind == "H":
            if name in self.resting:
                self._report(self.resting[name], "I", "0")
            return
        self.taken.append(request)
        if kind == "D":
            order = Order(session, next(self._numbers), request)
        elif former := self.resting.pop(request["41"], None):
            order = Order(session, former.number, {**former.terms, **request})
        else:
            answered = 1 if kind == "F" else 2
            session.send("9", f"37=NONE|11={name}|41={request['41']}|39=8|102=1|434={answered}|")
            return
        old = self.rules.version == "FIX.4.2"
        state = {"D": "0", "F": "4", "G": "5"}[kind]
        more = "" if kind == "D" else f"41={request['41']}|"
        self._report(order, state, "0" if state == "5" and not old else state, more)
        if kind != "F" and len(self.taken) % FILL_EVERY == 0:
            order.filled = int(order.terms["38"])
            self.position += order.filled * (1 if order.terms["54"] == "1" else -1)
            self._report(order, "2" if old else "F", "2", f"32={order.filled}|31={order.terms['44']}|")
        elif kind != "F":
            self.resting[name] = order

    def _report(self, order: Order, kind: str, status: str, more: str = "") -> None:
        leaves = 0 if status == "4" else int(order.terms["38"]) - order.filled
        body = "".join(f"{tag}={order.terms[tag]}|" for tag in ("11", "1", "55", "54", "38"))
        body += f"37={order.number}|17={next(self._numbers)}|150={kind}|39={status}|"
        body += f"14={order.filled}|151={leaves}|6=0|60={_now()}|{more}"
        body += "20=0|" * (self.rules.version == "FIX.4.2")
        everywhere = self.rules.reports_on_every_gateway and kind != "I"
        for session in self._sessions.values():
            if session is order.session or (everywhere and session.login == order.session.login):
                session.send("8", body)

    def _quote(self) -> None:
        for step in itertools.count():
            time.sleep(QUOTE_EVERY_S)
            cents = 10_000 + step % 7
            sides = "".join(f"269={s}|270={(cents + s) / 100:.2f}|271=500|" for s in (0, 1))
            with self._lock:
                for session in self._sessions.values():
                    for request, symbol in session.subscriptions.items():
                        session.send("W", f"262={request}|55={symbol}|268=2|{sides}")


def _now() -> str:
    return datetime.now(timezone.utc).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]
