"""Child processes, and waiting for what they do."""

import contextlib
import random
import socket
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TWINLANE = str(ROOT / "twinlane")

BLOCK_PORTS = 32
BLOCKS = range(15_000, 15_960, BLOCK_PORTS)
_guards: list[socket.socket] = []


class Failure(Exception):
    """The cluster did not do what the runbook says."""


class Children:
    """Named processes, each with a file of output."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str, command: Sequence[str], environment: Mapping[str, str] | None = None) -> None:
        with open(self.directory / f"{name}.out", "ab") as output:
            self.running[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment
            )

    def stop(self, *names: str) -> None:
        for name in names:
            process = self.running.pop(name)
            process.kill()
            process.wait()

    def close(self) -> None:
        for process in self.running.values():
            process.terminate()
        for process in self.running.values():
            process.wait()


def wait_for(what: str, test: Callable[[], bool], patience_s: float = 150) -> float:
    """Returns how many seconds it took."""
    start = time.monotonic()
    while not test():
        if time.monotonic() - start > patience_s:
            raise Failure(f"waited {patience_s:.0f} s for {what}")
        time.sleep(0.25)
    return time.monotonic() - start


def free_ports(count: int) -> int:
    """Returns the first of a run of free ports, below those that the kernel hands out itself.

    The port before the run stays bound, so that no drill takes the run while its nodes are down.
    """
    assert count < BLOCK_PORTS
    for guard in random.sample(BLOCKS, len(BLOCKS)):
        if all(is_free(port) for port in range(guard + 1, guard + 1 + count)):
            with contextlib.suppress(OSError):
                _guards.append(socket.create_server(("127.0.0.1", guard)))
                return guard + 1
    raise Failure("no free ports")


def is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True
