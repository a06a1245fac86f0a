"""The design and the coefficients of a saved result document."""

from typing import Any

import msgspec
import numpy as np

from fewround.errors import RefusalError
from fewround.model.design import Design, get_coefficient_transform
from fewround.protocol.aggregate import FloatArray


class _Coefficient(msgspec.Struct):
    name: str
    estimate: float


class _SavedFit(msgspec.Struct):
    design: Design
    coefficients: list[_Coefficient]


def load_model(fit: dict[str, Any]) -> tuple[Design, FloatArray]:
    """Return the design and the user's coefficients, or refuse a damaged document."""
    try:
        saved = msgspec.convert(fit, _SavedFit)
    except msgspec.ValidationError as error:
        raise _refuse_document(str(error)) from None
    design = saved.design
    if tuple(entry.name for entry in saved.coefficients) != design.parameter_names:
        raise _refuse_document("its coefficients are not those of its design")
    if not _has_valid_indices(design):
        raise _refuse_document("the terms of its design are inconsistent")
    return design, np.array([entry.estimate for entry in saved.coefficients])


def convert_to_working(design: Design, coefficients: FloatArray) -> FloatArray:
    """Return the working parameters, which the kernels take, of the user's `coefficients`."""
    return np.asarray(np.linalg.solve(get_coefficient_transform(design), coefficients), np.float64)


def _has_valid_indices(design: Design) -> bool:
    """The kernels do not check bounds, and a client can submit any design."""
    sizes = [len(factor.levels) for factor in design.factors]
    for factor, size in zip(design.factors, sizes, strict=True):
        if not (0 <= factor.reference_index < size and 0 <= (factor.fallback_index or 0) < size):
            return False
    for term in design.terms:
        if not all(0 <= index < len(sizes) for index in term.factor_indices):
            return False
        if term.variable_index not in (None, *range(len(design.variables))):
            return False
        if len(term.parameter_indices) != np.prod([sizes[i] for i in term.factor_indices]):
            return False
    used = sorted(i for term in design.terms for i in term.parameter_indices if i != -1)
    return used == list(range(len(design.parameter_names)))


def _refuse_document(problem: str) -> RefusalError:
    return RefusalError(
        "invalid_model",
        f"The saved fit is damaged: {problem}."
        " Write it again with `fewround show JOB --output FILE`.",
    )
