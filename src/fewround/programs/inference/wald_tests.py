"""The Wald test of each term, in working parameters."""

import numpy as np
from scipy.special import chdtrc, fdtrc

from fewround.model.design.design import Design
from fewround.model.matrices import Decomposition, compute_restriction
from fewround.programs.inference.active_constraints import Face, index_terms
from fewround.programs.inference.covariance import Covariance
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import TermTest


def compute_term_tests(
    design: Design, estimate: FloatArray, covariance: Covariance, face: Face | None = None
) -> list[TermTest]:
    """Return, for each term that is not shrunk or fused, the test that its coefficients are zero.

    A monotonic term is tested within its `face`. A bounded one has no test if a bound is active.
    """
    terms, tests = {term.name: term for term in design.terms}, []
    for name, indices in index_terms(design).items():
        term = terms[name]
        if term.credibility is not None or term.smoothing or term.fusion or not indices:
            continue
        size = face.count_dimensions(indices) if face else len(indices)
        statistic = p_value = None
        if size == len(indices):
            statistic, p_value = _test_coefficients(design, estimate, covariance, indices)
        elif face and size and not term.bounds and covariance.root.any():
            point = (face.penalty.to_coordinates @ estimate)[indices]
            values = np.linalg.lstsq(face.compute_term_root(indices), point, rcond=0.0)[0]
            statistic = float(values @ values) / face.dispersion
            p_value = float(chdtrc(size, statistic))
        tests.append(
            TermTest(term=name, statistic=statistic, degrees_of_freedom=size, p_value=p_value)
        )
    return tests


def _test_coefficients(
    design: Design, estimate: FloatArray, covariance: Covariance, indices: list[int]
) -> tuple[float | None, float | None]:
    """Return the statistic and its p-value, or None if an error is withheld or a sandwich singular.

    A sketch of m buckets is a Wishart matrix, so its statistic has Hotelling's distribution.
    """
    restriction, size = compute_restriction(covariance.transform, indices), len(indices)
    values, root = restriction @ estimate, restriction @ covariance.root
    if not root.any() or np.isnan(covariance.matrix.diagonal()[indices]).any():
        return None, None
    block = Decomposition(root @ root.T)
    if design.specification.covariance == "robust" and not block.is_well_conditioned:
        return None, None
    statistic = float(values @ block.solve(values))
    if not covariance.sketch_error:
        return statistic, float(chdtrc(size, statistic))
    bucket_count = 0.5 / covariance.sketch_error**2
    remainder = bucket_count - size + 1
    return statistic, float(fdtrc(size, remainder, statistic * remainder / (bucket_count * size)))
