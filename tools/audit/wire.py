"""What the gateway wrote to a FIX venue, as the lab's shaper saw it before any fault delayed it."""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

TAP = "fix-writes.txt"
REQUESTS = ("D", "F", "G")
_MESSAGE = re.compile("8=FIX.*?\x0110=\\d{3}\x01", re.DOTALL)


@dataclass(frozen=True)
class Write:
    """One message, which was written between two times. Only a request has an order ID."""

    earliest: float
    latest: float
    node: str
    login: str
    order_id: str
    # The request that a cancel or a replace refers to, and its OrderQty.
    former_id: str = ""
    total: str = ""


def split(stream: str) -> tuple[list[dict[str, str]], str]:
    """Returns the fields of each whole message, and the rest."""
    whole = list(_MESSAGE.finditer(stream))
    fields = [dict(f.split("=", 1) for f in match[0][:-1].split("\x01")) for match in whole]
    return fields, stream[whole[-1].end() :] if whole else stream


def writes(lines: Iterable[str], open_ns: int) -> Iterator[Write]:
    rests: dict[tuple[str, str], str] = defaultdict(str)
    for line in lines:
        *times, node, port, text = line.split(" ", 4)
        earliest, latest = ((int(time) - open_ns) / 1e9 for time in times)
        messages, rests[node, port] = split(rests[node, port] + text)
        for fields in messages:
            order_id = fields["11"] if fields["35"] in REQUESTS else ""
            former_id, total = fields.get("41", ""), fields.get("38", "")
            yield Write(earliest, latest, node, fields["49"], order_id, former_id, total)
