"""The mutants, as the TOML files beside this one describe them."""

from __future__ import annotations

import re
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
GROUPS = ("takeover", "commit", "commands", "gateway", "others")


class CatalogError(Exception):
    """A mutant is described wrongly, or no longer fits the code."""


def source(name: str, tree: str) -> Path:
    """Returns the file of a class such as `node.worker.Slot`, in the `main` or `test` tree."""
    sources = next(ROOT.glob(f"*/{name.partition('.')[0]}/src"))
    return sources / tree / "java/dev/twinlane" / f"{name.replace('.', '/')}.java"


@dataclass(frozen=True)
class Edit:
    """Replaces text that occurs once in a class. Line breaks and indentation do not count."""

    of: str
    old: str
    new: str

    def apply(self, text: str) -> str:
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", self.old)))
        edited, count = re.subn(pattern, lambda _: self.new, text)
        if count != 1:
            raise CatalogError(f"{self.of} has `{self.old.strip()}` {count} times, not once")
        return edited


@dataclass(frozen=True)
class Mutant:
    """One dropped rule. `test_says` and `sim_says` match the failures that count as catching it."""

    name: str
    venue: str
    rule: str
    edits: tuple[Edit, ...]
    test: str
    test_says: re.Pattern[str]
    sim_says: re.Pattern[str]

    def sources(self) -> dict[str, str]:
        """Returns the mutated text of each class that changes."""
        texts: dict[str, str] = {}
        for edit in self.edits:
            text = texts.get(edit.of) or source(edit.of, "main").read_text(encoding="utf-8")
            texts[edit.of] = edit.apply(text)
        return texts

    def check(self) -> None:
        """Raises unless the edits apply and the test exists."""
        self.sources()
        if f"void {self.test.partition('#')[2]}(" not in self._test_source():
            raise CatalogError(f"there is no test {self.test}")

    def statement(self, line: int) -> str:
        """Returns the statement on a line of the test's class, which may have been wrapped."""
        lines = self._test_source().splitlines()
        first = last = line - 1
        while lines[first].lstrip().startswith("."):
            first -= 1
        while last + 1 < len(lines) and not lines[last].endswith(";"):
            last += 1
        return "".join(text.strip() for text in lines[first : last + 1])

    def _test_source(self) -> str:
        return source(self.test.partition("#")[0], "test").read_text(encoding="utf-8")


def load() -> list[Mutant]:
    """Reads every mutant, and reports together all that do not fit the code."""
    mutants: list[Mutant] = []
    problems: list[str] = []
    for group in GROUPS:
        path = HERE / f"{group}.toml"
        try:
            tables = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        except tomllib.TOMLDecodeError as error:
            raise CatalogError(f"{path.name}: {error}") from error
        for name, table in tables.items():
            try:
                table["edits"] = tuple(Edit(**edit) for edit in table.get("edits", ()))
                for key in table.keys() & {"test_says", "sim_says"}:
                    table[key] = re.compile(table[key])
                mutants.append(Mutant(name, "FIX" if group == "gateway" else "EXCHANGE", **table))
                mutants[-1].check()
            except (CatalogError, OSError, TypeError, re.error) as error:
                problems.append(f"{path.name}: {name}: {error}")
    if problems:
        raise CatalogError("\n".join(problems))
    return mutants
