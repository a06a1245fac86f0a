"""Input within the stated limits takes bounded memory and time."""

import time
from unittest.mock import Mock

import numpy as np
import pandas as pd
import psutil
import pyarrow as pa
import pytest

import fewround
from fewround.blocks import records
from fewround.errors import RefusalError
from fewround.expressions.syntax import STRING_OR_QUOTED_NAME
from fewround.model.design import encoding
from fewround.passes.contract import DesignRequest
from fewround.passes.wide.level_sums import Border, LevelSumsRequest
from fewround.programs.binding import variables
from fewround.worker.engine import EngineSettings, estimate_matrix_bytes
from tests.support.blocks import DATASET, DataDirectory
from tests.support.cluster import run_cluster


def create_frame(row_count):
    generator = np.random.default_rng(0)
    columns = {name: generator.random(row_count) for name in "abxy"}
    policy, claims = np.arange(row_count) // 2, generator.poisson(1, row_count)
    return pd.DataFrame(columns | {"policy": policy, "claims": claims})


@pytest.mark.parametrize("options", [{}, {"where": "a > 0.3"}, {"cluster": "policy"}])
def test_large_interaction_is_encoded_in_slices(monkeypatch, options):
    frame, formula = create_frame(6000), "claims ~ bs(x, df=6):bs(y, df=6)"
    expected = fewround.fit(frame, formula, **options).result.coefficients
    row_counts, encode_batch = [], encoding.Encoder.encode_batch

    def record_rows(encoder, batch, *arguments):
        if len(encoder._design.variables) >= 36:
            row_counts.append(batch.row_count)
        return encode_batch(encoder, batch, *arguments)

    monkeypatch.setattr(encoding.Encoder, "encode_batch", record_rows)
    monkeypatch.setattr(encoding, "_SLICE_VALUE_COUNT", 2**15, raising=False)
    actual = fewround.fit(frame, formula, **options).result.coefficients
    assert 36 * max(row_counts) <= 2**15
    for first, second in zip(actual, expected, strict=True):
        assert first.estimate == pytest.approx(second.estimate, abs=0.01 * second.standard_error)
        assert first.standard_error == pytest.approx(second.standard_error, rel=0.01)


def test_interaction_of_long_expressions_is_refused():
    zero = "0 * (" + "+".join(["(" + "+".join("ab" * 10) + ")"] * 10) + ")"
    with pytest.raises(RefusalError, match="500,000 operators"):
        fewround.fit(create_frame(300), f"claims ~ bs(x + {zero}, df=30):bs(y + {zero}, df=30)")


@pytest.mark.parametrize("terms", ["cr(x, df=40):cr(y, df=50)", "cr(x, df=40):cr(y, df=40)"])
def test_interaction_of_splines_of_plain_columns_is_within_the_design_size(monkeypatch, terms):
    check_design_size = variables._check_design_size

    def stop_after_check(operands):
        check_design_size(operands)
        raise InterruptedError  # the fit of 2,000 parameters takes minutes

    monkeypatch.setattr(variables, "_check_design_size", stop_after_check)
    with pytest.raises(InterruptedError):
        fewround.fit(create_frame(6000), f"claims ~ 0 + {terms}")


def test_escaped_quote_starts_no_search_for_a_string():
    assert STRING_OR_QUOTED_NAME.search("\\'a'") is None
    assert STRING_OR_QUOTED_NAME.search("'" + "\\'" * 200_000) is None
    assert STRING_OR_QUOTED_NAME.sub("", r"f('a\'b', 'c\\', `d`)") == "f(, , )"


def test_segments_follow_the_decoded_size_of_prefixed_text(tmp_path, monkeypatch):
    monkeypatch.setattr(records, "MAXIMUM_SEGMENT_BYTES", 2**22)
    data, texts = DataDirectory(tmp_path), pa.array([f"{x:01000d}" for x in range(10_000)])
    encodings = {"text": "DELTA_BYTE_ARRAY"}
    data.write_file("a", {"text": texts}, use_dictionary=False, column_encoding=encodings)
    data.scanner.scan_dataset(DATASET)
    [file] = data.scanner.list_files()
    assert 1000 * np.diff(file.segment_boundaries).max() <= 2**22


def test_segment_build_without_spare_memory_fits_the_allowance_of_its_core():
    assert EngineSettings("", "", "", 2**30, spare_bytes=0).build_bytes < 100 * 2**20


@pytest.mark.parametrize(("column_count", "matrix_mebibytes"), [(30, 0), (44, 852)])
def test_large_interaction_fits_the_budget_of_its_core(tmp_path, column_count, matrix_mebibytes):
    design = Mock(parameter_names=range(column_count**2 + 1))
    assert estimate_matrix_bytes(DesignRequest(design)) >= matrix_mebibytes * 2**20
    (tmp_path / "data/w0/claims").mkdir(parents=True)
    create_frame(200_000).to_parquet(tmp_path / "data/w0/claims/a.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        worker = psutil.Process(cluster.get_node("w0").read_pid())
        idle_sizes = {x: x.memory_info().rss for x in (worker, *worker.children())}
        model = {"formula": f"claims ~ bs(x, df={column_count}):bs(y, df={column_count})"}
        job = cluster.client.submit({"dataset": "claims", "model": model})
        while not (job["finished_at"] or (job["progress"] or {}).get("round_count")):
            growths = [x.memory_info().rss - size for x, size in idle_sizes.items()]
            excess = sum(max(growth - 256 * 2**20, 0) for growth in growths)  # with cached columns
            assert excess <= matrix_mebibytes * 2**20
            time.sleep(0.1)
            job = cluster.client.get_job(job["job_id"])


@pytest.mark.parametrize(
    ("options", "segment_count"),
    [({}, 1), ({"use_dictionary": False}, 4), ({"compression": "gzip"}, 4)],
)
def test_columns_of_runs_count_by_their_decoded_size(tmp_path, monkeypatch, options, segment_count):
    monkeypatch.setattr(records, "MAXIMUM_SEGMENT_BYTES", 2**22)
    amounts = np.where(np.arange(2**16) % 999, 0.0, 100.5)
    data, columns = DataDirectory(tmp_path), {f"amount_{index}": amounts for index in range(30)}
    data.write_file("a", columns, **options)
    entry = data.scan_files()["a"]
    batches = list(data.iterate_batches(entry, list(columns)))
    assert len(batches) == segment_count
    assert sum(column.values.nbytes for column in batches[0].columns.values()) <= 2**22


def test_border_of_wide_factors_counts_toward_the_budget():
    design = Mock(parameter_names=range(60), factors=[Mock(levels=range(50_000))])
    arguments = design, np.zeros(60), (np.zeros(50_000),)
    assert estimate_matrix_bytes(LevelSumsRequest(*arguments)) == 0
    assert estimate_matrix_bytes(LevelSumsRequest(*arguments, border=Border())) > 100 * 2**20
