"""A node's memory does not depend on garbage collections, and its log may fail."""

import gc
import subprocess
import sys

import numpy as np
import pytest

from tests.support.blocks import DataDirectory


@pytest.mark.parametrize("compression", ["zstd", "gzip"])
def test_scans_and_reads_leave_no_arrow_object_in_a_reference_cycle(tmp_path, compression):
    data = DataDirectory(tmp_path, 0)
    columns = {f"x{index}": np.arange(400) for index in range(20)} | {"flag": [True] * 400}
    data.write_file("a", columns, compression=compression, row_group_size=100)
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        entry = data.scan_files()["a"]
        assert data.read_values(entry, "x3") == list(range(400))
        assert data.read_values(entry, "flag") == [True] * 400
        gc.collect()
        garbage_types = {type(item) for item in gc.garbage}
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert {found for found in garbage_types if "arrow" in found.__module__} == set()


LOGGING_SCRIPT = """
import sys, structlog
from fewround.node import run_node

async def main():
    structlog.get_logger().info("connected", coordinator="x" * 100_000)
    print("a library's warning", file=sys.stderr, flush=True)
    print("served")

run_node("w0", main())
"""


def test_node_continues_if_its_log_is_on_a_full_disk():
    with open("/dev/full", "wb") as log:  # noqa: PTH123
        output = subprocess.check_output([sys.executable, "-c", LOGGING_SCRIPT], stderr=log)
    assert output == b"served\n"
