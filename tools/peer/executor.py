"""Builds and runs Debian's copy of the example, unchanged. It fills each order, a repeated one too."""

from __future__ import annotations

import gzip
import subprocess
from collections.abc import Sequence
from pathlib import Path

from ..audit import wire

SOURCES = Path("/usr/share/doc/libquickfix-doc/examples/executor/C++")
RECORD = "executor.out"
SETTINGS = """\
[DEFAULT]
ConnectionType=acceptor
SocketAcceptPort={port}
SocketReuseAddress=Y
SocketNodelay=Y
StartTime=00:00:00
EndTime=00:00:00
FileStorePath={store}
UseDataDictionary=N
BeginString=FIX.4.4
SenderCompID=VENUE
"""


def build(out: Path, port: int, logins: Sequence[str]) -> list[Path]:
    """Returns the command that runs it."""
    if not SOURCES.exists():
        raise OSError("install Debian's libquickfix-dev, libquickfix-doc and g++")
    home = out / "executor"
    home.mkdir()
    (home / "config.h").touch()
    application, program, settings = home / "Application.cpp", home / "executor", home / "settings"
    application.write_bytes(gzip.decompress((SOURCES / "Application.cpp.gz").read_bytes()))
    options = ["-std=c++14", "-w", f"-I{home}", f"-I{SOURCES}", "-lquickfix", "-lpthread"]
    subprocess.run(
        ["g++", application, SOURCES / "executor.cpp", "-o", program, *options], check=True
    )
    sessions = "".join(f"[SESSION]\nTargetCompID={login}\n" for login in logins)
    settings.write_text(SETTINGS.format(port=port, store=home / "store") + sessions, "utf-8")
    return [program, settings]


def fills(out: Path) -> list[dict[str, str]]:
    """Each trade in turn, from what the engine printed. A report that it sent again is none."""
    messages, _ = wire.split((out / RECORD).read_text("latin-1"))
    return [fields for fields in messages if fields["35"] == "8" and fields.get("43") != "Y"]
