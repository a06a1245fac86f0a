"""A connection carries a job's design once."""

import random
from unittest.mock import Mock

import pytest
from msgspec import Raw

from fewround.protocol import request_deltas
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Task, Token, decode_coordinator_message
from fewround.protocol.request_deltas import RequestDeltas


def create_task(job_id, design_bytes, estimate):
    request = Raw(encode_value((estimate, random.Random(job_id).randbytes(design_bytes))))
    return Task(Token(1, job_id, 0, ""), 0, (0, 0.0), "claims", (), request)


def transmit_task(sender, receiver, task):
    content = encode_value(sender.pack_task(task))
    assert receiver.unpack_task(decode_coordinator_message(content)) == task
    return len(content)


@pytest.mark.parametrize("design_bytes", [2**15, 2**23])
def test_only_the_first_task_of_each_job_has_its_design(design_bytes):
    ends = RequestDeltas(), RequestDeltas()
    sizes = [
        transmit_task(*ends, create_task(job_id, design_bytes, estimate))
        for estimate in ("first", "first", "second")
        for job_id in "ab"
    ]
    assert min(sizes[:2]) > design_bytes and max(sizes[2:]) < design_bytes / 100


def test_both_ends_evict_the_same_requests():
    ends, generator = (RequestDeltas(), RequestDeltas()), random.Random(0)
    sizes = [
        transmit_task(*ends, create_task(str(generator.randrange(30)), design_bytes, index))
        for index, design_bytes in enumerate(generator.choices([10, 2**15, 2**15], k=300))
    ]
    assert sum(size > 2**15 for size in sizes) > 30


def test_request_for_another_base_is_rejected():
    sender, receiver = RequestDeltas(), RequestDeltas()
    transmit_task(sender, RequestDeltas(), create_task("a", 2**15, 0))
    transmit_task(RequestDeltas(), receiver, create_task("a", 2**16, 0))
    with pytest.raises(ValueError, match="damaged"):
        transmit_task(sender, receiver, create_task("a", 2**15, 1))


def test_connections_with_different_histories_share_their_work_again(monkeypatch):
    ends = [(RequestDeltas(), RequestDeltas()) for _ in range(20)]
    for index, pair in enumerate(ends):
        transmit_task(*pair, create_task("a", 2**15, index % 4))
    compress_request, calls = Mock(wraps=request_deltas._compress_request), []
    monkeypatch.setattr(request_deltas, "_compress_request", compress_request)
    for job_id in "ab":
        task = create_task(job_id, 2**15, "next")
        for pair in ends:
            transmit_task(*pair, task)
        calls.append(compress_request.call_count)
    assert calls == [20, 21]
