"""The coordinator orders nights as the nightly script's `sort -V` does."""

import os
import subprocess

from fewround.protocol.night_names import split_night_name


def test_order_is_that_of_sort():
    names = [
        f"2030-1-{day}{text}" for day in (9, 31) for text in ("", "a", "Z", "-b", "_2", " 02:00")
    ]
    options = {"text": True, "env": os.environ | {"LC_ALL": "C"}}
    expected = subprocess.check_output(["sort", "-V"], input="\n".join(names), **options)
    assert sorted(names, key=split_night_name) == expected.splitlines()
