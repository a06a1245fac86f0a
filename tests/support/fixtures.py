"""What release 0.1.0 stored; tests/fixtures/record.sh describes each file."""

import json
from pathlib import Path

FORMAT_1 = Path(__file__).parents[1] / "fixtures" / "format-1"
FAMILY_FITS = ("poisson", "gamma", "binomial", "tweedie", "negative-binomial", "gaussian")


def get_result_path(name):
    return FORMAT_1 / "results" / f"{name}.json"


def read_result(name):
    return json.loads(get_result_path(name).read_bytes())
