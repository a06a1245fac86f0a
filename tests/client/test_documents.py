"""Result files, as editors, shells and later releases write them."""

import json

import pytest

from fewround import Fit
from tests.support.fixtures import read_result


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_encoding_and_unknown_fields_do_not_change_a_saved_fit(tmp_path, encoding):
    document = read_result("poisson") | {"approved_by": "Zoë"}
    (tmp_path / "fit.json").write_text(json.dumps(document, ensure_ascii=False), encoding)
    Fit.load(tmp_path / "fit.json").save(tmp_path / "copy.json")
    assert json.loads((tmp_path / "copy.json").read_bytes()) == document
