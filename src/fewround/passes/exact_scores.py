"""The score of all rows of a task's segments, which removes the sample's noise from local fits.

See journal/two-exchanges.md.
"""

from collections.abc import Callable, Sequence

import numpy as np

from fewround.columns.operations import get_float_values
from fewround.errors import RefusalError
from fewround.kernels.fused.accumulator import SegmentAccumulator, can_sum_segment
from fewround.kernels.fused.plain_runs import encode_rows
from fewround.kernels.fused.runs import is_zero
from fewround.kernels.sums import SumsOptions, compute_gradient
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder
from fewround.model.families.families import get_family
from fewround.passes.contract import SegmentSelection, split_rows
from fewround.passes.encoded_rows import compute_column_sums
from fewround.passes.pilot.drawn_rows import compute_seed
from fewround.passes.pilot.sampling import ExactScores, Sample, Sampling
from fewround.passes.segment_sample import can_sample_segment
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch, RowSource
from fewround.segments.reader import iterate_sparse_batches


def find_exact_scores(
    source: RowSource,
    design: Design,
    sampling: Sampling,
    load_sample: Callable[[RowSource], Sample],
) -> ExactScores | None:
    """Return None unless segments have most rows. `load_sample` stands in for the other rows."""

    def can_use(selection: SegmentSelection) -> bool:
        segment, response = selection.segment, design.roles.response
        if not (can_sum_segment(design, segment) and can_sample_segment(design, selection)):
            return False
        return response is not None and is_zero(design, response.expression, segment.fill_columns)

    selections, others = split_rows(source, can_use)
    if 2 * others.row_count > source.row_count:
        return None
    subsamples = load_sample(others).subsamples if others.row_count else []
    response_sums = _sum_responses(design, selections, sampling.subsample_count)
    for sums, subsample in zip(response_sums, subsamples, strict=False):
        if subsample:
            sums += compute_column_sums(design, subsample.batch, _weight_responses(subsample.batch))

    def compute_score(estimate: FloatArray) -> FloatArray:
        family, batches = get_family(design.specification), [x.batch for x in subsamples if x]
        accumulator = SegmentAccumulator(design, family, estimate, SumsOptions(with_hessian=False))
        try:
            for item in selections:
                accumulator.add_segment(item.segment, item.is_selected, source.check_interrupt)
            gradient = accumulator.compute_gradient()
        except RefusalError:  # like an overflow, it leaves the local fits without a correction
            return np.full(len(estimate), np.nan)
        return gradient + compute_gradient(design, family, estimate, batches)

    return ExactScores(response_sums, compute_score, others.row_count / source.row_count)


def _sum_responses(
    design: Design, selections: Sequence[SegmentSelection], subsample_count: int
) -> FloatArray:
    """Return X'Wy of each of `subsample_count` random subsets, which divide the sparse rows."""
    encoder = Encoder(design, checks_values=False)
    sums = np.zeros((subsample_count, len(design.parameter_names)))
    for selection in selections:
        segment, names = selection.segment, encoder.column_names
        sparse_names = [name for name in names if name in segment.fill_columns]
        generator = np.random.default_rng(compute_seed(Batch(*segment.first_source, {}, ())))
        for batch in iterate_sparse_batches(segment, selection.is_selected, names, sparse_names):
            for rows in encode_rows(encoder, batch):
                labels = generator.integers(subsample_count, size=rows.row_count, dtype=np.uint8)
                responses = _weight_responses(rows)
                for label, total in enumerate(sums):
                    total += compute_column_sums(design, rows, responses * (labels == label))
    return sums


def _weight_responses(rows: EncodedBatch) -> FloatArray:
    responses = get_float_values(rows.response)
    return responses * get_float_values(rows.weights) if rows.weights else responses
