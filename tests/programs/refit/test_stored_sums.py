"""Refits from stored sums, without a cluster: their answer, and which blocks they read."""

import json
import shutil
import tracemalloc
import unicodedata
from collections import namedtuple

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import Fit, RefusalError
from fewround.blocks.caches import block_results
from fewround.model.design.encoding import Encoder
from fewround.model.design.saved import load_model
from fewround.programs.fit import fit_model
from fewround.programs.refit import renewal
from fewround.programs.refit.preparation import list_next_requests
from fewround.programs.refit.refit import refit_model
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Block
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import complete_document, create_policies, fit_locally
from tests.support.fixtures import convert_to_release
from tests.support.rows import compute_reply, create_source, run_program

TERMS = "C(area) + fuel + age + C(year)"
Night = namedtuple("Night", "document names read_ids")


def create_block(seed, row_count=20_000, year=2030):
    frame = create_policies(row_count, seed).assign(year=year)
    frame.loc[frame.policy % 700 == 1, "area"] = "Rare"
    return frame.assign(month="2030-0" + (1 + frame.policy % (1 + seed % 4)).astype(str))


class Site:
    """Blocks by id, with one store, and the latest result."""

    def __init__(self, directory, terms=TERMS, blocks=(), is_idle=False, **settings):
        self.directory = directory
        self.blocks = {f"old-{n}": create_block(n, year=2028 + n // 2) for n in range(6)}
        self.blocks.update(blocks)
        self.model = f"claims ~ {terms}", {"exposure": "exposure", **settings}
        self.exchanges = []
        specification = ModelSpecification(formula=self.model[0], **self.model[1])
        self._run_job(fit_model(specification, FitOptions()))
        if is_idle:
            self.prepare_sums()
        self._known_ids = set(self.blocks)
        self.first_night = self.refit()

    def fit_rows(self, tolerance):
        formula, settings = self.model
        return fit_locally(self.pool_rows(self.blocks), formula, tolerance, **settings)

    def pool_rows(self, block_ids):
        return pd.concat([self.blocks[key] for key in block_ids], ignore_index=True)

    def create_sources(self):
        sources = [create_source(frame, key, 8192) for key, frame in self.blocks.items()]
        for source in sources:
            source.results_directory = self.directory
        return sources

    def prepare_sums(self):
        """Do the work of idle workers."""
        sources = self.create_sources()
        for request in self._next_requests:
            for source in sources:
                compute_reply(request, source)
            keys = map(encode_value, (request.get_purpose(), request.get_key()))
            sources[0].open_results(*keys).mark_prepared()

    def _parse_fit(self):
        return msgspec.json.decode(json.dumps(self.document), type=FitResult)

    def _run_job(self, program):
        def record_requests():
            fit = yield from program
            self._next_requests = list_next_requests(fit)
            return fit

        self.exchanges = []
        document = run_program(record_requests(), self.create_sources(), self.exchanges)
        self.document = complete_document(document)

    def refit(self):
        """Refit, and check the result against a fit from the rows."""
        new_ids = sorted(self.blocks.keys() - self._known_ids)
        new_blocks = [Block(key, key, len(self.blocks[key])) for key in new_ids]
        self._run_job(refit_model(extract_saved_fit(self._parse_fit()), new_blocks))
        exchanges = self.exchanges
        self._known_ids = set(self.blocks)
        self._check_result()
        names = [exchange.details.name or exchange.name for exchange in exchanges]
        reads = [
            item.details.read_blocks if item.request.is_stored else item.block_ids or self.blocks
            for item in exchanges
        ]
        return Night(self.document, names, set().union(*reads))

    def _check_result(self):
        document, reference = self.document, self.fit_rows(1e-5)
        actual, expected = Fit(document), Fit(reference)
        bounds = document["manifest"]["diagnostics"]
        assert list(actual.params.index) == list(expected.params.index)
        drift = np.abs((actual.params - expected.params) / expected.bse).max()
        assert drift <= bounds["drift_bound"] + 1e-5 <= 0.01 + 1e-5
        assert np.abs(actual.bse / expected.bse - 1).max() <= bounds["standard_error_bound"] + 1e-3
        margin = bounds["deviance_error_bound"] + 1e-4
        for name in ("deviance", "null_deviance", "log_likelihood"):
            assert document[name] == pytest.approx(reference[name], abs=margin)
        assert document["pearson_chi2"] == pytest.approx(reference["pearson_chi2"], rel=0.01)
        for name in ("row_count", "observation_count"):
            assert document[name] == reference[name]
        assert document["merged_levels"] == list(map(pytest.approx, reference["merged_levels"]))

    def list_entries(self):
        return sorted(self.directory.glob("*/0-*"))


@pytest.mark.parametrize(
    ("terms", "settings"),
    [
        (TERMS, {}),
        (TERMS, {"weights": "weight", "offset": "discount", "where": "age > 20"}),
        (TERMS, {"dispersion": "pearson"}),
        ("C(area, fallback='B') + C(channel, missing='none') + C(power)", {}),
        ("C(area) + fuel * C(power) + fuel:age + cut(age, [0, 30, 60, inf])", {}),
        ("C(year) + age * log(density) + I(age ** 2)", {}),
        ("C(area) + bs(age, knots=[30, 50]) + C(code)", {}),
        ("1", {}),
    ],
)
@pytest.mark.parametrize("is_idle", [False, True])
def test_refit_reads_only_the_new_block(tmp_path, terms, settings, is_idle):
    site = Site(tmp_path, terms, is_idle=is_idle, **settings)
    assert site.first_night.read_ids == (set() if is_idle else site.blocks.keys())
    assert site.refit().read_ids == set()
    for seed in (10, 11):
        site.blocks[f"new-{seed}"] = create_block(seed, 100)
        assert site.refit().read_ids == {f"new-{seed}"}


def test_one_exchange_has_the_rate_change_and_the_new_blocks_experience(tmp_path):
    site = Site(tmp_path, "C(power) + fuel + age", weights="weight")
    for seed in (10, 11, 12):  # from the second on, the previous fit is not at the basis
        new = site.blocks[f"new-{seed}"] = create_block(seed, 100)
        before, rows = Fit(site.document), site.pool_rows(site.blocks)
        night = site.refit()
        assert night.names == ["round"]
        changes = night.document["changes"]
        rate = (rows.weight @ rows.claims) / (rows.weight @ before.predict(rows))
        assert changes["rate_change"] == pytest.approx(rate - 1, abs=1e-8)
        assert changes["new_blocks"]["actual"] == new.weight @ new.claims
        assert changes["new_blocks"]["expected"] == pytest.approx(new.weight @ before.predict(new))


def test_time_levels_and_rare_levels_move_without_a_full_read(tmp_path):
    site = Site(tmp_path)
    new = site.blocks["new-year"] = create_block(10, 200, year=2031)
    assert site.refit().read_ids == {"new-year"}
    site.blocks["rare-claims"] = new[:4].assign(area="Rare", claims=2)
    before, night = Fit(site.document), site.refit()
    assert night.read_ids == {"rare-claims"}
    assert (Fit(night.document).params - before.params)[
        "C(area)[T.Rare]"
    ] > 0.05  # the limit is 0.02


def test_reference_period_leaves_without_a_full_read(tmp_path):
    site = Site(tmp_path, blocks={"oldest": create_block(10, 200, year=2027)})
    del site.blocks["oldest"]
    assert site.refit().read_ids == set()


def test_block_with_many_periods_is_divided_into_strata(tmp_path):
    site = Site(tmp_path)
    mixed = create_block(10, 300)
    site.blocks["mixed"] = mixed.assign(year=2028 + mixed.policy % 5)
    assert site.refit().read_ids == {"mixed"}


def test_large_change_moves_the_basis(tmp_path):
    site = Site(tmp_path)
    new = create_block(10)
    site.blocks["shock"] = new.assign(claims=new.claims * np.where(new.fuel == "diesel", 3, 1))
    assert site.refit().read_ids == site.blocks.keys()
    assert site.refit().read_ids == set()


@pytest.mark.parametrize("is_idle", [False, True])
def test_gradual_change_needs_a_full_read_only_without_idle_time(tmp_path, is_idle):
    site, causes = Site(tmp_path, "fuel + age"), []
    for seed in range(10, 18):
        new = create_block(seed, 200)
        site.blocks[f"new-{seed}"] = new.assign(claims=new.claims + (new.fuel == "diesel"))
        if site.refit().read_ids != {f"new-{seed}"}:
            causes.append(site.document["manifest"]["refit"]["full_read_cause"])
        if is_idle:
            site.prepare_sums()
    assert set(causes) == (set() if is_idle else {"drift"})


def test_recurring_jump_needs_a_full_read_only_the_first_time(tmp_path, monkeypatch):
    site, is_full = Site(tmp_path, "fuel + age"), []
    for seed in range(10, 16):
        new = create_block(seed, 10 if seed % 2 else 1000)
        site.blocks[f"new-{seed}"] = new.assign(claims=new.claims + 2 * (new.fuel == "diesel"))
        is_full.append("old-0" in site.refit().read_ids)
        site.prepare_sums()
    assert is_full == [True] + [False] * 5
    monkeypatch.setattr(renewal, "_MAXIMUM_JUMP_REFIT_COUNT", 1)
    assert "expected_jump" not in site.refit().document["manifest"]


def test_basis_stays_while_the_standard_errors_use_under_half_of_their_limit(tmp_path):
    site = Site(tmp_path, "fuel + age + C(power)")
    site.blocks["new"] = create_block(10, 5500)
    manifest = site.refit().document["manifest"]
    assert 0.0027 < manifest["diagnostics"]["standard_error_bound"] < 0.0048
    assert "next_basis" not in manifest


def test_unprepared_basis_is_not_used_and_stays_requested(tmp_path, monkeypatch):
    site = Site(tmp_path)
    monkeypatch.setattr(renewal, "_RENEWAL_SHARE", 0.0)
    site.blocks["new"] = create_block(10, 100)
    manifest = site.refit().document["manifest"]
    night = site.refit()
    assert (night.names[0], night.read_ids) == ("stored_sums", set())
    assert night.document["manifest"]["refit"]["basis"] == manifest["refit"]["basis"]
    assert night.document["manifest"]["next_basis"] == manifest["next_basis"]
    site.prepare_sums()
    night = site.refit()
    assert (night.names, night.read_ids) == (["round"], set())
    assert night.document["manifest"]["refit"]["basis"] == manifest["next_basis"]


def test_new_label_of_a_factor_with_a_fallback_needs_no_full_read(tmp_path):
    site = Site(tmp_path, "C(area, fallback='B') + age")
    site.blocks["new"] = create_block(10, 100).assign(area="Unknown")
    site._check_result = lambda: None  # a fit would give the label a coefficient
    night = site.refit()
    assert night.read_ids == {"new"}
    assert [(x["level"], x["row_count"]) for x in night.document["merged_levels"]] == [
        ("Unknown", 100)
    ]


def test_rolled_back_block_is_taken_from_its_own_entry(tmp_path):
    site = Site(tmp_path)
    original = site.blocks["original"] = create_block(10, 100)
    site.refit()
    site.blocks["restated"] = site.blocks.pop("original").assign(claims=original.claims + 1)
    assert "restated" in site.refit().read_ids
    del site.blocks["restated"]
    site.blocks["original"] = original
    assert site.refit().read_ids == set()


@pytest.mark.parametrize(
    "damage", ["delete", "empty", "truncate", "flip", "zeros", "swap", "mkdir"]
)
def test_damaged_entry_costs_one_read(tmp_path, damage):
    site = Site(tmp_path)
    path, other = site.list_entries()[:2]
    content = path.read_bytes()
    path.unlink()
    if damage == "mkdir":
        path.mkdir()
    elif damage != "delete":
        variants = {
            "empty": b"",
            "truncate": content[:-1],
            "flip": content[:-9] + bytes([content[-9] ^ 1]) + content[-8:],
            "zeros": bytes(len(content)),
            "swap": other.read_bytes(),
        }
        path.write_bytes(variants[damage])
    assert site.refit().read_ids == {"old-0"}
    assert site.refit().read_ids == ({"old-0"} if damage == "mkdir" else set())


def test_entries_of_another_basis_are_not_used(tmp_path):
    site = Site(tmp_path / "first")
    other = Site(tmp_path / "second", offset="discount")
    for path, replacement in zip(site.list_entries(), other.list_entries()[:6], strict=True):
        shutil.copyfile(replacement, path)
    assert site.refit().read_ids == site.blocks.keys()


def test_other_code_reads_the_rows_again(tmp_path, monkeypatch):
    site = Site(tmp_path)
    monkeypatch.setattr(block_results, "compute_code_version", lambda: b"upgraded")
    assert site.refit().read_ids == site.blocks.keys()
    assert site.refit().read_ids == set()


@pytest.mark.parametrize("damage", ["short", "far", "labels"])
def test_damaged_basis_costs_reads(tmp_path, damage):
    site = Site(tmp_path)
    basis = site.document["manifest"]["refit"]["basis"]
    if damage == "labels":
        basis["common_levels"]["fuel"] = ["coal", None]
    else:
        basis["estimate"] = [900.0] * (len(basis["estimate"]) - (damage == "short"))
    assert site.refit().read_ids == site.blocks.keys()


@pytest.mark.parametrize(
    ("change", "code"),
    [
        ({"exposure": -1.0}, "invalid_value"),
        ({"age": "old"}, "invalid_value"),
        ({"fuel": 1}, "invalid_value"),
        ({"area": "Unknown"}, "invalid_value"),
        ({"age": np.nan}, "null_value"),
    ],
)
def test_invalid_new_block_is_refused_every_time(tmp_path, change, code):
    site = Site(tmp_path)
    site.blocks["invalid"] = create_block(10, 100).assign(**change)
    for _ in range(2):
        with pytest.raises(RefusalError) as raised:
            site.refit()
        assert raised.value.reason.code == code


@pytest.mark.parametrize(
    ("terms", "settings"),
    [
        (TERMS, {"family": "negative_binomial", "shape": 2.0}),
        (TERMS, {"covariance": "robust"}),
        (TERMS, {"alpha": 1e-4}),
        ("C(area, credibility=10) + age", {}),
        ("0 + C(area) + age", {}),
    ],
)
def test_other_models_read_their_rows(tmp_path, monkeypatch, terms, settings):
    monkeypatch.setattr(Site, "_check_result", lambda _: None)  # their own tests refit them
    site = Site(tmp_path, terms, **settings)
    assert site.refit().read_ids == site.blocks.keys()
    assert site.list_entries() == []


RANDOM_TERMS = [
    "C(area)",
    "C(power, levels=[4, 5, 6, 7], fallback=4)",
    "C(year)",
    "C(month, Treatment(reference='2030-01'))",
    "fuel * C(code)",
    "C(channel, missing='none')",
    "C(policy % 3 == 0)",
    "age + I(age ** 2)",
    "log(density)",
]


@pytest.mark.parametrize("seed", range(4))
def test_random_nights_give_the_pooled_fit(tmp_path, seed):
    generator = np.random.default_rng(seed)
    terms = " + ".join(generator.choice(RANDOM_TERMS, 4, replace=False))
    options = {"weights": "weight", "offset": "discount", "where": "age != 40"}
    site = Site(tmp_path, terms, **{x: y for x, y in options.items() if generator.random() < 0.5})
    for night in range(5):
        new = create_block(100 + night, generator.choice([60, 600]), 2030 + night // 2)
        new.loc[: generator.integers(20), "power"] = 9
        site.blocks[f"new-{night}"] = new
        if generator.random() < 0.3:
            site.blocks.pop(f"old-{night + 1}")
        if generator.random() < 0.3:
            for path in generator.choice(site.list_entries(), 2):
                path.write_bytes(b"damaged")
        if generator.random() < 0.5:
            site.prepare_sums()
        site.refit()


def test_many_strata_take_bounded_memory_and_the_general_path():
    labels = np.random.default_rng(0).integers(0, 200, (2, 8000))
    frame = create_policies(8000).assign(first=labels[0], second=labels[1])
    terms = " + ".join(f"C({x}, levels={[*range(60)]}, fallback=0)" for x in ("first", "second"))
    previous = fit_locally(frame, f"claims ~ {terms}", exposure="exposure")
    program = refit_model(extract_saved_fit(msgspec.convert(previous, FitResult)), [])
    tracemalloc.start()
    try:
        document = run_program(program, [create_source(frame)])
        assert tracemalloc.get_traced_memory()[1] < 2**27
    finally:
        tracemalloc.stop()
    assert document["deviance"] == pytest.approx(previous["deviance"], abs=0.02)


def test_unchecked_encoding_reports_a_label_without_a_level():
    frame = create_policies(2000)
    design = load_model(fit_locally(frame.query("power < 7"), "claims ~ C(power)"))[0]
    encoder = Encoder(design, checks_values=False)
    (batch,) = create_source(frame).iterate_batches(encoder.column_names)
    rows, (error,) = encoder.encode_batch(batch)
    assert (rows.row_count, error.row_count) == (0, (frame.power == 7).sum())


@pytest.mark.parametrize("legacy_columns", [[], ["area"]])
@pytest.mark.parametrize("factor", ["C(area)", "C(area, fallback='A')"])
def test_levels_that_were_saved_with_decomposed_accents(tmp_path, factor, legacy_columns):
    labels = {"area": {"B": "B\u00e2le", "Rare": "Z\u00fcrich"}}
    blocks = {f"old-{index}": create_block(index).replace(labels) for index in range(6)}
    site = Site(tmp_path, f"{factor} + age", blocks)
    text = unicodedata.normalize("NFD", json.dumps(site.document, ensure_ascii=False))
    site.document = convert_to_release(json.loads(text), "0.5.0")
    site.document["design"]["roles"]["legacy_columns"] = legacy_columns
    site.blocks["new"] = create_block(7).replace(labels)
    saved = extract_saved_fit(site._parse_fit())
    site._run_job(refit_model(saved, [Block("new", "new", len(site.blocks["new"]))]))
    actual, expected = Fit(site.document), Fit(site.fit_rows(1e-5))
    assert np.abs((actual.params.array - expected.params) / expected.bse).max() <= 0.01
    np.testing.assert_allclose(actual.bse, expected.bse, rtol=0.01)


def test_model_with_mean_bounds_reads_only_the_new_block(tmp_path):
    site = Site(tmp_path, is_idle=True, mean_bounds={"age": (30, 70)})
    for seed, shift, status in ((10, 0, "passed"), (11, 40, "broken")):
        block = create_block(seed, 200)
        site.blocks[key := f"new-{seed}"] = block.assign(age=block.age + shift)
        night = site.refit()
        assert night.read_ids == {key}
        assert night.document["changes"]["limits"][-1]["status"] == status
