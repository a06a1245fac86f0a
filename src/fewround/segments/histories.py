"""The trie of the histories that a builder's records refer to.

A record has three nodes: one for its regular entries, whose measures are the most common ones of
their sources, one for its first other entry, and one for the rest. A policy's partial first and
last months therefore do not multiply the nodes.

Each arrival at a node earns it one credit, and a child costs `_CHILD_COST`. A row whose node cannot
be paid for starts a new record. So rows without a common pattern cannot make the trie large.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_inline, define_kernel
from fewround.segments.format import MAXIMUM_NODE_DEPTH
from fewround.segments.records import HISTORY_WORD_COUNT, Words

PARENT, ENTRY, CREDIT, LAST_CHILD, DEPTH = range(5)  # the columns of `Trie.nodes`
IRREGULAR_BIT = np.uint32(2**31)  # of a row's node
_CHILD_COST = 8
_FREE_NODE_COUNT = 2**16
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class Trie:
    def __init__(self) -> None:
        self.nodes = np.zeros((2**10, 5), np.uint32)
        self.children = np.zeros(2 * len(self.nodes), np.uint32)  # a hash table of nodes
        self.counts = np.ones(1, np.int64)  # of the nodes, in an array that kernels update

    @property
    def node_count(self) -> int:
        return int(self.counts[0])

    @property
    def arrays(self) -> tuple[Words, Words, NDArray[np.int64]]:
        return self.nodes, self.children, self.counts

    def add_entries(self, entries: Words, row_counts: NDArray[np.int64]) -> Words:
        """Return the nodes that have only one of `entries`, with its `IRREGULAR_BIT`."""
        indices = np.append(-1, entries & ~IRREGULAR_BIT).astype(np.int64)
        nodes = self.add_nodes(np.zeros(len(indices), np.uint32), indices)[1:]
        self.nodes[nodes, CREDIT] += row_counts.astype(np.uint32)
        return nodes | entries & IRREGULAR_BIT

    def reserve_nodes(self, count: int) -> None:
        if self.node_count + count > len(self.nodes):
            nodes = np.zeros((1 << (self.node_count + count).bit_length(), 5), np.uint32)
            nodes[: self.node_count] = self.nodes[: self.node_count]
            self.nodes, self.children = nodes, np.zeros(2 * len(nodes), np.uint32)
            _index_children(self.nodes[: self.node_count], self.children)

    def add_nodes(self, parents: Words, entry_indices: NDArray[np.int64]) -> Words:
        """Return the node for each of another trie's, without the entries of a negative index."""
        self.reserve_nodes(len(parents))
        nodes = np.zeros(len(parents), np.uint32)
        _add_nodes(self.arrays, parents.copy(), entry_indices, nodes)
        return nodes

    def extract_nodes(self, is_used: NDArray[np.bool_]) -> tuple[Words, Words, Words]:
        """Return each node's new index, and the parents and entries of those that are needed."""
        _mark_ancestors(self.nodes, is_used)
        indices = np.cumsum(is_used, dtype=np.uint32) - np.uint32(1)
        used = self.nodes[: self.node_count][is_used]
        return indices, indices[used[:, PARENT]], used[:, ENTRY].copy()


@define_inline
def _find_position(nodes: Words, children: Words, parent: Any, entry: Any) -> Any:
    mask = np.uint64(len(children) - 1)
    key = np.uint64(parent) << np.uint64(32) | np.uint64(entry)
    position = (key ^ key >> np.uint64(29)) * _MULTIPLIER >> np.uint64(36) & mask
    while children[position]:
        node = children[position]
        if nodes[node, PARENT] == parent and nodes[node, ENTRY] == entry:
            break
        position = position + np.uint64(1) & mask
    return position


@define_inline
def _find_child(trie: Any, parent: Any, entry: Any, is_free: bool) -> Any:
    """Return the node that adds `entry` to `parent`, or 0 if `parent` cannot have it."""
    nodes, children, counts = trie
    child = nodes[parent, LAST_CHILD]
    if child == 0 or nodes[child, ENTRY] != entry:
        position = _find_position(nodes, children, parent, entry)
        child = children[position]
        if child == 0:
            if nodes[parent, DEPTH] == MAXIMUM_NODE_DEPTH:
                return np.uint32(0)
            if not is_free and counts[0] >= _FREE_NODE_COUNT:
                if nodes[parent, CREDIT] < _CHILD_COST:
                    return np.uint32(0)
                nodes[parent, CREDIT] -= _CHILD_COST
            child = children[position] = np.uint32(counts[0])
            counts[0] += 1
            nodes[child, PARENT], nodes[child, ENTRY] = parent, entry
            nodes[child, DEPTH] = nodes[parent, DEPTH] + 1
        nodes[parent, LAST_CHILD] = child
    nodes[child, CREDIT] += 1
    return child


@define_inline
def start_history(words: Words, first_word: int, node: Any) -> None:
    """Set the history of a record to a `node` from `Trie.add_entries`."""
    is_irregular = node >= IRREGULAR_BIT
    words[np.uintp(first_word)] = 0 if is_irregular else node
    words[np.uintp(first_word + 1)] = node & ~IRREGULAR_BIT if is_irregular else 0
    words[np.uintp(first_word + 2)] = 0


@define_inline
def extend_history(trie: Any, words: Words, first_word: Any, node: Any) -> Any:
    """Return whether a `node` from `Trie.add_entries` was added to the history of a record."""
    offset = (node >= IRREGULAR_BIT) * (1 + (words[np.uintp(first_word + 1)] != 0))
    word, child = np.uintp(first_word + offset), np.uint32(node & ~IRREGULAR_BIT)
    if words[word]:
        child = _find_child(trie, words[word], trie[0][child, ENTRY], False)
        if child == 0:
            return False
    words[word] = child
    return True


@define_kernel
def find_last_entries(nodes: Words, records: Words, entry_indices: Words) -> None:
    for record in range(len(records)):
        last = np.uint32(0)
        for word in range(HISTORY_WORD_COUNT):
            last = max(last, nodes[records[record, word], ENTRY])
        entry_indices[record] = last


@define_kernel
def _index_children(nodes: Words, children: Words) -> None:
    for node in range(1, len(nodes)):
        children[_find_position(nodes, children, nodes[node, PARENT], nodes[node, ENTRY])] = node


@define_kernel
def _add_nodes(trie: Any, parents: Words, entry_indices: Any, output: Words) -> None:
    for node in range(1, len(parents)):
        output[node] = parent = output[parents[node]]
        if entry_indices[node] >= 0:
            entry = np.uint32(entry_indices[node])
            output[node] = _find_child(trie, parent, entry, True)


@define_kernel
def _mark_ancestors(nodes: Words, is_used: NDArray[np.bool_]) -> None:
    is_used[0] = True
    for node in range(len(is_used) - 1, 0, -1):
        is_used[nodes[node, PARENT]] |= is_used[node]
