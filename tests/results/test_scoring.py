"""`Fit`, `predict` and the rating tables, from a saved fit without a cluster."""

import csv
import io
import json
import re
from datetime import datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround import ClientError, Fit, RefusalError
from fewround.cli.main import main
from fewround.results.csv_output import format_csv
from tests.support.fits import MODELS, create_policies, fit_family, fit_locally, fit_statsmodels

TERMS = "C(area) * fuel + code + C(power) + age + I(age ** 2) + fuel:log(density)"


@pytest.fixture(scope="module")
def policies():
    return create_policies()


@pytest.fixture(scope="module")
def frequency(policies):
    return Fit(fit_family(policies, "poisson", TERMS))


@pytest.fixture
def run_predict(frequency, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("FEWROUND_CONFIG", raising=False)

    def run(*words, fit=frequency, exit_code=0):
        fit.save("fit.json")
        assert main(["predict", "fit.json", *words]) == exit_code, capsys.readouterr()
        return capsys.readouterr().err

    return run


def multiply_tables(tables, frame, columns):
    """Apply the documented rule. `columns` has the values of the factors and the variables."""
    product = pd.Series(1.0, frame.index)
    for row in tables.to_dict("records"):
        matches = pd.Series(True, frame.index)
        for key in row:
            if key.startswith("factor_") and row[key]:
                matches &= columns[row[key]].astype(str) == row[key.replace("factor", "level")]
        name, _, unit = row["variable"].partition(" / ")
        value = columns[name] / float(unit or 1) if name else 1
        if name.startswith("poly"):
            assert row["relativity"] == row["lower"] == ""
            product *= np.where(matches, np.exp(float(row["estimate"]) * value), 1)
        else:
            product *= np.where(matches, float(row["relativity"]) ** value, 1)
    return product


@pytest.mark.parametrize("family", MODELS)
def test_attributes_match_statsmodels(policies, family):
    fit, expected = (
        Fit(fit_family(policies, family, TERMS)),
        fit_statsmodels(policies, family, TERMS),
    )
    for name in ("params", "bse", "tvalues", "pvalues"):
        pd.testing.assert_series_equal(
            getattr(fit, name), getattr(expected, name), rtol=0.01, atol=1e-4
        )
    pd.testing.assert_frame_equal(fit.conf_int(0.1), expected.conf_int(0.1), rtol=1e-3, atol=1e-4)
    pd.testing.assert_frame_equal(fit.cov_params(), expected.cov_params(), rtol=0.01, atol=1e-7)
    expected.llf = expected.llf_scaled(fit.result.likelihood_dispersion)
    expected.aic = 2 * len(expected.params) - 2 * expected.llf
    for name in ("nobs", "df_resid", "deviance", "scale", "pearson_chi2", "llf", "aic"):
        assert getattr(fit, name) == pytest.approx(getattr(expected, name), rel=1e-4), name
    assert fit.bic == pytest.approx(fit.aic + (np.log(fit.nobs) - 2) * len(fit.params))
    shuffled = policies.sample(frac=0.5, random_state=0)
    inputs = shuffled.drop(columns=[MODELS[family][0], "weight"])
    pd.testing.assert_series_equal(
        fit.predict(inputs), expected.fittedvalues[shuffled.index], atol=1e-5
    )


def test_predict_accepts_other_containers(policies, frequency):
    rows = policies[:5]
    expected = list(frequency.predict(rows))
    variants = [
        pa.Table.from_pandas(rows),
        rows.to_dict("list"),
        rows.astype({"area": "category", "power": float, "age": "Int16"}),
        rows.assign(unused=[object(), 1, "a", None, 2.5]),
    ]
    for variant in variants:
        assert list(frequency.predict(variant)) == pytest.approx(expected)
    assert frequency.predict(rows[:0]).empty
    assert list(frequency.predict(rows.assign(exposure=0))) == [0] * 5


@pytest.mark.parametrize(
    ("change", "text"),
    [
        (lambda rows: rows.assign(area="Z"), "no level 'Z'"),
        (lambda rows: rows.assign(code=10), "has the type text"),
        (lambda rows: rows.assign(code=["10", 11, "10"]), "code"),
        (lambda rows: rows.assign(age=[1, np.nan, 2]), r"age \(1 of 3 rows\)"),
        (lambda rows: rows.rename(columns={"age": "Age"}), "Did you mean 'Age'"),
    ],
)
def test_predict_names_the_problem(policies, frequency, change, text):
    with pytest.raises(RefusalError, match=text):
        frequency.predict(change(policies[:3]))


@pytest.mark.parametrize(
    ("level", "label", "cause"),
    [
        ("C\xf4te d'Or", "C\xf4te\xa0d'Or", "spaces or invisible characters"),
        ("Jura", "\ufeffJura ", "spaces or invisible characters"),
    ],
)
def test_label_that_prints_like_a_level_is_refused_with_the_cause(policies, level, label, cause):
    fit = Fit(fit_locally(policies.replace({"area": {"A": level}}), "claims ~ area"))
    with pytest.raises(RefusalError) as raised:
        fit.predict(pd.DataFrame({"area": ["B", "Z", label]}))
    assert f"{label!a} differs from the level {level!a} only in {cause}" in str(raised.value)
    with pytest.raises(RefusalError, match=r"no level 'Z'\. Correct"):
        fit.predict({"area": "Z"})


def test_prediction_does_not_depend_on_the_other_rows(policies):
    """Many rows share tables by a column's distinct values, and span several chunks."""
    formula = "claims ~ bs(age, df=5) * fuel + poly(power, 2) * area + age:power + log(density)"
    fit = Fit(fit_locally(policies, formula, exposure="exposure"))
    rows = pd.concat([policies] * 3, ignore_index=True)
    predictions = fit.predict(rows)
    for index in (0, 2**14 - 1, 2**14, len(rows) - 1):
        assert fit.predict(rows.iloc[index]).item() == pytest.approx(predictions[index], rel=1e-12)


def test_predict_accepts_one_row(policies, frequency):
    expected = frequency.predict(policies[:1]).tolist()
    assert frequency.predict(policies.iloc[0]).tolist() == expected
    assert frequency.predict(policies.iloc[0].to_dict()).tolist() == expected
    with pytest.raises(RefusalError, match="'age' occurs more than once"):
        frequency.predict(pd.concat([policies, policies.age], axis=1))
    with pytest.raises(RefusalError, match="add 'exposure' with the value 1"):
        frequency.predict(policies.drop(columns="exposure"))


def test_predict_honours_the_fallback_and_the_missing_level(policies):
    terms = "C(area, fallback='B') + C(channel, missing='none')"
    fit = Fit(fit_locally(policies, f"claims ~ {terms}", where="age > 30"))
    scores = fit.predict({"area": ["Z", "B", "B", "B"], "channel": ["web", "web", None, "none"]})
    assert scores[0] == scores[1] != scores[2] == scores[3]
    notes = fit.get_rating_tables().set_index("level_1").note
    assert (notes["B"], notes["none"]) == ("also for unlisted levels", "for null values")


def test_product_of_rating_tables_is_the_prediction(policies, tmp_path):
    offset = "offset(log(lookup(channel, {'agent': 1.1, 'web': 0.9})))"
    frame = policies.dropna(subset="channel")
    formula = f"claims ~ {TERMS} + poly(density, 2) + I(discount * 1e-6) + {offset}"
    fit = Fit(fit_locally(frame, formula, exposure="exposure"))
    fit.save(tmp_path / "fit.json")
    assert main(["tables", str(tmp_path / "fit.json"), "--output", str(tmp_path / "t.csv")]) == 0
    tables = pd.read_csv(tmp_path / "t.csv", dtype=str, keep_default_na=False)
    columns = dict(frame) | {"C(area)": frame.area, "C(power)": frame.power}
    columns |= {"I(age ** 2)": frame.age**2, "log(density)": np.log(frame.density)}
    columns["I(discount * 1e-06)"] = frame.discount * 1e-6  # per unit, its relativity overflows
    for row in tables[tables.note.str.startswith("poly")].itertuples():
        polynomial, z = re.fullmatch(r"poly\(x\) is (.*) with z = (.*)", row.note).groups()
        x = pd.DataFrame({"x": frame.density})
        columns[row.table] = x.assign(z=x.eval(z)).eval(polynomial)
    product = multiply_tables(tables, frame, columns) * frame.exposure
    np.testing.assert_allclose(product, fit.predict(frame), rtol=1e-10)
    relativities = {entry["name"]: entry["relativity"] for entry in fit.document["coefficients"]}
    assert relativities["poly(density, 2)[2]"] is None
    assert relativities["age"] > 0


def test_rating_tables_of_the_identity_link_have_no_relativity(policies):
    tables = Fit(fit_family(policies, "gaussian", "fuel")).get_rating_tables()
    assert "relativity" not in tables
    assert list(tables.table) == ["Intercept", "fuel", "fuel", "offset"]
    assert tables.iloc[-1][["variable", "estimate"]].tolist() == ["discount", 1]


def test_csv_text_cannot_start_a_formula():
    escaped = ["=1+1", "+A1", "-A1", "@SUM(A1)", "\t=1", " =1", "'=1", '=HYPERLINK("a,b")\n']
    unchanged = ["-1.5", "a=b", "'s-Hertogenbosch", "é", ""]
    text = pa.array(escaped + unchanged)
    content = format_csv(pa.table({"=a": text, "b": text.dictionary_encode()})).decode()
    header, *rows = csv.reader(io.StringIO(content, newline=""))
    assert header == ["'=a", "b"]
    expected = ["'" + label.replace("\t", "\t'") for label in escaped]  # a tab may start a cell
    assert rows == [[cell, cell] for cell in expected + unchanged]


def test_command_keeps_the_rows_and_columns_of_parquet(policies, frequency, run_predict):
    rows = policies.sample(500, random_state=0).reset_index(drop=True)
    rows.to_parquet("in.parquet")
    run_predict("in.parquet", "--output", "out.parquet")
    expected = rows.assign(prediction=frequency.predict(rows))
    pd.testing.assert_frame_equal(pd.read_parquet("out.parquet"), expected)
    assert "--column" in run_predict("out.parquet", "--output", "again.parquet", exit_code=2)


def test_command_keeps_the_distant_timestamps_of_spark(policies, run_predict):
    ends = pa.array([datetime(9999, 12, 31)], pa.timestamp("us"))
    table = pa.table(policies[:1]).append_column("end", ends)
    pq.write_table(table, "in.parquet", flavor="spark", store_schema=False)
    run_predict("in.parquet", "--output", "out.parquet")
    assert pq.read_table("out.parquet")["end"].to_pylist() == ends.to_pylist()


def test_command_checks_page_checksums(policies, run_predict, tmp_path):
    options = {"compression": "none", "use_dictionary": False, "write_page_checksum": True}
    pq.write_table(pa.table(policies).add_column(0, "x", [policies.age * 1.0]), "in", **options)
    content = bytearray((tmp_path / "in").read_bytes())
    content[1000] ^= 1
    (tmp_path / "in").write_bytes(content)
    assert "checksum" in run_predict("in", "--output", "out.parquet", exit_code=3)
    assert not (tmp_path / "out.parquet").exists()


@pytest.mark.parametrize("output", ["out.csv", "out.parquet"])
def test_command_streams_parquet(policies, frequency, run_predict, monkeypatch, tmp_path, output):
    monkeypatch.setattr("fewround.cli.local_scoring.BATCH_ROW_COUNT", 100)
    rows = policies[:250].astype({"area": "category"})
    rows.to_parquet("in.parquet")
    run_predict("in.parquet", "--output", output)
    scored = pd.read_csv(output) if output.endswith("csv") else pd.read_parquet(output)
    np.testing.assert_allclose(scored.prediction, frequency.predict(rows))
    content = (tmp_path / output).read_bytes()
    rows.assign(fuel=["diesel"] * 249 + ["coal"]).to_parquet("in.parquet")
    assert "rows 201 to 250" in run_predict("in.parquet", "--output", output, exit_code=3)
    assert (tmp_path / output).read_bytes() == content
    assert {path.name for path in tmp_path.iterdir()} == {"fit.json", "in.parquet", output}


def test_command_reads_hive_directories(policies, frequency, run_predict, tmp_path):
    rows = policies[:50].assign(code="10", power=5)
    path = tmp_path / "code=10" / "power=5" / "part-0.parquet"
    path.parent.mkdir(parents=True)
    rows.drop(columns=["code", "power"]).to_parquet(path)
    run_predict(str(path), "--output", "out.parquet")
    np.testing.assert_allclose(pd.read_parquet("out.parquet").prediction, frequency.predict(rows))
    assert "not a file" in run_predict(str(path.parent), "--output", "out.csv", exit_code=2)


def test_padded_labels_in_csv_do_not_take_the_fallback(policies, run_predict):
    padded = policies.assign(area=policies.area.replace({"C": "C  ", "D": "D  "}))
    fit = Fit(fit_locally(padded, "claims ~ C(area, fallback='A')"))
    padded[:50].to_csv("in.csv", index=False)
    run_predict("in.csv", "--output", "out.parquet", fit=fit)
    np.testing.assert_allclose(pd.read_parquet("out.parquet").prediction, fit.predict(padded[:50]))


@pytest.mark.usefixtures("run_predict")
def test_command_counts_the_rows_that_use_a_fallback(policies, monkeypatch, capsys):
    monkeypatch.setattr("fewround.cli.local_scoring.BATCH_ROW_COUNT", 2)
    terms = (
        "C(area, fallback='B') + C(power, fallback=5, missing='none') + C(code, fallback='10')"
        " + fuel"
    )
    Fit(fit_locally(policies, f"claims ~ {terms}")).save("fit.json")
    areas = pd.Categorical(["Z", "B", "A", "Y", "Z"], ["A", "B", "X", "Y", "Z"])
    powers = pd.array([5, 5, None, 5, 5], "Int64")
    policies[:5].assign(area=areas, power=powers).to_parquet("in.parquet")
    words = ["predict", "fit.json", "in.parquet", "--output", "out.csv"]
    assert main([*words, "--json"]) == 0
    counts = json.loads(capsys.readouterr().out)["fallback_row_counts"]
    assert list(counts.values()) == [3, 1, 0]
    assert main(words) == 0
    area_name, power_name, _ = counts
    assert area_name.startswith("C(area")
    assert capsys.readouterr().out.splitlines()[1:] == [
        f"{area_name}: 3 rows with an unknown level used the fallback.",
        f"{power_name}: 1 row with an unknown level used the fallback.",
    ]


def test_command_names_a_column_that_csv_cannot_hold(policies, run_predict):
    policies[:2].assign(drivers=[[1], [2, 3]]).to_parquet("in.parquet")
    assert "'drivers'" in run_predict("in.parquet", "--output", "out.csv", exit_code=3)


def test_command_reads_csv_codes_with_the_types_of_the_fit(policies, frequency, run_predict):
    rows = policies[policies.code != "01"][:3].assign(note=["1.50", "NA", "007"], day="31/12/2024")
    rows.to_csv("in.csv", index=False)
    run_predict("in.csv", "--output", "out.csv", "--column", "rate")
    scored = pd.read_csv("out.csv", dtype={"note": str}, keep_default_na=False)
    assert list(scored.columns) == [*rows.columns, "rate"]
    assert (list(scored.note), scored.day[0]) == (["1.50", "NA", "007"], "31/12/2024")
    np.testing.assert_allclose(scored.rate, frequency.predict(rows))


def test_command_reads_the_keys_of_groups_as_text(policies, run_predict):
    fit = Fit(fit_locally(policies, "claims ~ C(group(code, {'x': ['10']}, default='y'))"))
    pd.DataFrame({"code": ["10", "11"]}).to_csv("in.csv", index=False)
    run_predict("in.csv", "--output", "out.parquet", fit=fit)
    expected = fit.predict({"code": ["10", "11"]})
    assert list(pd.read_parquet("out.parquet").prediction) == list(expected)


def test_command_writes_nothing_for_an_unknown_level(policies, run_predict, tmp_path):
    policies[:3].assign(area=["A", "Q", "B"]).to_csv("in.csv", index=False)
    assert "no level 'Q'" in run_predict("in.csv", "--output", "out.csv", exit_code=3)
    assert not (tmp_path / "out.csv").exists()


def test_load_returns_what_was_saved_and_rejects_other_files(frequency, tmp_path):
    path = tmp_path / "fit.json"
    frequency.save(path)
    assert Fit.load(path).document == frequency.document
    header = '{"format_version": 1, "job_id": "x", "kind": "fit", "status": '
    contents = {
        path.read_text()[:-9]: "truncated",
        "[]": "not a fewround result",
        '{"format_version": 7}': "later release",
        header + '"refused"}': "'refused'",
        header + '"complete"}': "damaged.*`manifest`",
    }
    for content, text in contents.items():
        path.write_text(content)
        with pytest.raises(ClientError, match=text):
            Fit.load(path)
