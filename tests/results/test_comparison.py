"""Comparisons of fits whose references, levels or terms differ."""

import msgspec
import pandas as pd
import pytest

from fewround import Fit, RefusalError
from fewround.protocol.results import ManifestBlock
from fewround.results.comparison import compare_blocks, compare_directories
from tests.support.comparisons import format_comparison
from tests.support.fits import create_policies, fit_family, fit_locally, fit_statsmodels
from tests.support.relativities import read_cards


@pytest.fixture(scope="module")
def policies():
    return create_policies()


def compare_fits(first, second):
    return Fit(first).compare(Fit(second))


def create_blocks(*rows):
    return [ManifestBlock(*row, workers=()) for row in rows]


def compare(first_frame, first_terms, second_frame, second_terms):
    first = fit_family(first_frame, "poisson", first_terms)
    comparison = compare_fits(first, fit_family(second_frame, "poisson", second_terms))
    return comparison, {entry["name"]: entry for entry in comparison["coefficients"]}


def assert_side_matches(entries, side, reference):
    assert {name for name, entry in entries.items() if entry[side]} == set(reference.params.index)
    for name, estimate in reference.params.items():
        error = reference.bse[name]
        assert entries[name][side]["estimate"] == pytest.approx(estimate, abs=1e-3 * error)
        assert entries[name][side]["standard_error"] == pytest.approx(error, rel=1e-2)


@pytest.mark.parametrize(
    "terms", ["{} + age", "{} * fuel", "{} * age", "0 + {} + fuel", "{}:fuel", "fuel + {}:age"]
)
def test_second_fit_is_shown_on_the_reference_of_the_first(policies, terms):
    other, common = create_policies(seed=1), terms.format("C(area)")
    second_terms = terms.format("C(area, Treatment(reference='C'))")
    comparison, entries = compare(policies, common, other, second_terms)
    first, second = (fit_statsmodels(frame, "poisson", common) for frame in (policies, other))
    assert_side_matches(entries, "first", first)
    assert_side_matches(entries, "second", second)
    for name, shift in ((second.params - first.params) / first.bse).items():
        assert entries[name]["shift"] == pytest.approx(shift, rel=0.01, abs=0.002)
    expected = {"factor": "C(area)", "first": "A", "second": "C", "common": "A"}
    assert comparison["references"] == [expected]


def test_reference_that_the_second_fit_lacks(policies):
    other = policies.assign(area=policies.area.replace("A", "E"))
    comparison, entries = compare(policies, "C(area) + age", other, "C(area) + age")
    assert comparison["references"][0]["common"] == "B"
    removed, added = entries.pop("C(area)[T.A]"), entries.pop("C(area)[T.E]")
    assert removed["second"] is added["first"] is None
    assert removed["first"] == pytest.approx(added["second"], rel=1e-3)
    assert set(entries) == {"Intercept", "C(area)[T.C]", "C(area)[T.D]", "age"}
    assert max(abs(entry["shift"]) for entry in entries.values()) < 1e-3
    text = format_comparison(comparison)
    assert "relative to 'B'" in text
    assert [line.split()[-1] for line in text.splitlines() if "[T.A]" in line] == ["removed"]


def test_added_and_removed_terms(policies):
    first_terms, second_terms = "C(area) + age + C(power)", "area * fuel + age"
    comparison, entries = compare(policies, first_terms, policies, second_terms)
    assert_side_matches(entries, "first", fit_statsmodels(policies, "poisson", first_terms))
    assert_side_matches(
        entries, "second", fit_statsmodels(policies, "poisson", "C(area) * fuel + age")
    )
    assert list(comparison["model_changes"]) == ["formula"]


