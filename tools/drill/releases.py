"""Builds this release and a later one, each as a directory that runs like the unpacked archive."""

import os
import shutil
import subprocess
import tomllib
from pathlib import Path

from .processes import ROOT, TWINLANE, Failure


def build_present(directory: Path, launcher: str = TWINLANE) -> Path:
    """Copies what a launcher runs, be it a checkout's or an unpacked archive's."""
    environment = {**os.environ, "JDK_JAVA_OPTIONS": "-XshowSettings:properties"}
    settings = subprocess.run([launcher, "--help"], check=True, capture_output=True, text=True, env=environment).stderr
    build = Path(settings.split("java.class.path = ")[1].splitlines()[0]).parents[1]
    shutil.copytree(build / "lib", directory / "lib")
    (directory / "examples").mkdir()
    shutil.copy(next(build.rglob("twinlane-examples.jar")), directory / "examples")
    shutil.copy(launcher, directory)
    return directory


def own_name() -> str:
    """The release's name, as the status shows it."""
    return subprocess.check_output([TWINLANE, "--version"], text=True).split()[1].removesuffix("-SNAPSHOT")


def build_next(present: Path, directory: Path) -> Path:
    """Compiles the edits of next-release.toml into a copy of the present release's jars."""
    shutil.copytree(present, directory)
    sources: dict[Path, str] = {}
    for edit in tomllib.loads(Path(__file__).with_name("next-release.toml").read_text())["edits"]:
        file = Path(edit["file"])
        source = sources.get(file) or (ROOT / file).read_text()
        if edit["after"] not in source:
            raise Failure(f"{file} no longer has {edit['after']!r}")
        sources[file] = source.replace(edit["after"], edit["after"] + edit["text"], 1)
    classes = directory / "classes"
    for file, source in sources.items():
        (directory / file.name).write_text(source)
    compile_edited = ["javac", "-proc:none", "-nowarn", "-cp", f"{present}/lib/*", "-d", str(classes)]
    subprocess.run([*compile_edited, *directory.glob("*.java")], check=True)
    for file in sources:
        package = Path(*file.parent.parts[file.parts.index("java") + 1 :])
        made = [path.relative_to(classes) for path in (classes / package).glob(f"{file.stem}*.class")]
        (jar,) = (directory / "lib").glob(f"twinlane-{file.parts[1]}*.jar")
        subprocess.run(["jar", "uf", jar, *made], check=True, cwd=classes)
    return directory
