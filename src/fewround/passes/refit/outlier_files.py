"""The files without a total of their own that a second exchange must measure.

A file can be divided among tasks, so no task can judge it, and a reply must not grow with the
files. But if a file's mean is beyond a limit, so is that of one of its parts.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fewround.protocol.aggregate import FloatArray, Label

# Block ids by their rounded score, which is the logarithm of a factor from the usual value.
OutlierIds = dict[str, set[Label]]
_TASK_FILE_COUNT, _SELECTED_FILE_COUNT = 32, 256  # with the lowest scores, and with the highest


def add_outliers(
    outliers: OutlierIds, block_ids: Sequence[str], scores: FloatArray, mask: NDArray[np.bool_]
) -> None:
    """Add the most extreme of the `block_ids` that `mask` selects."""
    indices = np.flatnonzero(mask & np.isfinite(scores))
    indices = indices[np.argsort(scores[indices], kind="stable")]
    for index in {*indices[:_TASK_FILE_COUNT], *indices[-_TASK_FILE_COUNT:]}:
        outliers.setdefault(str(round(scores[index])), set()).add(block_ids[index])


def select_outliers(outliers: OutlierIds) -> set[str]:
    """Return the most extreme ids, so that files which differ every night cannot displace them."""
    ids = [item for key in sorted(outliers, key=int) for item in sorted(map(str, outliers[key]))]
    return {*ids[:_SELECTED_FILE_COUNT], *ids[-_SELECTED_FILE_COUNT:]}
