"""The bases at which idle workers compute sums ahead of later refits. See journal/idle-sums.md."""

from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from fewround.model.design.strata import CoreMapping, SumsBasis, load_basis
from fewround.programs.newton.accuracy import assess_step
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.stored_basis import create_basis
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import ExpectedJump, SavedBasis

MappedBasis = tuple[SumsBasis, CoreMapping]

# A basis is renewed once an error bound exceeds this share of its limit.
_RENEWAL_SHARE = 0.25
# A change no larger than the sampling noise of replacing this share of the rows will not recur.
_NOISE_SHARE = 0.1
_MAXIMUM_JUMP_REFIT_COUNT = 100  # a jump is no longer expected after more than a quarter of a year


@dataclass(frozen=True, slots=True)
class BasisPlanner:
    """Predicts later rounds from the quadratic model of `step`."""

    step: NewtonStep
    tolerance: float
    null_intercept: float

    def project_estimate(self, mapped: MappedBasis, target: FloatArray) -> FloatArray:
        basis, mapping = mapped
        return mapping.project_estimate(basis, target, self.step.decomposition.inverse_root)

    def can_certify(self, mapped: MappedBasis, target: FloatArray, share: float = 1.0) -> bool:
        """Return whether a round at `mapped` should end a refit whose solution is `target`."""
        estimate, sums = self.project_estimate(mapped, target), self.step.sums
        predicted = replace(sums, estimate=estimate, gradient=sums.hessian @ (target - estimate))
        solution = assess_step(compute_newton_step(self.step.objective, predicted))
        return solution is not None and solution.is_accurate(self.tolerance, share)

    def create_basis(self, target: FloatArray) -> MappedBasis:
        design, sums = self.step.objective.design, self.step.sums
        return create_basis(design, target, sums.hessian, self.null_intercept, sums.is_merged)

    def propose_next_basis(self, current: MappedBasis) -> SavedBasis | None:
        if self.can_certify(current, self.step.estimate, _RENEWAL_SHARE):
            return None
        return self.create_basis(self.step.estimate)[0].save()

    def detect_jump(self, current: MappedBasis, previous: FloatArray) -> ExpectedJump | None:
        """Return the change since the estimate `previous`, if a basis there would not cover it."""
        (basis, mapping), target = current, self.step.estimate
        change = target - previous
        origin = structs.replace(basis, estimate=mapping.core_matrix @ previous)
        is_noise = change @ self.step.sums.hessian @ change <= _NOISE_SHARE * len(change)
        if is_noise or self.can_certify((origin, mapping), target):
            return None
        names = self.step.objective.design.parameter_names
        return ExpectedJump(
            step=dict(zip(names, change.tolist(), strict=True)),
            refit_count=0,
            basis=self.create_basis(target + change)[0].save(),
        )

    def update_jump(self, jump: ExpectedJump) -> ExpectedJump | None:
        """Return `jump` one refit later, with a new basis if the estimate has moved."""
        if jump.refit_count >= _MAXIMUM_JUMP_REFIT_COUNT:
            return None
        design = self.step.objective.design
        change = np.array([jump.step.get(name, 0.0) for name in design.parameter_names])
        target, mapped = self.step.estimate + change, load_basis(design, jump.basis)
        if not (mapped and self.can_certify(mapped, target, _RENEWAL_SHARE)):
            jump = structs.replace(jump, basis=self.create_basis(target)[0].save())
        return structs.replace(jump, refit_count=jump.refit_count + 1)
