"""Checks of the timed answers. Each takes a case, its results, its cluster and its data root."""

import itertools
import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from support import DATASET, DRIFT_LIMIT, compare_fit, get_estimates

from fewround import Client, Fit
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows

DEVIANCE_TOLERANCES = {"rel_tol": 2e-5, "abs_tol": 0.05}


def assert_close(name, actual, expected, **tolerances):
    if not math.isclose(actual, expected, **tolerances):
        raise AssertionError(f"{name} is {actual}, expected {expected}")


def fit_model(client, case, **overrides):
    return client.fit(DATASET, **{"formula": case.formula} | case.model | overrides)


def compute_logit_moments(predictor):
    mean = 1 / (1 + np.exp(-predictor))
    return mean, mean * (1 - mean), mean * (1 - mean)


def create_log_moments(compute_variance):
    return lambda predictor: (mean := np.exp(predictor), mean, compute_variance(mean))


def create_pooled_check(parameter_count=60, row_filter=None, **model):
    """Return a check against a dense fit of the files. `model` has arguments of `fit_pooled`."""

    def check_fits(case, documents, cluster, data_root):
        table = read_pooled_rows(data_root, DATASET)
        has_claim = pc.greater(table["claim_count"], 0).cast(pa.int8())
        table = table.append_column("has_claim", has_claim)
        table = table if row_filter is None else table.filter(row_filter)
        pooled = fit_pooled(table, get_estimates(documents[0]), **model)
        for document in documents:
            compare_fit(document, pooled, parameter_count)

    return check_fits


def recompute_fits(case, documents, cluster, data_root):
    """For the models that `fit_pooled` lacks: what `verify --recompute` checks."""
    client = Client(cluster.config)
    for fit in map(Fit, documents):
        if problems := fit.verify(client.recompute(fit)):
            raise AssertionError(f"fit {fit.job_id} is wrong: {problems}")


def check_recomputations(case, documents, cluster, data_root):
    # The command reports no drift. It exits with 1 for a wrong fit, which raises in `run_command`.
    for document in documents:
        assert_close("the drift", document.get("drift", 0), 0, abs_tol=DRIFT_LIMIT)


def check_evaluations(case, documents, cluster, data_root):
    deviance = fit_model(Client(cluster.config), case).deviance
    claim_count = pc.sum(read_pooled_rows(data_root, DATASET)["claim_count"]).as_py()
    for document in documents:
        assert_close("the deviance", document["deviance"], deviance, rel_tol=1e-5)
        assert_close("the claim count", document["actual"], claim_count)


def check_descriptions(case, documents, cluster, data_root):
    """Compare each column's maximum, each table's totals, and the cells of one-way factors."""
    rows = read_pooled_rows(data_root, DATASET).unify_dictionaries()
    columns = [x for document in documents for x in document["columns"]]
    for name, maximum in {(x["name"], x["maximum"]) for x in columns}:
        if pa.types.is_floating(rows[name].type) or pa.types.is_integer(rows[name].type):
            assert_close(f"the maximum of {name}", maximum, pc.max(rows[name]).as_py())
    for index, term in enumerate(case.job_options.get("by", ())):
        keys = [term[2:-1]] if term.startswith("C(") else []
        sums = rows.group_by(keys).aggregate([("claim_count", "sum")]).to_pylist()
        expected = {tuple(str(row[key]) for key in keys): row["claim_count_sum"] for row in sums}
        for document in documents:
            actual = dict.fromkeys(expected, 0)
            for cell in document["tables"][index]["cells"]:
                actual[tuple(map(str, cell["labels"][: len(keys)]))] += cell["response"]
            if actual != expected:
                raise AssertionError(f"the claims by {term} are {actual}, expected {expected}")