def test_orthogonal_polynomials_are_shown_in_the_basis_of_the_first_fit(policies):
    """Both sets of rows lie exactly on one curve, so no coefficient may move."""
    mean = 1 + policies.age / 50 + (policies.fuel == "petrol") * (policies.age / 50) ** 3
    twins = [policies.assign(margin=mean + policies.discount + error) for error in (-1, 1)]
    frame = pd.concat(twins, ignore_index=True)
    fits = [
        fit_family(rows, "gaussian", "poly(age, 3) * fuel")
        for rows in (frame, frame[frame.age > 40])
    ]
    shifts = [entry["shift"] for entry in compare_fits(*fits)["coefficients"]]
    assert shifts == pytest.approx([0] * 8, abs=1e-2)


def test_fits_with_different_links_have_no_shifts(policies):
    fits = [fit_family(policies, family, "age") for family in ("poisson", "gaussian")]
    assert [entry["shift"] for entry in compare_fits(*fits)["coefficients"]] == [None, None]


def test_factor_without_a_common_level_is_refused(policies):
    with pytest.raises(RefusalError, match=r"no level of C\(area\) in common"):
        compare(policies, "C(area)", policies.assign(area=policies.area.str.lower()), "C(area)")


def test_block_changes():
    first = create_blocks(
        ("1", "a", 5), ("2", "b", 6), ("3", "c", 7), ("4", "d", 8), ("0", "x", 0), ("0", "y", 0)
    )
    second = create_blocks(
        ("1", "a", 5), ("5", "b", 9), ("3", "e", 7), ("6", "f", 2), ("0", "x", 0), ("0", "y", 0)
    )
    assert msgspec.to_builtins(compare_blocks(first, second)) == {
        "added": [{"path": "f", "second_row_count": 2}],
        "removed": [{"path": "d", "first_row_count": 8}],
        "rewritten": [{"path": "b", "first_row_count": 6, "second_row_count": 9}],
        "renamed": [{"first_path": "c", "path": "e"}],
        "unchanged_count": 3,
    }


def test_directories_and_merged_levels_are_listed(policies):
    first = create_blocks(("a", "m=1/x", 5), ("b", "m=2/k=1/x", 3), ("c", "m=3/x", 4))
    second = create_blocks(("d", "m=2/k=1/y", 1), ("e", "m=2/k=2/y", 2), ("c", "m=3/y", 4))
    changes = [
        [x.path, x.first_row_count, x.second_row_count] for x in compare_directories(first, second)
    ]
    assert changes == [["m=1", 5, 0], ["m=2", 3, 3]]
    claim_free = policies.assign(claims=policies.claims * (policies.area != "D"))
    terms = "C(area, fallback='B')"
    fits = [fit_family(frame, "poisson", terms) for frame in (policies, claim_free)]
    fits[0]["manifest"]["blocks"], fits[1]["manifest"]["blocks"] = first, second
    text = format_comparison(compare_fits(*fits))
    assert f"In the second fit, {terms}: the claim-free level 'D' counts as 'B'" in text
    assert ["m=1", "5", "0"] in [line.split() for line in text.splitlines()]


def test_fits_without_standard_errors_are_ranked_by_difference():
    frame, formula = create_policies(3000), "claims ~ area + fuel + code + log(density)"
    first, second = (Fit(fit_locally(frame, formula, alpha=x, l1_ratio=0.5)) for x in (0.02, 1e-4))
    differences = (second.params - first.params).sort_values(key=abs, ascending=False)
    page = first.render_comparison(second)
    ((title, _, header, rows),) = read_cards(page, "coefficients")
    assert (title, header[-1]) == ("8 coefficients, by difference", "Difference")
    assert [row[0] for row in rows] == differences.index.tolist()
    assert [float(row[-1]) for row in rows] == pytest.approx(differences.tolist(), rel=1e-3)
    assert page.partition('id="coefficients"')[2].count("<circle") == len(rows)
    text = format_comparison(first.compare(second)).partition("Difference\n")[2]
    assert [line.split()[0] for line in text.splitlines()[:8]] == differences.index.tolist()
