"""Checks the format and compiles with lint, in a copy of the tree, so that tests need not wait."""

import shutil
import subprocess
import sys
import tempfile

from . import java
from .jobs import ROOT

NOT_SOURCES = shutil.ignore_patterns(".git", "target", "runs", "market-data", "__pycache__")


def main() -> int:
    with tempfile.TemporaryDirectory() as copy:
        shutil.copytree(ROOT, copy, ignore=NOT_SOURCES, dirs_exist_ok=True)
        maven = subprocess.run(
            java.build("--fail-at-end"), cwd=copy, capture_output=True, text=True, errors="replace"
        )
        print(java.problems(maven.stdout + maven.stderr).replace(copy, str(ROOT)))
    return maven.returncode


if __name__ == "__main__":
    sys.exit(main())
