"""What a resolver returns: the delivery that a request stands for, or its obstacles."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Delivery


@dataclass(frozen=True, slots=True)
class Resolution:
    """With `obstacles`, `delivery` is None or only a proposal, which no commit applies."""

    delivery: Delivery | None = None
    obstacles: list[Obstacle] = field(default_factory=list)
    # By name, all table records to save with the snapshot. None keeps the dataset's records.
    tables: Mapping[str, Any] | None = None
    block_tables: Mapping[str, str] = field(default_factory=dict)  # by the id of an addition
