"""Policies with postcodes and vehicle models, and the exact pooled fit of a wide model."""

import re
from dataclasses import dataclass

import numpy as np
import pandas as pd
from scipy import linalg, sparse
from scipy.sparse import csgraph

from fewround import Fit
from fewround.model.design.graphs import load_graph
from fewround.programs.fit import fit_model
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import complete_document, create_statsmodels_family, split_frame
from tests.support.rows import run_program

POSTCODE, VEHICLE = "C(postcode, credibility=auto)", "C(vehicle, credibility=auto)"
# Each family's response and settings.
FAMILIES = {
    "poisson": ("claims", {"exposure": "exposure"}),
    "binomial": ("has_claim", {"family": "binomial"}),
    "gamma": ("cost", {"family": "gamma", "weights": "weight"}),
    "tweedie": ("loss", {"family": "tweedie", "power": 1.5, "exposure": "exposure"}),
    "gaussian": ("margin", {"family": "gaussian", "weights": "weight"}),
    "negative_binomial": ("claims", {"family": "negative_binomial", "shape": 2.0}),
}


def list_grid_pairs(side):
    """Return the adjacent pairs of the postcodes of `create_territory`."""
    cells = np.arange(side * side).reshape(side, side)
    pairs = [(cells[:, :-1], cells[:, 1:]), (cells[:-1], cells[1:])]
    return [
        (f"P{first:05d}", f"P{second:05d}")
        for left, right in pairs
        for first, second in zip(left.ravel(), right.ravel(), strict=True)
    ]


