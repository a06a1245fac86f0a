"""The modules that the nightly commands import on a running cluster, which set their start time."""

import os
import subprocess
import sys

import pytest

from tests.support.cluster import run_cluster
from tests.support.fits import create_policies

# Records the names in `sys.modules` when the command exits without interpreter shutdown.
# Cython's runtime modules are not imported, so they have no `__spec__`.
SCRIPT = """
import os, sys
from fewround.__main__ import run_process

def record_modules(exit_code, exit_process=os._exit):
    with open(os.environ["MODULE_LIST"], "w") as file:
        print(*(name for name, x in sys.modules.items() if getattr(x, "__spec__", None)), file=file)
    exit_process(exit_code)

os._exit = record_modules
run_process()
"""
SLOW_STANDARD_MODULES = {
    "asyncio",
    "calendar",
    "dataclasses",
    "gettext",
    "inspect",
    "logging",
    "pathlib",
    "platform",
    "random",
    "selectors",
    "shutil",
    "ssl",
    "textwrap",
    "threading",
}
CLIENT_PACKAGES = {
    "__main__",
    "addresses",
    "cli",
    "client",
    "errors",
    "files",
    "limits",
    "properties",
    "protocol",
    "results",
}
FORMULA = "claims ~ C(area) + age"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("imports")
    (root / "data/first/claims").mkdir(parents=True)
    create_policies().to_parquet(root / "data/first/claims/a.parquet", index=False)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def list_modules(script, words, directory):
    environment = os.environ | {"MODULE_LIST": str(directory / "modules"), "PYTHONUNBUFFERED": ""}
    command = [sys.executable, "-c", script, *map(str, words)]
    process = subprocess.run(
        command, env=environment, cwd=directory, capture_output=True, text=True
    )
    assert process.returncode == 0, process.stderr
    return set((directory / "modules").read_text().split()), process.stdout


@pytest.mark.parametrize(
    "words",
    [
        ("fit", "claims", "--formula", FORMULA),
        ("fit", "claims", "--model", "model.toml", "--output", "second.json"),
        ("refit", "first.json", "--max-rate-change", "5%", "--output", "second.json"),
        ("dataset", "commit", "claims"),
    ],
    ids=["fit", "fit-model", "refit", "commit"],
)
def test_command_imports_no_slow_module(cluster, tmp_path, words):
    cluster.client.fit("claims", FORMULA).save(tmp_path / "first.json")
    (tmp_path / "model.toml").write_text(f'formula = "{FORMULA}"')
    preloaded, _ = list_modules(SCRIPT.replace("run_process()", "os._exit(0)"), (), tmp_path)
    modules, output = list_modules(
        SCRIPT, (*words, "--config", cluster.configuration_path), tmp_path
    )
    assert "snapshot" in output  # the buffer was flushed before the exit
    modules -= preloaded
    if words[0] == "refit":  # the checksum of its file covers the digest of the blocks
        modules = {x for x in modules if not x.startswith("xxhash")}
    if "--output" in words:  # it builds the full manifest, and imports this while the job runs
        modules = {x for x in modules if not x.startswith("zstandard")}
    packages = {name.partition(".")[0] for name in modules}
    assert packages - sys.stdlib_module_names <= {"fewround", "msgspec"}
    assert packages.isdisjoint(SLOW_STANDARD_MODULES)
    assert {x.split(".")[1] for x in modules if x.startswith("fewround.")} <= CLIENT_PACKAGES


def test_fit_connects_before_it_imports_what_the_response_needs(cluster, tmp_path):
    hook = 'sys.addaudithook(lambda event, _: event == "socket.connect" and record_modules(0))'
    script = SCRIPT.replace("run_process()", f"{hook}\nrun_process()")
    words = ("fit", "claims", "--formula", FORMULA, "--config", cluster.configuration_path)
    modules, _ = list_modules(script, words, tmp_path)
    preloaded = subprocess.check_output([sys.executable, "-c", "import sys; print(*sys.modules)"])
    modules -= set(preloaded.decode().split())
    assert "fewround.client.endpoint" in modules
    assert modules.isdisjoint({"contextlib", "msgspec", "typing"})


def test_deferred_modules_load_on_first_use():
    script = """
from fewround.__main__ import _reduce_import_time
_reduce_import_time()
import gettext, msgspec, platform
from textwrap import dedent
print(dedent("  a"), gettext.NullTranslations.__name__, platform.python_implementation())
print(msgspec.json.schema(int))
"""
    output = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert output == "a NullTranslations CPython\n{'type': 'integer'}\n"
