"""The earlier releases, each installed from its commit into a virtual environment."""

import subprocess
import sys
import sysconfig
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
COMMITS = {"0.2.0": "792cb2c", "0.3.0": "82e27ff", "0.4.0": "2a96771", "0.5.0": "fb86d30"}


@dataclass(frozen=True)
class Release:
    source_directory: Path
    program_directory: Path

    def get_version(self):
        command = [self.program_directory / "fewround", "--version"]
        return subprocess.check_output(command, text=True).split()[-1]


PRESENT_RELEASE = Release(REPOSITORY, Path(sys.executable).parent)


def install_release(version, directory):
    """Install `version` under `directory`. It shares this interpreter's dependencies."""
    source, environment = directory / version, directory / version / "environment"
    if not (environment / "bin/fewround").exists():
        source.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "archive", COMMITS[version]], cwd=REPOSITORY)
        subprocess.run(["tar", "-x"], input=archive, cwd=source, check=True)
        subprocess.run([sys.executable, "-m", "venv", "--without-pip", environment], check=True)
        packages = Path(sysconfig.get_path("purelib", vars={"base": str(environment)}))
        (packages / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
        install = [environment / "bin/python", "-m", "pip", "install", "--quiet", "--no-deps"]
        subprocess.run([*install, "--requirement", source / "requirements.lock"], check=True)
        subprocess.run([*install, "--ignore-installed", source], check=True)
    return Release(source, environment / "bin")
