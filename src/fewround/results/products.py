"""A frequency fit times a severity fit, as one fit from which rating tables are made."""

import copy

import msgspec
import numpy as np
from msgspec.structs import replace
from scipy.linalg import block_diag

from fewround.model.design.claim_roles import check_product_roles
from fewround.model.design.design import Design
from fewround.model.design.saved import load_model
from fewround.programs.review.merged_designs import add_offsets, merge_terms
from fewround.programs.review.pure_premium import check_links
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import FitResult


def multiply_fits(frequency: FitResult, severity: FitResult) -> FitResult:
    """Return `frequency` with the design, coefficients and covariance of the product.

    The severity is that of one claim. The two estimates count as independent.
    """
    first, second = (_remove_term_options(load_model(fit)[0]) for fit in (frequency, severity))
    check_links(first, second)
    check_product_roles(first, second)
    second = _rename_terms(second, first)
    taken = {item.name: item.expression for item in first.variables}
    variables = (
        x if taken.get(x.name, x.expression) == x.expression else replace(x, name=_rename(x.name))
        for x in second.variables
    )
    design = merge_terms(first, replace(second, variables=tuple(variables)), "severity")
    splines = {_rename(x) if x in first.splines else x: y for x, y in second.splines.items()}
    definitions = (second.specification.terms or {}) | (first.specification.terms or {})
    types = dict(second.roles.column_types) | dict(first.roles.column_types)
    design = replace(
        design,
        specification=replace(first.specification, terms=definitions or None),
        splines=first.splines | splines,
        polynomials=second.polynomials | first.polynomials,
        roles=replace(
            first.roles,
            offset=add_offsets(first.roles.offset, second.roles.offset),
            column_types=tuple(types.items()),
        ),
    )
    product = copy.copy(frequency)
    product.design, product.wide = msgspec.to_builtins(design), None
    product.coefficients = frequency.coefficients + severity.coefficients
    attachments = (*(frequency.model.attachments or ()), *(severity.model.attachments or ()))
    product.model = replace(frequency.model, attachments=attachments or None)
    product.covariance = product.covariance_root = None
    roots = [root for fit in (frequency, severity) if (root := _compute_root(fit)) is not None]
    if len(roots) == 2:
        root = block_diag(*roots)
        product.covariance, product.covariance_root = (root @ root.T).tolist(), root.tolist()
    return product


def _rename(name: str) -> str:
    return f"{name} of severity"


def _rename_terms(severity: Design, frequency: Design) -> Design:
    """Rename each named term of `severity` whose name has another meaning in `frequency`."""
    definitions, others = (x.specification.terms or {} for x in (severity, frequency))
    taken = {*others, *dict(frequency.roles.column_types)}
    names = {
        name for name, text in definitions.items() if name in taken and others.get(name) != text
    }

    def rename_operands(name: str) -> str:
        parts = (operand.partition("[") for operand in name.split(":"))
        return ":".join((_rename(x) if x in names else x) + y + z for x, y, z in parts)

    renamed = {rename_operands(name): text for name, text in definitions.items()}
    return replace(
        severity,
        specification=replace(severity.specification, terms=renamed or None),
        factors=tuple(replace(x, name=rename_operands(x.name)) for x in severity.factors),
        variables=tuple(replace(x, name=rename_operands(x.name)) for x in severity.variables),
        terms=tuple(replace(x, name=rename_operands(x.name)) for x in severity.terms),
        splines={rename_operands(name): x for name, x in severity.splines.items()},
        polynomials={rename_operands(name): x for name, x in severity.polynomials.items()},
    )


def _remove_term_options(design: Design) -> Design:
    """Wide and smooth terms of two designs would not be valid together."""
    terms = (replace(term, wide=None, smoothing=None) for term in design.terms)
    return replace(design, terms=tuple(terms))


def _compute_root(fit: FitResult) -> FloatArray | None:
    """Return R with `fit.covariance` = R R', or None unless it covers every coefficient."""
    if fit.wide or not fit.covariance or any(x.standard_error is None for x in fit.coefficients):
        return None
    if fit.covariance_root:
        return np.array(fit.covariance_root)
    covariance = np.array(fit.covariance, float)
    errors = np.sqrt(covariance.diagonal())
    scales = np.where(errors > 0, errors, 1.0)
    values, vectors = np.linalg.eigh(covariance / np.outer(scales, scales))
    return np.asarray(scales[:, None] * vectors * np.sqrt(values.clip(min=0)))
