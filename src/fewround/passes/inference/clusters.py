"""The clusters of a sandwich covariance: their hashes and their number."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

import numpy as np

from fewround.columns.float32_labels import has_rounded_values
from fewround.columns.hashing import hash_rows
from fewround.errors import RefusalError
from fewround.expressions.nodes import create_column
from fewround.model.design.column_types import copy_column_types, find_declared_scale
from fewround.model.design.design import Design, Input
from fewround.model.design.encoding import Encoder
from fewround.model.design.selection import ColumnPlan, Selection, create_selection_roles
from fewround.passes.contract import ColumnRequest
from fewround.passes.shared_cache import SharedCache, compute_key
from fewround.protocol.aggregate import Aggregate, Label, Result, pack_result
from fewround.protocol.hash_samples import Hashes
from fewround.protocol.rows import Batch, Column, RowSource

HASH_BITS = 63
REGISTER_BITS = 14  # a count from 16,384 registers has a relative deviation of 0.8%
RANK_LIMIT = 64
ROUNDED_FLAG = -1  # a column without a scale `has_rounded_values`


class ClusterRequest(ColumnRequest[Result], frozen=True):
    """A pass over the rows of `design` and its cluster column."""

    design: Design
    is_recomputation: bool  # it reads the files, and has no kernels and another hash function

    @property
    def uses_column_cache(self) -> bool:
        return not self.is_recomputation

    def list_columns(self) -> Sequence[str]:
        names = [*Encoder(self.design).column_names, self.design.specification.cluster]
        return list(dict.fromkeys(filter(None, names)))

    def plan_cluster_input(self) -> tuple[Input, ColumnPlan]:
        name = self.design.specification.cluster
        assert name is not None
        cluster = Input(name, create_column(name))
        roles = create_selection_roles(self.design.roles)
        return cluster, ColumnPlan(roles, [cluster.expression])

    def hash_clusters(self, batch: Batch, salt: int) -> Hashes:
        """Return the hash of each selected row's cluster."""
        return _hash_column(self.read_clusters(batch), salt)

    def read_clusters(self, batch: Batch) -> Column | None:
        """Return the cluster of each selected row, or None without such rows."""
        cluster, plan = self.plan_cluster_input()
        selection = Selection(batch, plan, checks_values=False)
        if not selection.row_count:
            return None
        column = selection.evaluate_input(cluster)
        if column is None:  # a recomputation has no `check_cluster_column`
            message = f"The cluster column {cluster.name!r} cannot be read from these rows."
            raise RefusalError("invalid_model", message, [cluster.name])
        return column


def _hash_column(column: Column | None, salt: int) -> Hashes:
    if column is None:
        return np.zeros(0, np.uint64)
    return hash_rows({"": column}, len(column.values), salt)


class ClusterRegistersRequest(ClusterRequest[set[Label]], frozen=True):
    """The HyperLogLog registers that are not empty, each as `index * RANK_LIMIT + rank`.

    The result may also have `ROUNDED_FLAG`.
    """

    def create_result(self) -> set[Label]:
        return set()

    def read_cached_result(self, source: RowSource, cache: SharedCache) -> Aggregate | None:
        """Models that select the same rows share the registers."""
        if self.is_recomputation:
            return None
        cluster, plan = self.plan_cluster_input()
        roles = copy_column_types(plan.roles, plan.roles, plan.names)
        # Listing the batches checks that their files are unchanged, and reads no column.
        ranges = [batch.list_ranges() for batch in source.iterate_batches([], True)]
        key = compute_key("clusters", cluster, roles, ranges)
        if (entries := cache.get_value(key)) is None:
            result = self.create_result()
            with self.accumulate(result, source.row_count) as add_batch:
                for batch in source.iterate_batches(plan.names, True):
                    add_batch(batch)
            cache.put_value(key, entries := np.array(list(result), np.int32))
        return pack_result(set(entries.tolist()))

    @contextmanager
    def accumulate(self, result: set[Label], row_count: int) -> Iterator[Callable[[Batch], None]]:
        bit_count = HASH_BITS - REGISTER_BITS
        minima = np.full(2**REGISTER_BITS, 2**bit_count)
        scale = find_declared_scale(self.design.roles, self.plan_cluster_input()[0].expression)

        def add_batch(batch: Batch) -> None:
            column = self.read_clusters(batch)
            if column and scale is None and has_rounded_values(column):
                result.add(ROUNDED_FLAG)
            hashes = _hash_column(column, 0).view(np.int64)
            np.minimum.at(minima, hashes >> bit_count, hashes & (2**bit_count - 1))

        yield add_batch
        ranks = bit_count + 1 - np.frexp(minima)[1]
        result.update((np.arange(len(ranks)) * RANK_LIMIT + ranks)[ranks > 0].tolist())


class ClusterHashesRequest(ClusterRequest[set[Label]], frozen=True):
    """The hashes of the clusters. It is sent only for up to about `EXACT_CLUSTER_COUNT`."""

    def create_result(self) -> set[Label]:
        return set()

    def add_batch(self, result: set[Label], batch: Batch) -> None:
        result.update(np.unique(self.hash_clusters(batch, 0)).tolist())
