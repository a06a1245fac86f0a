"""A reply keeps exactly its own labels, whichever reply of its exchange came first."""

import copy
import random

from fewround.coordinator.core.reply_sums import ReplySums
from fewround.coordinator.relays.common_labels import CommonLabels, restore_labels
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from fewround.protocol.messages import Contribution, Token


def transfer_labels(relay, exchange_index, labels):
    token = Token(1, "job", exchange_index, "")
    reply = Contribution(token, 0, 1, 0.0, Aggregate(labels=copy.deepcopy(labels)))
    content = relay.remove_labels(reply)
    restore_labels(reply.aggregate, content)
    return reply


def test_replies_keep_their_labels_and_their_union():
    relay, generator = CommonLabels(), random.Random(0)
    choices = [{"a"}, {"a", "b", None}, {1, 2.5}, set(range(300)), set(range(5000))]
    for exchange_index in [*range(50), *range(50)]:
        originals = [
            {name: generator.choice(choices) for name in "xyz" if generator.random() < 0.9}
            for _ in range(10)
        ]
        replies = [transfer_labels(relay, exchange_index, labels) for labels in originals]
        assert [reply.aggregate.labels for reply in replies] == originals
        sums = ReplySums(0)
        for reply in replies:
            sums.add_reply(reply, 0)
        expected = {name: set().union(*(x.get(name, ()) for x in originals)) for name in "xyz"}
        merged = merge_aggregates([reply.aggregate for reply in replies]).labels
        assert merged == expected
        for labels in merged.values():
            labels.clear()  # a program may change its result


def test_equal_sets_are_decoded_once():
    relay = CommonLabels()
    replies = [transfer_labels(relay, 0, {"levels": {"a", "b"}, "ids": {x}}) for x in range(100)]
    assert len({id(reply.aggregate.labels["levels"]) for reply in replies}) == 1


def test_replies_with_only_common_sets_share_one_dict():
    relay = CommonLabels()
    replies = [transfer_labels(relay, 0, {"levels": {"a", "b"}}) for _ in range(100)]
    assert len({id(reply.aggregate.labels) for reply in replies}) == 1


def test_equal_numbers_keep_their_type_and_sign():
    relay, values = CommonLabels(), [0, 0.0, -0.0, False, 0]
    replies = [transfer_labels(relay, 0, {"x": {value}}) for value in values]
    assert [repr(*reply.aggregate.labels["x"]) for reply in replies] == list(map(repr, values))
