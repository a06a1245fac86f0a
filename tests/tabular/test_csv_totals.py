"""Labelled totals are refused, a control total finds the others, and no other row is suspected."""

import numpy as np
import pandas as pd
import pyarrow.dataset
import pytest

import fewround
from fewround.cli.main import main
from fewround.errors import RefusalError
from fewround.tabular.csv_cells import CsvFormat
from fewround.tabular.table_files import read_table


def create_cells(seed=0):
    generator = np.random.default_rng(seed)
    cells = pd.MultiIndex.from_product([list("ABC"), list("wxyz")], names=["region", "band"])
    values = {"exposure": generator.uniform(5, 90, 12), "claims": generator.poisson(4, 12)}
    return pd.DataFrame(values, cells).reset_index().round(2)


def sum_groups(frame, key):
    return frame.groupby(key, as_index=False)[["exposure", "claims"]].sum()


def create_split_policies(durations, claim_rate=0.2, seed=0):
    generator = np.random.default_rng(seed)
    rows = pd.DataFrame({"policy": 1000 + np.arange(len(durations)), "year": 2024, "premium": 300})
    first = generator.uniform(0.1, 0.4, len(rows)).round(2)
    rows = pd.concat([rows.assign(exposure=first), rows.assign(exposure=durations - first)])
    return rows.assign(claims=generator.poisson(claim_rate * rows["exposure"])).round(2)


@pytest.fixture
def write_csv(tmp_path):
    def write_frame(frame):
        frame.to_csv(tmp_path / "a.csv", index=False)
        return tmp_path / "a.csv"

    return write_frame


def run_partition(path, *options):
    return main(["partition", str(path), str(path.parent / "data"), "--workers", "1", *options])


@pytest.mark.parametrize(
    "label", ["Total", "All", " SUBTOTAL: ", "Grand Total", "Sous-total", "Gesamtergebnis"]
)
@pytest.mark.parametrize(
    "levels", [[["region", "band"]], [["band"]], [["region", "band"], ["band"]]]
)
@pytest.mark.parametrize("seed", range(2))
def test_labelled_totals_are_refused_in_any_row_order(write_csv, label, levels, seed):
    parts = [cells := create_cells(seed)]
    for names in levels:
        parts.append(sum_groups(cells.assign(**dict.fromkeys(names, label)), ["region", "band"]))
    frame = pd.concat(parts[::-1])
    with pytest.raises(RefusalError, match="is the label of a total"):
        read_table(write_csv(frame.sample(frac=1, random_state=seed) if seed else frame))


@pytest.mark.parametrize("pattern", ["{} Total", "Total {}", "Total for {}", "{} Ergebnis"])
@pytest.mark.parametrize("key", ["region", "year"])
def test_totals_that_name_their_group_are_refused(write_csv, pattern, key):
    cells = create_cells().assign(year=[2023, 2024] * 6)
    totals = sum_groups(cells, key)
    frame = pd.concat([totals.assign(**{key: totals[key].map(pattern.format)}), cells])
    with pytest.raises(RefusalError, match=f"in row 2 of column '{key}' is the label of a total"):
        read_table(write_csv(frame))


@pytest.mark.parametrize("label", ["Total loss", "Totalled", "Summer", "All risks", ""])
def test_labels_that_resemble_a_total_are_read(write_csv, label):
    frame = create_cells().assign(cover=["Partial", label] * 6)
    assert len(read_table(write_csv(frame))) == len(frame)


def test_kept_label_is_an_observation_and_keeps_no_other(write_csv, capsys):
    frame = create_cells().assign(cover=["Partial", "Total"] * 6)
    assert run_partition(path := write_csv(frame)) == 3
    assert "--keep-label Total " in capsys.readouterr().err
    assert run_partition(path, "--keep-label", "Total") == 0
    assert pyarrow.dataset.dataset(path.parent / "data").count_rows() == len(frame)
    with pytest.raises(RefusalError, match="'Sum' in row 2"):
        read_table(write_csv(frame.assign(region="Sum")), CsvFormat(kept_labels=["Total"]))


def test_predict_keeps_the_labels_of_its_fit(write_csv, tmp_path):
    frame = create_cells().assign(cover=["Partial", "Total"] * 6)
    fit = fewround.fit(frame, "claims ~ cover", exposure="exposure")
    fit.save(fit_path := tmp_path / "fit.json")
    words = ["predict", fit_path, write_csv(frame), "--output", tmp_path / "scores.csv"]
    assert main(list(map(str, words))) == 0
    predictions = pd.read_csv(tmp_path / "scores.csv")["prediction"]
    np.testing.assert_allclose(predictions, fit.predict(frame))


def test_unlabelled_last_row_that_sums_the_others_is_refused(write_csv):
    cells = create_cells()
    path = write_csv(pd.concat([cells, cells[["exposure", "claims"]].sum().to_frame().T]))
    with pytest.raises(RefusalError, match="--keep-last-row"):
        read_table(path)
    assert len(read_table(path, CsvFormat(keeps_last_row=True))) == 13


@pytest.mark.parametrize(
    ("rows", "key", "constants"),
    [
        (create_cells(), "region", {}),
        (create_cells()[[True, True, False, False] * 3], "region", {}),
        (create_split_policies(np.ones(60)), "policy", {}),
        (create_split_policies(np.ones(60), claim_rate=0), "policy", {"year": 9999}),
    ],
    ids=["cells", "few-terms", "equal-exposures", "own-code"],
)
def test_control_total_refuses_unlabelled_subtotals(write_csv, capsys, rows, key, constants):
    option = f"--expect-total=exposure={rows['exposure'].sum():.2f}"
    totals = sum_groups(rows, key).assign(**constants)
    path = write_csv(pd.concat([totals[:2], rows]).sample(frac=1, random_state=0))
    assert run_partition(path, option) == 3
    assert "--expect-total states" in capsys.readouterr().err
    assert not (path.parent / "data").exists()
    assert run_partition(write_csv(rows), option) == 0


@pytest.mark.parametrize(
    ("total", "exit_code"),
    [
        ("x=3.75", 0),
        ("x=4", 0),
        ("x=3.8", 0),
        ("x=3.76", 3),
        ("x=3", 3),
        ("y=1", 3),
        ("label=0", 3),
    ],
)
def test_control_total_holds_to_its_last_digit(tmp_path, total, exit_code):
    pd.DataFrame({"x": [1.5, None, 2.25], "label": "a"}).to_parquet(path := tmp_path / "a.parquet")
    assert run_partition(path, "--expect-total", total) == exit_code


@pytest.mark.parametrize("order", [["year", "policy"], ["policy", "year"]])
@pytest.mark.parametrize("has_equal_halves", [False, True])
def test_policy_years_that_equal_the_sum_of_their_renewals_are_read(
    write_csv, order, has_equal_halves
):
    second = create_split_policies(np.ones(50))
    second = second.assign(exposure=0.5) if has_equal_halves else second
    frame = pd.concat([sum_groups(second, "policy").assign(year=2023), second])
    assert len(read_table(write_csv(frame.sort_values(order)))) == 150


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a policy's year has the same cells")
def test_unlabelled_subtotals_are_refused_without_a_control_total(write_csv):
    rows = create_split_policies(np.ones(50))
    subtotals = sum_groups(rows, "policy").assign(year=2023)
    assert run_partition(write_csv(pd.concat([subtotals, rows]).sort_values("policy"))) == 3
