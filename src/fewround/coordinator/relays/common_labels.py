"""The sets of labels that an exchange's replies have in common, which the leader decodes once.

Most workers see the same levels of each factor. No state is shared between the two ends.
"""

import functools

from fewround.lru import LruCache
from fewround.protocol.aggregate import Aggregate, Label
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.messages import Contribution, Token

_EXCHANGE_COUNT = 32
_MAXIMUM_COMMON_BYTES = 2**13

_Labels = dict[str, set[Label]]

# Up to four relays encode equal sets in their own order.
_decode_labels = functools.lru_cache(4 * _EXCHANGE_COUNT)(create_decoder(_Labels).decode)


class _FirstLabels:
    def __init__(self, labels: _Labels) -> None:
        self.labels, self.content = labels, encode_value(labels)
        if len(self.content) > _MAXIMUM_COMMON_BYTES:
            self.labels, self.content = {}, b""
        # Equal numbers can differ, as 1 and 1.0 do, so their sets must have equal encodings too.
        self._numbers = {
            name: encode_value(values)
            for name, values in self.labels.items()
            if any(isinstance(value, int | float) for value in values)
        }

    def select_other_sets(self, labels: _Labels) -> _Labels:
        common, numbers = self.labels, self._numbers
        return {
            name: values
            for name, values in labels.items()
            if values != common.get(name)
            or (name in numbers and encode_value(values) != numbers[name])
        }


class CommonLabels:
    """The relay's end. The labels of an exchange's first reply count as its common ones."""

    def __init__(self) -> None:
        self._first: LruCache[Token, _FirstLabels] = LruCache(_EXCHANGE_COUNT)

    def remove_labels(self, reply: Contribution) -> bytes:
        """Remove the common sets from `reply`, and return the argument of `restore_labels`."""
        if not (labels := reply.aggregate.labels):
            return b""
        if (first := self._first.get_value(reply.token)) is None:
            self._first.put_value(reply.token, first := _FirstLabels(labels))
        if not first.labels.keys() <= labels.keys():
            return b""
        reply.aggregate.labels = first.select_other_sets(labels)
        return first.content


def restore_labels(aggregate: Aggregate, content: bytes) -> None:
    """The restored dict and its sets belong to many replies, so they must not be changed."""
    if content:
        common = _decode_labels(content)
        aggregate.labels = common | aggregate.labels if aggregate.labels else common
