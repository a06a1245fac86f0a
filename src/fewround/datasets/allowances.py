"""Which new blocks may repeat rows. The globs of a delivery cover only the blocks that it adds."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from fewround.block_ids import ID_TYPE, iterate_ids
from fewround.datasets.globs import match_globs


@dataclass(frozen=True, slots=True)
class RepeatAllowances:
    globs: Sequence[tuple[str, ...]]  # the `allow_repeats` of each delivery, in order
    indices: Mapping[str, int] = field(default_factory=dict)  # by block; the default is the last

    def get_index(self, key: str) -> int:
        """Return the index of the delivery that has added block `key`."""
        return self.indices.get(key, len(self.globs) - 1)

    def is_allowed(self, key: str, path: str) -> bool:
        return match_globs(self.globs[self.get_index(key)], [path])


def create_allowances(
    globs: Sequence[tuple[str, ...]], added_ids: Sequence[bytes]
) -> RepeatAllowances:
    """`added_ids` has the packed ids that each delivery adds. It may omit the last delivery."""
    indices = {
        key: index
        for index, packed in enumerate(added_ids if any(globs) else ())
        for key in iterate_ids(np.frombuffer(packed, ID_TYPE))
    }
    return RepeatAllowances(globs, indices)
