"""The limits of a node, from mocks of the kernel's cgroup files."""

import configparser
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from fewround import resources

GIB = 2**30
UNIT = "system.slice/fewround-worker.service"
V1_MEMBERSHIP = f"5:cpuset:/\n4:memory:/{UNIT}\n3:cpu,cpuacct:/{UNIT}\n1:name=systemd:/\n0::/"
V1_ROOT = {
    "memory/memory.limit_in_bytes": 2**63 - 4096,
    "cpu/cpu.cfs_quota_us": -1,
    "cpu/cpu.cfs_period_us": 100_000,
}
CASES = {
    "no cgroups": (None, {}, 16, 64),
    "v2 unlimited": (f"0::/{UNIT}", {f"{UNIT}/cpu.max": "max 100000", "memory.max": "max"}, 16, 64),
    "v2 container": ("0::/", {"cpu.max": "150000 100000", "memory.max": 8 * GIB}, 2, 8),
    "v2 below one core": ("0::/", {"cpu.max": "5000 100000"}, 1, 64),
    "v2 above the machine": ("0::/", {"cpu.max": "6400000 100000", "memory.max": 2**40}, 16, 64),
    "v2 slice": (
        f"0::/{UNIT}",
        {
            f"{UNIT}/cpu.max": "800000 100000",
            f"{UNIT}/memory.max": "max",
            "system.slice/cpu.max": "150000 50000",
            "system.slice/memory.max": 6 * GIB,
        },
        3,
        6,
    ),
    "v1 unlimited": (V1_MEMBERSHIP, V1_ROOT, 16, 64),
    "v1 unit": (
        V1_MEMBERSHIP,
        V1_ROOT
        | {
            f"memory/{UNIT}/memory.limit_in_bytes": 4 * GIB,
            f"cpu/{UNIT}/cpu.cfs_quota_us": 200_000,
            f"cpu/{UNIT}/cpu.cfs_period_us": 50_000,
        },
        4,
        4,
    ),
    "v1 container": (
        "4:memory:/docker/a:b\n3:cpu,cpuacct:/docker/a:b",
        V1_ROOT | {"memory/memory.limit_in_bytes": 2 * GIB, "cpu/cpu.cfs_quota_us": 500_000},
        5,
        2,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_lowest_limit_applies(monkeypatch, tmp_path, case):
    membership, files, core_count, memory_gib = CASES[case]
    for name, content in (files | ({"membership": membership} if membership else {})).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    monkeypatch.setattr(resources, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(resources, "_MEMBERSHIP_FILE", tmp_path / "membership")
    monkeypatch.setattr(resources.psutil, "virtual_memory", lambda: SimpleNamespace(total=64 * GIB))
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(16))
    assert resources.count_usable_cores() == core_count
    assert resources.read_memory_limit() == memory_gib * GIB


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_unit_has_a_kernel_cache_and_survives_a_killed_child(role):
    unit = configparser.ConfigParser()
    unit.read(Path(__file__).parents[2] / f"deploy/fewround-{role}.service")
    service = unit["Service"]
    assert service["Environment"] == f"NUMBA_CACHE_DIR=/var/cache/{service['CacheDirectory']}"
    assert service["OOMPolicy"] == "continue"
