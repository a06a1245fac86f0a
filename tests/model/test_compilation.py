"""Compiled code loads even if Numba can write no cache, or if processes write it concurrently."""

import os
import subprocess
import sys

SCRIPT = """
import numba.core.caching
import numpy as np

def deny_access(self):
    raise PermissionError

numba.core.caching._CacheLocator.ensure_cache_path = deny_access

import fewround.worker.precompilation, fewround.storage.compilation
from fewround.columns.row_loops import gather_entries
print(gather_entries(np.array([5, 7]), np.array([1], np.uint8))[0])
"""


def test_read_only_installation_without_home_directory():
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], text=True) == "7\n"


SPECIALIZING_SCRIPT = """
import sys
import numpy as np
from fewround.compilation import compile_loop

@compile_loop
def add_values(values):
    return values.sum()

print(add_values(np.ones(3, sys.argv[1])), len(add_values.stats.cache_hits))
"""


def test_concurrent_compilations_keep_their_own_code(tmp_path):
    """Both processes find no index, and the first one's index is written last."""
    script = tmp_path / "script.py"
    script.write_text(SPECIALIZING_SCRIPT)

    def run_script(dtype):
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
        return subprocess.check_output([sys.executable, script, dtype], env=environment, text=True)

    assert run_script("int8") == "3 0\n"
    (index,) = tmp_path.rglob("*.nbi")
    first_index = index.rename(tmp_path / "first")
    assert run_script("float64") == "3.0 0\n"
    first_index.replace(index)
    assert run_script("int8") == "3 1\n"
