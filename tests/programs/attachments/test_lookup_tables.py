"""Lookup tables against joins in pandas, and the refusals of their files and keys."""

import gc
import json
import pickle
import uuid
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import fewround
from fewround import Fit
from fewround.client.attachments import attach_tables
from fewround.errors import RefusalError
from fewround.expressions import lookups
from fewround.limits import MAXIMUM_KEY_COUNT
from fewround.protocol.attachments import find_attachment
from fewround.tabular import lookup_files
from tests.support.zoned_policies import (
    ZONE_TERMS,
    ZONED_FORMULA,
    assert_same_estimates,
    create_policies,
    create_zones,
    fit_pooled_zones,
)

ZONES = create_zones()
POLICIES = create_policies(ZONES)
NUMBERED = POLICIES.assign(postcode=POLICIES.postcode.astype(int))
POOLED, JOINED = fit_pooled_zones(POLICIES, ZONES)


def fit_zones(source=ZONES, rows=POLICIES, formula=ZONED_FORMULA, **options):
    options = {"exposure": "years", "terms": ZONE_TERMS} | options
    return fewround.fit(rows, formula, tables={"zones": source}, **options)


@pytest.fixture(scope="module")
def fit():
    return fit_zones()


def write_file(path, text):
    path.write_text(text)
    return path


def test_fit_and_predictions_equal_those_of_the_joined_rows(fit):
    assert_same_estimates(fit, POOLED)
    np.testing.assert_allclose(fit.predict(POLICIES), POOLED.mu, rtol=1e-3)
    assert "table zones: 300 keys" in fit.summary()
    assert fit.verify() == []


@pytest.mark.parametrize("rows", [POLICIES, NUMBERED, NUMBERED.astype({"postcode": float})])
def test_every_source_gives_the_same_fit(tmp_path, rows):
    ZONES.to_csv(tmp_path / "plain.csv", index=False)
    ZONES.to_csv(tmp_path / "german.csv.gz", index=False, sep=";", decimal=",")
    ZONES.to_csv(tmp_path / "indexed.csv")
    ZONES.astype({"zone": "category", "loading": "float32"}).to_parquet(tmp_path / "z.parquet")
    ZONES.set_index("postcode").to_parquet(tmp_path / "index.parquet")
    ZONES.sample(frac=1, random_state=0).to_parquet(tmp_path / "unnamed.parquet")
    sources = [tmp_path / "plain.csv", tmp_path / "german.csv.gz", *tmp_path.glob("*.parquet")]
    sources += [{"file": tmp_path / "indexed.csv", "key": "postcode"}]
    sources += [ZONES.set_index("postcode"), ZONES.to_dict("list")]
    for source in sources:
        assert_same_estimates(fit_zones(source, rows), POOLED)


@pytest.mark.parametrize("multiplier", [1, -3, 10**9])
@pytest.mark.parametrize("row_type", [int, str])
def test_integer_keys_match_numbers_and_their_text(multiplier, row_type):
    zones = ZONES.assign(postcode=ZONES.postcode.astype(int) * multiplier)
    rows = NUMBERED.assign(postcode=(NUMBERED.postcode * multiplier).astype(row_type))
    assert_same_estimates(fit_zones(zones, rows), POOLED)


