"""No state of the cache of compiled code stops a process or makes it run the wrong code."""

import ast
import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import fewround
from fewround import jit
from fewround.worker import precompilation

PACKAGE = Path(fewround.__file__).parent
VARINT_SCRIPT = """
import sys
import numpy as np
from fewround.parquet.bit_packing import read_varint
print(read_varint(np.array([5], sys.argv[1]), 0)[0], len(read_varint.stats.cache_hits))
"""


def start_script(script, cache_directory, *arguments, **environment):
    environment = os.environ | environment | {"NUMBA_CACHE_DIR": str(cache_directory)}
    command = [sys.executable, "-c", script, *arguments]
    return subprocess.Popen(command, env=environment, text=True, stdout=subprocess.PIPE)


def get_output(process):
    output, _ = process.communicate()
    assert process.returncode == 0
    return output.strip()


def run_script(*arguments, **environment):
    return get_output(start_script(*arguments, **environment))


@pytest.mark.parametrize(
    "damage",
    [lambda _: b"", lambda data: data[:-100], lambda data: data[:999] + bytes(64) + data[1063:]],
    ids=["empty", "truncated", "zeroed"],
)
def test_damaged_entry_is_compiled_again_and_replaced(tmp_path, damage):
    assert run_script(VARINT_SCRIPT, tmp_path, "u1") == "5 0"
    for path in tmp_path.rglob("*.nbc"):
        path.write_bytes(damage(path.read_bytes()))
    assert run_script(VARINT_SCRIPT, tmp_path, "u1") == "5 0"
    assert run_script(VARINT_SCRIPT, tmp_path, "u1") == "5 1"


def test_unwritable_cache_and_failing_writes_only_cost_time(tmp_path):
    assert run_script(VARINT_SCRIPT, "/dev/null/cache", "u1") == "5 0"
    size_limit = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))"
    assert (
        run_script(size_limit + VARINT_SCRIPT, tmp_path, "u1", PYTHONDONTWRITEBYTECODE="1") == "5 0"
    )
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


def test_concurrent_compilations_keep_their_own_code(tmp_path):
    for expected in ("5 0", "5 1"):
        processes = [start_script(VARINT_SCRIPT, tmp_path, dtype) for dtype in ("u1", "u8")]
        assert list(map(get_output, processes)) == [expected] * 2


def test_only_a_change_to_compiled_sources_invalidates_the_cache(tmp_path):
    copy = tmp_path / "source/fewround"
    shutil.copytree(PACKAGE, copy, ignore=shutil.ignore_patterns("__pycache__"))

    def run_after_editing(name):
        (copy / name).write_text((copy / name).read_text() + "# edited\n")
        return run_script(VARINT_SCRIPT, tmp_path, "u1", PYTHONPATH=str(copy.parent))

    assert run_script(VARINT_SCRIPT, tmp_path, "u1") == "5 0"
    assert run_after_editing("kernels/grouping.py") == "5 1"
    assert run_after_editing("parquet/thrift.py") == "5 0"


def test_digest_covers_every_name_that_compiled_functions_use():
    sources, missing = jit.read_compiled_sources(), set()
    for source in sources.values():
        tree = ast.parse(source)
        origins = {
            alias.asname or alias.name: node.module.removeprefix("fewround.").replace(".", "/")
            for node in tree.body
            if isinstance(node, ast.ImportFrom) and node.module.startswith("fewround.")
            for alias in node.names
        }
        missing |= {
            (origins[node.id], node.id)
            for function in ast.walk(tree)
            if any("define_" in ast.unparse(d) for d in getattr(function, "decorator_list", ()))
            for statement in function.body
            for node in ast.walk(statement)
            if isinstance(node, ast.Name) and node.id in origins
            if f"{origins[node.id]}.py" not in sources
        }
    assert missing == set(), "add these modules to jit._INLINED_SOURCES"


STARTING_SCRIPT = """
import os
import numpy as np
from fewround.parquet.bit_packing import read_varint
from fewround.worker import precompilation

precompilation._STEPS = (lambda: read_varint(np.zeros(1, np.uint8), 0),)
precompilation._MAXIMUM_PROCESS_COUNT = 1
notices = []
precompilation.compile_kernels(notices.append)
print(len(notices), len(read_varint.stats.cache_misses))
"""


def test_workers_that_start_together_compile_once_and_say_so(tmp_path):
    processes = [start_script(STARTING_SCRIPT, tmp_path) for _ in range(3)]
    outputs = list(map(get_output, processes))
    assert [output for output in outputs if output.endswith("1")] == ["1 1"]
    assert run_script(STARTING_SCRIPT, tmp_path) == "0 0"
    next(tmp_path.rglob("*.nbc")).write_bytes(b"")
    assert run_script(STARTING_SCRIPT, tmp_path) == "1 1"
    assert run_script(STARTING_SCRIPT, "/dev/null/cache") == "1 1"


def test_paused_holder_of_the_lock_delays_others_only_until_the_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(precompilation, "get_cache_directory", lambda: tmp_path)
    monkeypatch.setattr(precompilation, "_LOCK_TIMEOUT_SECONDS", 0.1)
    with (tmp_path / "lock").open("a") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with precompilation._lock_cache():
            fcntl.flock(holder, fcntl.LOCK_UN)
            fcntl.flock(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)  # raises if the waiter had the lock
