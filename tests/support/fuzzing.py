"""The size of the seeded fuzz tests: `FUZZ_SCALE=100 pytest` runs 100 times as many cases."""

import os


def scale_count(count):
    return count * int(os.environ.get("FUZZ_SCALE", "1"))
