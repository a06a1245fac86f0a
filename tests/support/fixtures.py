"""What releases stored in each format version; tests/fixtures/record.sh describes each file."""

import json
from contextlib import contextmanager
from pathlib import Path

import pytest

from fewround.expressions import operators, syntax
from fewround.expressions.nodes import Expression
from fewround.model.formula import parser

FORMAT_1 = Path(__file__).parents[1] / "fixtures" / "format-1"
FORMAT_2 = FORMAT_1.with_name("format-2")
FORMAT_3 = FORMAT_1.with_name("format-3")
FORMAT_4 = FORMAT_1.with_name("format-4")
FORMAT_5 = FORMAT_1.with_name("format-5")
FAMILY_FITS = ("poisson", "gamma", "binomial", "tweedie", "negative-binomial", "gaussian")
FEATURE_FITS = ("spline", "probit", "elastic-net", "credibility", "time-zone", "refit")
FITS = {FORMAT_1: FAMILY_FITS, FORMAT_2: FAMILY_FITS + FEATURE_FITS}
FITS[FORMAT_3] = FITS[FORMAT_4] = FITS[FORMAT_5] = FITS[FORMAT_2]


def get_result_path(name, directory=FORMAT_1):
    return directory / "results" / f"{name}.json"


def read_result(name, directory=FORMAT_1):
    return json.loads(get_result_path(name, directory).read_bytes())


def convert_to_release(document, release):
    """Return a copy of a fit's `document` with only the design fields that `release` saved."""
    document = json.loads(json.dumps(document))
    document.pop("checksum", None)
    design, roles = document["design"], document["design"]["roles"]
    del design["version"]
    roles["ignores_logical_types"] = False
    if release == "0.5.0":
        roles |= {"legacy_columns": [], "untyped_columns": []}
    for factor in design["factors"]:
        del factor["period_formats"], factor["placeholders"], factor["period_horizon"]
    if release <= "0.3.0":
        del roles["column_types"]
    if release == "0.2.0":
        del roles["ignores_logical_types"]
    return document | {"format_version": int(release[2]) - 1}


@contextmanager
def order_by_code_point():
    """Make `<` in this process compare all text and bands as release 0.4.0 did."""
    declaration = Expression("code_points", constants=(False,))
    parser._parse_detached_model.cache_clear()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(syntax, "order_bands", lambda comparison: comparison)
        patch.setattr(operators, "find_declaration", lambda _: declaration)
        yield
    parser._parse_detached_model.cache_clear()