def create_territory(row_count, side, vehicle_count, *, rate=0.5, fleet_count=0, skew=0.5, seed=0):
    """Return policies in `side` ** 2 postcodes. Districts and regions group the postcodes.

    The brand groups the vehicles, and a fleet is a cell with most rows of both of its levels.
    """
    book, generator = np.random.default_rng(0), np.random.default_rng(seed + 1)

    def draw_levels(count):
        shares = book.permutation(np.arange(1, count + 1) ** -skew)
        return generator.choice(count, row_count, p=shares / shares.sum())

    postcode, vehicle = draw_levels(side * side), draw_levels(vehicle_count)
    is_local = generator.random(row_count) < 0.1
    vehicle = np.where(is_local, (vehicle // 4 * 4 + postcode % 4) % vehicle_count, vehicle)
    fleet = generator.integers(0, row_count // 400, row_count)
    postcode = np.where(fleet < fleet_count, fleet * 7 % side**2, postcode)
    vehicle = np.where(fleet < fleet_count, fleet * 3 % vehicle_count, vehicle)
    north, east = np.divmod(postcode, side)
    district = north // 5 * side + east // 5
    frame = pd.DataFrame(
        {
            "policy": np.arange(row_count),
            "postcode": np.char.mod("P%05d", np.arange(side * side))[postcode],
            "district": district,
            "region": np.array(list("ABCD"))[north // 5 % 2 * 2 + east // 5 % 2],
            "longitude": east / 10,
            "latitude": 45 + north / 10,
            "vehicle": vehicle,
            "brand": np.array(list("VWXYZ"))[vehicle % 5],
            "fuel": generator.choice(["diesel", "petrol"], row_count),
            "age": generator.integers(18, 90, row_count),
            "exposure": generator.uniform(0.2, 1, row_count),
            "weight": generator.integers(1, 4, row_count).astype(float),
        }
    )
    effect = (
        book.normal(0, 0.25, side * side)[postcode] + book.normal(0, 0.2, vehicle_count)[vehicle]
    )
    effect += book.normal(0, 0.15, side * side)[district]
    effect += 0.3 * np.sin(east * 6 / side) * np.cos(north * 4 / side)
    effect += 0.1 * (frame.fuel == "diesel") + 0.8 * np.exp((18 - frame.age) / 12) - 0.15
    frame["claims"] = generator.poisson(rate * frame.exposure * np.exp(effect))
    frame["has_claim"] = (generator.logistic(size=row_count) < effect + np.log(rate)).astype(int)
    frame["cost"] = generator.gamma(2 * frame.weight, 250 * np.exp(effect) / frame.weight)
    frame["loss"] = generator.gamma(2.0 * frame.claims, 250)
    frame["margin"] = 100 * (effect + generator.normal(0, frame.weight**-0.5))
    return frame


def create_sparse_rows(
    row_count, level_counts, deviations, *, skew=0.0, rate=1.0, period_count=1, seed=0
):
    """Return the responses of `FAMILIES` for two crossed factors with few rows in each level.

    `deviations` are those of the factors' effects. A policy has `period_count` rows in one cell.
    """
    generator = np.random.default_rng(seed)
    frame, effect = pd.DataFrame({"age": generator.integers(18, 90, row_count)}), 0.0
    for name, count, deviation in zip(
        ("postcode", "vehicle"), level_counts, deviations, strict=True
    ):
        shares = np.arange(1, count + 1) ** -skew
        levels = generator.choice(count, row_count // period_count, p=shares / shares.sum())
        frame[name] = np.tile(levels, period_count)
        effect += generator.normal(0, deviation, count)[frame[name]]
    frame["district"], frame["brand"] = frame.postcode // 20, frame.vehicle % 5
    frame["exposure"] = generator.uniform(0.2, 1, row_count)
    frame["weight"] = generator.integers(1, 4, row_count).astype(float)
    effect += (50 - frame.age) / 100
    frame["claims"] = generator.poisson(rate * frame.exposure * np.exp(effect))
    frame["has_claim"] = (generator.logistic(size=row_count) < effect + np.log(rate)).astype(int)
    frame["cost"] = generator.gamma(2 * frame.weight, 250 * np.exp(effect) / frame.weight)
    frame["loss"] = generator.gamma(2.0 * frame.claims, 250)
    frame["margin"] = 100 * (effect + generator.normal(0, frame.weight**-0.5))
    return frame


def fit_on_workers(frame, formula, start=None, tolerance=0.01, **options):
    """Fit on three uneven sources, whose replies pass through the codec."""
    model = ModelSpecification(formula=formula, **options)
    program = fit_model(model, FitOptions(tolerance=tolerance), start)
    document = run_program(program, split_frame(frame))
    return Fit(complete_document(document))


@dataclass
class PooledFit:
    coefficients: np.ndarray
    errors: np.ndarray
    deviance: float
    degrees_of_freedom: float
    means: np.ndarray
    strength_updates: dict  # by term: the Fellner-Schall update over the strength, at dispersion 1
    # By term: the exact Newton step of the estimated log strengths, at the reported dispersion.
    strength_steps: dict


def _create_columns(frame, names):
    """Return the design matrix of the coefficient `names`, and the (index, label) of each term."""
    parts, members = [], {}
    for index, name in enumerate(names):
        match = re.fullmatch(r"(.*)\[(?:T\.)?([^][]*)\]", name)
        members.setdefault(match[1] if match else name, []).append((index, match and match[2]))
    for term, entries in members.items():
        if entries[0][1] is None:
            values = np.ones(len(frame)) if term == "Intercept" else frame[term].to_numpy(float)
            parts.append(sparse.csr_array(values[:, None]))
            continue
        column = frame[re.sub(r"^(C|mrf)\((\w+).*", r"\2", term)].astype(str)
        codes = pd.Index([label for _, label in entries]).get_indexer(column)
        rows = np.flatnonzero(codes >= 0)
        cells = np.ones(len(rows)), (rows, codes[rows])
        parts.append(sparse.csr_array(cells, (len(frame), len(entries))))
    return sparse.hstack(parts, "csr"), members


def _create_graph_penalty(labels, pairs, row_counts):
    """Return the matrix, and the indicator of the main part, which is the largest with rows."""
    positions = pd.Index(labels).get_indexer([str(label) for pair in pairs for label in pair])
    adjacency = np.zeros((len(labels),) * 2)
    adjacency[positions[::2], positions[1::2]] = adjacency[positions[1::2], positions[::2]] = 1
    _, parts = csgraph.connected_components(adjacency)
    sizes = np.bincount(parts)
    is_main = parts == np.where(np.bincount(parts, row_counts) > 0, sizes, 0).argmax()
    return csgraph.laplacian(adjacency) + np.diag(~is_main / sizes[parts]), is_main


def _evaluate_rows(model, response, predictor):
    """Return the mean, score, observed and expected information, and the variance."""
    if model.family == "gaussian":
        ones = np.ones(len(response))
        return predictor, response - predictor, ones, ones, ones
    if model.family == "binomial":
        mean = 1 / (1 + np.exp(-predictor))
        return mean, response - mean, *[mean * (1 - mean)] * 3
    mean = np.exp(predictor)
    if model.family == "negative_binomial":
        variance, slope = mean + mean**2 / model.shape, mean / (mean + model.shape)
    else:
        power = {"poisson": 1, "gamma": 2}.get(model.family, model.power)
        variance, slope = mean**power, power - 1
    score, expected = (response - mean) * mean / variance, mean**2 / variance
    return mean, score, expected + slope * score, expected, variance


def _compute_strength_steps(result, parts, inverse, estimate):
    """Return the Newton step of REML, from its exact gradient and Hessian at fixed weights.

    A term with under 0.1 degrees of freedom has a variance of 0, if its strength should rise.
    """
    entries = [item for item in result.penalty.credibility if item.is_estimated] if parts else []
    if not entries:
        return {}
    dispersion = entries[0].standard_deviation ** 2 * entries[0].strength
    terms = [parts[entry.term] for entry in entries]
    products = [inverse[:, indices] @ block for indices, block, _ in terms]
    gradient, hessian = np.empty(len(terms)), np.empty((len(terms),) * 2)
    for row, (indices, block, rank) in enumerate(terms):
        score = block @ estimate[indices]
        gradient[row] = score @ estimate[indices] / dispersion + np.trace(products[row][indices])
        for column, (others, _, _) in enumerate(terms):
            coupling = products[column][indices]
            hessian[row, column] = -2 * score @ coupling @ estimate[others] / dispersion
            hessian[row, column] -= np.vdot(coupling, products[row][others].T)
        hessian[row, row] += gradient[row]
        gradient[row] -= rank
    is_free = (gradient > 0) | [entry.effective_degrees_of_freedom > 0.1 for entry in entries]
    steps = np.zeros(len(terms))
    steps[is_free] = -np.linalg.solve(hessian[np.ix_(is_free, is_free)], gradient[is_free])
    return {entry.term: step for entry, step in zip(entries, steps, strict=True)}


def fit_pooled(fit, frame):
    """Return the exact fit at the strengths of `fit`, by dense Newton steps from its estimate."""
    result, model, size = fit.result, fit.result.model, len(fit.params)
    matrix, members = _create_columns(frame, fit.params.index)
    response = frame[model.formula.split("~")[0].strip()].to_numpy(float)
    offset = np.log(frame[model.exposure].to_numpy(float)) if model.exposure else 0.0
    weights = frame[model.weights].to_numpy(float) if model.weights else np.ones(len(frame))
    penalty, constraints, parts = np.zeros((size, size)), np.zeros((size, 0)), {}
    for entry in result.penalty.credibility if result.penalty else ():
        indices, labels = map(list, zip(*members[entry.term], strict=True))
        block, rank = np.eye(len(indices)), len(indices)
        if graph := re.search(r"graph='?(\w+)", entry.term):
            pairs, row_counts = load_graph(model.graphs, graph[1]), matrix[:, indices].sum(axis=0)
            block, is_main = _create_graph_penalty(labels, pairs, row_counts)
            constraints, rank = np.column_stack([constraints, np.zeros(size)]), rank - 1
            constraints[indices, -1] = is_main
        penalty[np.ix_(indices, indices)] = entry.strength * block
        parts[entry.term] = indices, entry.strength * block, rank

    def invert_information(information):
        hessian = (matrix.T @ (matrix * (weights * information)[:, None])).toarray() + penalty
        factor = linalg.cho_factor(hessian + constraints @ constraints.T)
        inverse = linalg.cho_solve(factor, np.eye(len(hessian)))
        solved = inverse @ constraints
        return inverse - solved @ np.linalg.solve(constraints.T @ solved, solved.T)

    estimate = fit.params.to_numpy()
    inverse = invert_information(_evaluate_rows(model, response, matrix @ estimate + offset)[2])
    for _ in range(4):
        terms = _evaluate_rows(model, response, matrix @ estimate + offset)
        estimate = estimate + inverse @ (matrix.T @ (weights * terms[1]) - penalty @ estimate)
    mean, _, observed, expected, variance = terms
    degrees_of_freedom = size - constraints.shape[1] - np.vdot(inverse, penalty)
    updates = {
        term: (rank - np.vdot(inverse[np.ix_(indices, indices)], block))
        / (estimate[indices] @ block @ estimate[indices])
        for term, (indices, block, rank) in parts.items()
    }
    steps = _compute_strength_steps(result, parts, inverse, estimate)
    if not np.allclose(observed, expected):
        inverse = invert_information(expected)
    dispersion = 1.0
    if model.family in ("gamma", "tweedie", "gaussian"):
        dispersion = (
            weights @ ((response - mean) ** 2 / variance) / (len(frame) - degrees_of_freedom)
        )
    deviance = create_statsmodels_family(model.family).deviance(response, mean, weights)
    errors = np.sqrt(dispersion * inverse.diagonal())
    return PooledFit(estimate, errors, deviance, degrees_of_freedom, mean, updates, steps)


def check_against_pooled_fit(fit, frame):
    """Assert the fit's guarantees, and return the pooled fit."""
    pooled, diagnostics = fit_pooled(fit, frame), fit.result.manifest.diagnostics
    drift = (np.abs(fit.params - pooled.coefficients) / pooled.errors).max()
    assert drift <= diagnostics.drift_bound <= diagnostics.tolerance
    error = np.abs(fit.bse / pooled.errors - 1).max()
    assert error <= (diagnostics.standard_error_bound or 0.01) + 1e-4, error
    assert (diagnostics.standard_error_bound is None) == fit.result.wide.has_estimated_errors
    assert (
        abs(fit.deviance - pooled.deviance)
        <= diagnostics.deviance_error_bound + 1e-9 * fit.deviance
    )
    assert abs(fit.edf / pooled.degrees_of_freedom - 1) <= 0.01
    return pooled