def test_dates_and_expressions_are_keys():
    days = pd.date_range("2024-01-01", periods=len(ZONES)).date
    by_postcode = dict(zip(ZONES.postcode, days, strict=True))
    rows = POLICIES.assign(postcode=POLICIES.postcode.map(by_postcode))
    assert_same_estimates(fit_zones(ZONES.assign(postcode=days), rows), POOLED)
    timestamps = ZONES.assign(postcode=pd.to_datetime(days))
    assert_same_estimates(fit_zones(timestamps, rows.astype({"postcode": str})), POOLED)
    with pytest.raises(RefusalError, match="unlike the key '01/01/2024' of the table zones"):
        fit_zones(ZONES.assign(postcode=[f"{day:%d/%m/%Y}" for day in days]), rows)
    zones = ZONES.assign(postcode=ZONES.postcode.astype(int) // 7).rename(columns={"zone": "a b"})
    formula = "claims ~ lookup(postcode // 7, zones.`a b`) + age"
    formula += " + offset(log(lookup(postcode // 7, zones.loading)))"
    assert_same_estimates(fit_zones(zones, NUMBERED, formula, terms=None), POOLED)


@pytest.mark.parametrize("rows", [POLICIES, NUMBERED])
def test_unlisted_key_is_refused_by_name_or_gets_the_default(rows):
    zones = ZONES[ZONES.postcode != "00014"]
    with pytest.raises(RefusalError, match=r"the table zones has no key ('00014'|14); add it"):
        fit_zones(zones, rows)
    formula = "claims ~ lookup(postcode, zones.zone, default='D') + age"
    formula += " + offset(log(lookup(postcode, zones.loading, default=2)))"
    completed = ZONES.copy()
    completed.loc[ZONES.postcode == "00014", ["zone", "loading"]] = "D", 2
    pooled = fit_pooled_zones(POLICIES, completed)[0]
    assert_same_estimates(fit := fit_zones(zones, rows, formula, terms=None), pooled)
    count = (POLICIES.postcode == "00014").sum()
    sentence = f"The table zones lacks the postcode of {count} of 6,000 rows, which take"
    assert fit.summary().count(sentence) == 1 and sentence in fit.render_report()


@pytest.mark.parametrize(
    ("formula", "where"),
    [
        ("claims ~ lookup(postcode, zones.zone, default='A')", None),
        ("claims ~ offset(log(lookup(postcode, zones.loading, default=1)))", None),
        ("claims ~ age", "lookup(postcode, zones.loading, default=1) == 1"),
    ],
)
def test_default_does_not_hide_a_table_that_matches_no_row(formula, where):
    zones = ZONES.assign(postcode="x" + ZONES.postcode)
    with pytest.raises(RefusalError, match=r"matches no row, so all 6,000 .* with 'x00000'"):
        fit_zones(zones, POLICIES, formula, terms=None, where=where)


def test_condition_may_select_only_the_rows_that_take_the_default():
    zones, where = ZONES[:100], "lookup(postcode, zones.loading, default=0) == 0"
    rows = POLICIES.assign(postcode=POLICIES.postcode.mask(POLICIES.age == 30))
    fit = fit_zones(zones, rows, "claims ~ age", terms=None, where=f"age != 30 and {where}")
    (entry,) = fit.result.lookup_defaults
    assert entry.matched_row_count == rows.postcode.isin(zones.postcode).sum()
    assert entry.default_row_count == fit.result.row_count


def test_keys_beyond_63_bits_match_unsigned_rows(tmp_path):
    rows = NUMBERED.assign(postcode=2**64 - 1 - NUMBERED.postcode.astype("uint64"))
    zones = ZONES.assign(postcode=[str(2**64 - 1 - int(key)) for key in ZONES.postcode])
    assert_same_estimates(fit_zones(zones, rows), POOLED)


@pytest.mark.parametrize("key", ["1.00E+05", "1,23457E+14", "2-Jan"])
def test_key_that_a_spreadsheet_converted_is_refused_unless_it_is_stated_as_text(tmp_path, key):
    path = write_file(tmp_path / "zones.csv", f"k;z\n{key};2\nA5;3\n")
    rows = POLICIES.assign(k=np.where(POLICIES.age > 40, key, "A5"))
    formula = "claims ~ lookup(k, zones.z, default=1)"
    with pytest.raises(RefusalError, match="a spreadsheet has probably made the key"):
        fit_zones(path, rows, formula, terms=None)
    fit = fit_zones({"file": path, "text": "k"}, rows, formula, terms=None)
    assert fit.result.lookup_defaults[0].default_row_count == 0


def test_excluded_and_null_keys_need_no_row():
    rows = POLICIES.assign(postcode=POLICIES.postcode.mask(POLICIES.age == 30))
    rows.loc[rows.age == 31, "postcode"] = "unknown"
    formula = "claims ~ C(lookup(postcode, zones.zone), missing='none')"
    fit = fit_zones(ZONES, rows, formula, terms=None, where="age != 31")
    is_null = rows.age == 30
    expected = rows.claims[is_null].sum()
    assert fit.predict(rows[is_null]).sum() == pytest.approx(expected, rel=1e-3)


def test_default_does_not_hide_lost_leading_zeros():
    zones = ZONES.assign(postcode=ZONES.postcode.astype(int))
    formula = "claims ~ lookup(postcode, zones.zone, default='A')"
    with pytest.raises(RefusalError, match=r"differs from the key '\d+' .* only in leading zeros"):
        fit_zones(zones, POLICIES, formula, terms=None)
    with pytest.raises(RefusalError, match=r"differs from the key '0\d+' .* only in leading zeros"):
        fit_zones(ZONES, NUMBERED.astype({"postcode": str}), formula, terms=None)


@pytest.mark.parametrize(
    ("text", "call", "message"),
    [
        ("k,z\n1,a\n2,b\n1,a\n", "", "repeats the key 1"),
        ("k,z\n1,a\n01,b\n", "", "the keys '01' and '1' are one value"),
        ("k,z\n1,a\n2A,b\n", "", "unlike the key '2A'"),
        ("k,z\n1.200,a\n7,b\n", "", "unlike the key '1.200'.* `number` and `decimal`"),
        ("k,z\n1,a\n,b\n", "", "row 2 below the header has no key"),
        ("k,z\n1,a\n2,\n", "", "has no value for the key 2"),
        ("k,z\n1,1.5\n2,1.2\n3,tbd\n", "", r"'tbd' in row 4 .* pass text 'z'.* under \[tables\]"),
        ("k,z\n", "", "it has 0 keys"),
        ("k\n1\n", "", "needs a column of keys and"),
        ("z,postcode,y\na,1,1\n", "lookup(postcode, zones.y)", 'key = "postcode"'),
        ("k,zone\n1,a\n", "lookup(postcode, zones.zones)", "Did you mean 'zone'"),
        ("k,z\n1,a\n", "lookup(postcode, zone.z)", "no table 'zone'. Did you mean 'zones'"),
        ("k,z\n1,a\n", "lookup(postcode, zones.z, default=1)", "default 1 in quotes"),
        ("k,z\n1,a\n", "lookup(postcode, zones)", "a table's column such as zones.zone"),
    ],
)
def test_invalid_table_is_refused(tmp_path, text, call, message):
    path = write_file(tmp_path / "zones.csv", text)
    with pytest.raises(RefusalError, match=message):
        fit_zones(path, NUMBERED, f"claims ~ {call or 'lookup(postcode, zones.z)'}", terms=None)


@pytest.mark.parametrize("notation", ["{:,}", "{}.0"])
def test_default_does_not_hide_a_formatted_key(tmp_path, notation):
    zones = ZONES.assign(postcode=ZONES.postcode.astype(int).map(notation.format))
    zones.to_csv(path := tmp_path / "zones.csv", index=False)
    rows = NUMBERED.astype({"postcode": str})
    with pytest.raises(RefusalError, match=r"differs from the key .* the format of a number"):
        fit_zones(path, rows, "claims ~ lookup(postcode, zones.zone, default='A')", terms=None)
    assert_same_estimates(fit_zones({"file": path, "number": "postcode"}, rows), POOLED)


def test_converted_file_is_found_by_its_content_and_options(tmp_path, monkeypatch):
    def attach_file(content, **options):
        source = {"file": write_file(tmp_path / "zones.csv", content), **options}
        return attach_tables({"tables": {"zones": source}})["tables"]["zones"]

    first = attach_file("k,z\n1,1\n2,2\n")
    assert attach_file("k,z\n2,2\n1,1\n") == first
    assert first not in (attach_file("k,z\n1,1\n2,3\n"), attach_file("k,z\n1,1\n2,2\n", text="z"))
    monkeypatch.delattr(lookup_files, "pack_table")
    assert attach_file("k,z\n1,1\n2,2\n") == first


def test_table_past_the_limit_is_refused(tmp_path):
    keys = np.arange(1_000_001)
    pd.DataFrame({"postcode": keys, "zone": keys % 3}).to_parquet(tmp_path / "zones.parquet")
    with pytest.raises(RefusalError, match="at most 1,000,000 keys"):
        fit_zones(tmp_path / "zones.parquet")


def test_result_has_its_table_once_and_no_process_keeps_it(tmp_path):
    zones = create_zones(seed=7)
    fit_zones(zones).save(tmp_path / "fit.json")
    model = (document := json.loads((tmp_path / "fit.json").read_text()))["model"]
    gc.collect()
    assert find_attachment(model["tables"]["zones"]) is None
    assert json.dumps(document).count(model["attachments"][0]["content"]) == 1
    loaded = pickle.loads(pickle.dumps(Fit.load(tmp_path / "fit.json")))
    pooled = fit_pooled_zones(POLICIES, zones)[0]
    np.testing.assert_allclose(loaded.predict(POLICIES), pooled.mu, rtol=1e-3)
    del loaded
    gc.collect()
    model["attachments"] = None
    del document["checksum"]
    assert "damaged" in " ".join(Fit(document).verify())


def test_edited_attachment_is_refused(fit):
    document = json.loads(json.dumps(fit.document))
    document["model"]["attachments"][0]["content"] = "AAAA"
    with pytest.raises(Exception, match="does not match its `digest`"):
        Fit(document).summary()


def test_later_jobs_may_name_the_table(fit):
    banding, condition = (
        "lookup(postcode, zones.loading) > 1",
        "lookup(postcode, zones.zone) != 'A'",
    )
    evaluation = fewround.evaluate(fit, POLICIES, where=condition, by=f"C({banding})")
    table = evaluation.tables[f"C({banding})"]
    rows = JOINED.assign(expected=POOLED.mu).query("zone != 'A'")
    expected = rows.groupby(rows.loading > 1)[["claims", "expected"]].sum()
    np.testing.assert_allclose(table[["actual", "expected"]], expected, rtol=1e-3)
    tests = fewround.terms(fit, POLICIES, add=[f"C({banding})"])
    assert len(tests.terms) == 1


def test_impact_of_another_table_with_the_same_name(fit):
    other = ZONES.assign(zone=np.roll(ZONES.zone, 1))
    second, pooled = fit_zones(other), fit_pooled_zones(POLICIES, other)[0]
    impact = fewround.evaluate(second, POLICIES, baseline=fit)["impact"]
    assert impact["baseline_deviance"] == pytest.approx(POOLED.deviance, rel=1e-5)
    assert second.result.deviance == pytest.approx(pooled.deviance, rel=1e-5)
    assert "table zones" in str(fit.compare(second))


def test_two_way_table_has_the_first_fits_table_if_the_baseline_has_its_term(fit):
    term = "C(lookup(postcode, zones.zone))"
    other = fit_zones(
        ZONES.assign(zone=np.roll(ZONES.zone, 1)), POLICIES, f"claims ~ {term}", terms=None
    )
    table = fewround.evaluate(fit, POLICIES, baseline=other, by=f"cover:{term}").segments[
        f"cover:{term}"
    ]
    np.testing.assert_allclose(table.actual, JOINED.groupby(["cover", "zone"]).claims.sum())


def test_rating_tables_list_fixed_relativities_and_draw_no_curve_over_keys():
    formula = "claims ~ I(lookup(postcode, zones.loading, default=1) * 2) + postcode"
    formula += " + offset(log(lookup(postcode, zones.loading)))"
    fit = fit_zones(ZONES, NUMBERED, formula, terms=None)
    rows = fit.get_rating_tables(per_value=True)
    fixed = rows[rows.table == "offset(postcode)"].set_index("level_1").relativity
    np.testing.assert_allclose(fixed[ZONES.postcode.astype(int).astype(str)], ZONES.loading)
    assert rows.variable.dropna().str.startswith("I(lookup").tolist() == [True]
    assert "300 keys" in fit.render_report(fewround.evaluate(fit, NUMBERED))


@pytest.mark.parametrize("is_file", [False, True])
@pytest.mark.parametrize(
    "keys",
    [
        pd.period_range("2031-01", periods=2, freq="M"),
        pd.to_timedelta([1, 2], unit="D"),
    ],
    ids=["period", "duration"],
)
def test_column_of_an_unsupported_type_is_not_read_as_its_storage(tmp_path, keys, is_file):
    frame = pd.DataFrame({"month": keys, "index": [1.0, 1.1]})
    frame.to_parquet(path := tmp_path / "prices.parquet")
    with pytest.raises(RefusalError, match="its column 'month' has the type"):
        lookup_files.pack_table("prices", {"file": str(path)} if is_file else frame)


def test_extension_type_that_no_library_has_registered_is_refused():
    """The command line does not import pandas, so it sees a period like this."""
    field = pa.field("month", pa.int64(), metadata={"ARROW:extension:name": "other.period"})
    table = pa.table([[732], [1.0]], pa.schema([field, ("index", pa.float64())]))
    with pytest.raises(RefusalError, match=r"'month' has the type other\.period"):
        lookup_files.pack_table("prices", table)


def test_uuid_keys_are_their_text():
    keys = [uuid.UUID(int=1), uuid.UUID(int=2**127)]
    stored = pa.table({"key": pa.array([key.bytes for key in keys], pa.uuid()), "zone": [1, 2]})
    expected = lookup_files.pack_table("zones", {"key": list(map(str, keys)), "zone": [1, 2]})
    assert lookup_files.pack_table("zones", stored).digest == expected.digest


@pytest.mark.parametrize("spacing", [1, 13, 1009], ids=["own arrays", "shared array", "search"])
def test_four_columns_of_the_largest_table_are_unpacked_once(monkeypatch, spacing):
    keys = spacing * np.arange(MAXIMUM_KEY_COUNT)
    table = pa.table({"key": keys} | {f"x{count}": keys % count for count in (2, 3, 5, 7)})
    terms = " + ".join(f"lookup(key, zones.{name})" for name in table.column_names[1:])
    rows = pd.DataFrame({"key": keys[:210], "y": keys[:210] % 11})
    fit = fewround.fit(rows, f"y ~ {terms}", tables={"zones": table})
    fit.predict(rows)
    monkeypatch.setattr(lookups, "_read_values", read_values := Mock(wraps=lookups._read_values))
    fit.predict(rows)
    assert read_values.call_count == 0
    columns = rows.assign(**{f"x{count}": rows["key"] % count for count in (2, 3, 5, 7)})
    expected = fewround.fit(columns, "y ~ x2 + x3 + x5 + x7")
    np.testing.assert_allclose(fit.params.to_numpy(), expected.params.to_numpy(), 1e-6, 1e-9)
