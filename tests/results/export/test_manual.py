"""The examples of docs/export.md run, and its specification of `hash()` gives the product's."""

import re
import struct
import unicodedata
from datetime import UTC, date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
import xxhash

from fewround.columns.construction import convert_column
from fewround.columns.operations import get_values
from fewround.expressions.interpreter import evaluate_expression
from fewround.expressions.syntax import parse_expression
from fewround.model.design.column_types import interpret_column
from fewround.model.design.design import Roles
from tests.support.exports import read_workbook
from tests.support.manual import DOCS_DIRECTORY, check_examples

PAGE = (DOCS_DIRECTORY / "export.md").read_text()


def compute_product_hashes(values, seed=0):
    table = pa.table({"x": values})
    column = interpret_column("x", convert_column(table["x"], table.field("x")), Roles())
    expression = parse_expression(f"hash(x, seed={seed})")
    return get_values(evaluate_expression(expression, {"x": column}, len(table)))


def test_examples_run(tmp_path):
    check_examples(["export.md"], tmp_path)
    header, *rows = read_workbook((tmp_path / "tariff.xlsx").read_bytes())["1 region"]
    assert f"| {' | '.join(header)} |" in PAGE
    assert [row for row in rows if f"| {row[0]} | {row[1]:g} |" not in PAGE] == []


@pytest.mark.parametrize(
    ("value", "word"),
    [
        (-5, 2**64 - 5),
        (7.0, 7),
        (True, 1),
        (np.uint64(2**64 - 1), 2**64 - 1),
        (0.1, struct.unpack("Q", struct.pack("d", 0.1))[0]),
        (np.float32(0.1), struct.unpack("Q", struct.pack("d", np.float32(0.1)))[0]),
        (2.0**63, struct.unpack("Q", struct.pack("d", 2.0**63))[0]),
        (Decimal("0.10"), struct.unpack("Q", struct.pack("d", 0.1))[0]),
        (Decimal("1234567890123456789"), 1234567890123456789),
        (Decimal("12345678901234.567890"), xxhash.xxh3_64_intdigest(b"12345678901234.56789")),
        (unicodedata.normalize("NFD", "Zürich"), xxhash.xxh3_64_intdigest("Zürich".encode())),
        (date(1970, 1, 2), 86_400 * 10**6),
        (datetime(1970, 1, 1, 1, tzinfo=UTC), 3_600 * 10**6),
    ],
)
def test_python_example_gives_the_hash(value, word):
    namespace = {}
    exec(re.search(r"```python\n(def compute_hash.*?)```", PAGE, re.S)[1], namespace)
    for seed in (0, 3, -2):
        assert [namespace["compute_hash"](word, seed)] == list(
            compute_product_hashes([value], seed)
        )


def test_sql_example_selects_the_holdout(databases):
    query = re.search(r"```sql\n(.*?)```", PAGE, re.S)[1]
    drawn = np.random.default_rng(0).integers(-(2**63), 2**63, 2_000)
    ids = np.concatenate([np.arange(-50, 2_000), drawn, [-(2**63), 2**63 - 1]])
    expected = sorted(ids[compute_product_hashes(ids) % 10 < 2].tolist())
    for database in databases:
        database.load_table(pa.table({"policy_id": ids}))
        assert sorted(row[0] for row in database.connection.execute(query).fetchall()) == expected
