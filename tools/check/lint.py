"""Checks the format and compiles with lint, in a copy of the tree, so that tests need not wait."""

import os
import shutil
import subprocess
import sys
import tempfile

from . import java
from .jobs import ROOT

NOT_SOURCES = shutil.ignore_patterns(".git", "target", "runs", "market-data", "__pycache__")
# The optimizing compiler would cost more than it saves.
THRIFTY = "-XX:TieredStopAtLevel=1 -XX:ParallelGCThreads=4 -XX:ReservedCodeCacheSize=1g -Xmx4g"


def main() -> int:
    with tempfile.TemporaryDirectory() as copy:
        shutil.copytree(ROOT, copy, ignore=NOT_SOURCES, dirs_exist_ok=True)
        maven = subprocess.run(
            java.build("--fail-at-end"),
            cwd=copy,
            env=os.environ | {"MAVEN_OPTS": f"{THRIFTY} {os.environ.get('MAVEN_OPTS', '')}"},
            capture_output=True,
            text=True,
            errors="replace",
        )
        print(java.problems(maven.stdout + maven.stderr).replace(copy, str(ROOT)))
    return maven.returncode


if __name__ == "__main__":
    sys.exit(main())
