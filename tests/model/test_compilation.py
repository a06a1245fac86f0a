"""Compiled code loads even if Numba can write no cache."""

import subprocess
import sys

SCRIPT = """
import numba.core.caching
import numpy as np

def deny_access(self):
    raise PermissionError

numba.core.caching._CacheLocator.ensure_cache_path = deny_access

import fewround.worker.requests, fewround.blocks.compilation
from fewround.model.row_loops import gather_entries
print(gather_entries(np.array([5, 7]), np.array([1], np.uint8))[0])
"""


def test_read_only_installation_without_home_directory():
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], text=True) == "7\n"
