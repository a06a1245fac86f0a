"""The options of a synthetic dataset."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from fewround.protocol.schema import DatasetName

Count = Annotated[int, Meta(ge=1)]
Layout = Literal["shuffled", "sorted", "region", "hive", "policy-months", "monthly"]


class Settings(Struct, frozen=True, kw_only=True):
    """Equal settings give byte-identical files under the same NumPy and pyarrow versions."""

    dataset: DatasetName = "claims"
    row_count: Count = 2_000_000
    worker_count: Count = 4
    replica_count: Count = 1
    file_row_count: Count = 1_000_000  # the maximum
    claim_rate: Annotated[float, Meta(gt=0, le=5)] = 0.005  # mean claims per row, approximately
    rare_share: Annotated[float, Meta(gt=0, le=0.1)] | None = None  # None selects a fittable share
    size_skew: Annotated[int, Meta(ge=0, le=3)] = (
        0  # worker k has rows in proportion to 1 / k**skew
    )
    layout: Layout = "shuffled"
    worker_effect: Annotated[float, Meta(ge=0, le=1)] = 0.0  # standard deviation on the log scale
    has_territory: bool = False
    seed: Annotated[int, Meta(ge=0)] = 0