def check_terms(case, documents, cluster, data_root):
    """Compare with a separate fit for each term. A score test only estimates that change."""
    client, (response, right_side) = Client(cluster.config), case.formula.split(" ~ ")
    deviance, terms = compute_penalized_deviance(fit_model(client, case)), right_side.split(" + ")
    added_terms = case.job_options.get("add")
    tolerances = {"rel_tol": 0.2, "abs_tol": 2} if added_terms else DEVIANCE_TOLERANCES
    for index, term in enumerate(added_terms or terms):
        other_terms = [*terms, term] if added_terms else [x for x in terms if x != term]
        other = fit_model(client, case, formula=f"{response} ~ {' + '.join(other_terms)}")
        for document in documents:
            change = document["terms"][index]["deviance_change"]
            expected = abs(compute_penalized_deviance(other) - deviance)
            assert_close(term, change, expected, **tolerances)


def compute_penalized_deviance(fit):
    entries = fit.result.penalty.credibility if fit.result.penalty else ()
    return fit.deviance + sum(
        x.strength * (fit.params.filter(like=x.term) ** 2).sum() for x in entries
    )


def check_interactions(case, documents, cluster, data_root):
    """Compare every tenth pair with a separate fit, whose change a score test only estimates."""
    client = Client(cluster.config)
    deviance = fit_model(client, case).deviance
    for term in [entry["term"] for entry in documents[0]["terms"][::10]]:
        other = fit_model(client, case, formula=f"{case.formula} + {term}")
        for document in documents:
            change = next(x["deviance_change"] for x in document["terms"] if x["term"] == term)
            assert_close(term, change, deviance - other.deviance, rel_tol=0.2, abs_tol=2)


def check_two_way_tables(case, documents, cluster, data_root):
    """Compare the actual and the expected total of each cell of two factors, and any AUC."""
    fit, rows = (
        fit_model(Client(cluster.config), case),
        read_pooled_rows(data_root, DATASET).to_pandas(),
    )
    rows = rows.assign(expected=fit.predict(rows), actual=rows.claim_count)
    if is_binary := case.model.get("family") == "binomial":
        rows["actual"] = rows.claim_count > 0
        ranks = rows.expected.rank()[rows.actual]
        auc = (ranks.mean() - (len(ranks) + 1) / 2) / (len(rows) - len(ranks))
    for document in documents:
        if is_binary:
            assert_close("the AUC", document["auc"], auc, abs_tol=1e-4)
        for table in document["two_way_tables"]:
            sums = rows.groupby(table["axes"], observed=True)[["actual", "expected"]].sum()
            for cell, key in itertools.product(table["cells"], sums.columns):
                assert_close(f"{cell}", cell[key], sums[key][tuple(cell["labels"])], rel_tol=1e-3)


def compute_held_out_deviance(client, document, condition):
    """Fit the model of `document` outside `condition`, and evaluate it inside, in two jobs."""
    keys = ("formula", "exposure", "weights", "alpha", "l1_ratio")
    model = {key: document["model"][key] for key in keys if document["model"].get(key) is not None}
    fit = client.fit(DATASET, **model, where=f"not ({condition})")
    return client.evaluate(fit, where=condition)["deviance"]


def check_holdouts(case, documents, cluster, data_root):
    recompute_fits(case, documents, cluster, data_root)
    client = Client(cluster.config)
    expected = compute_held_out_deviance(client, documents[0], case.model["holdout"])
    for document in documents:
        actual = document["holdout"]["deviance"]
        assert_close("the holdout's deviance", actual, expected, **DEVIANCE_TOLERANCES)


def create_fold_check(fold_expression):
    """Return a check of every fold's deviance; for a path, at the chosen `alpha`."""

    def check_folds(case, documents, cluster, data_root):
        recompute_fits(case, documents, cluster, data_root)
        client = Client(cluster.config)
        for index in range(case.model["folds"]):
            condition = f"{fold_expression} == {index}"
            expected = compute_held_out_deviance(client, documents[0], condition)
            for document in documents:
                actual = document["cross_validation"]["folds"][index]["deviance"]
                assert_close(f"the deviance of fold {index}", actual, expected, rel_tol=1e-4)

    return check_folds
