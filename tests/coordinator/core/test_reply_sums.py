"""What an exchange keeps of its accepted replies merges to the same result."""

from fewround.coordinator.core.reply_sums import ReplySums
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from fewround.protocol.messages import Contribution, Token


def test_labels_of_wide_factors_are_held_once():
    sums = ReplySums(0)
    labels = [{"a": set(range(start, start + 5000)), f"b{start}": {start}} for start in range(20)]
    aggregates = [Aggregate(labels={"a": {-1}}), *(Aggregate(labels=item) for item in labels)]
    for index, aggregate in enumerate(aggregates):
        sums.add_reply(Contribution(Token(1, "job", 0, ""), index, 1, 0.0, aggregate), 0)
    assert sums.close() == []
    assert sum(len(item.labels.get("a", ())) for item in aggregates) == 5020
    expected = {"a": set(range(-1, 5019))} | {f"b{start}": {start} for start in range(20)}
    assert merge_aggregates(aggregates[::-1]).labels == expected
