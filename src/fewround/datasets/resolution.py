"""What a resolver returns: the delivery that a request stands for, or its obstacles."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Delivery
from fewround.protocol.tables import TableState


@dataclass(frozen=True, slots=True)
class Resolution:
    """With `obstacles`, `delivery` is None or only a proposal, which no commit applies."""

    delivery: Delivery | None = None
    obstacles: list[Obstacle] = field(default_factory=list)
    tables: TableState | None = None  # to save with the snapshot; None keeps the dataset's
    # By identity, the table of each addition, and of each kept block whose table changes.
    block_tables: Mapping[str, str] = field(default_factory=dict)
