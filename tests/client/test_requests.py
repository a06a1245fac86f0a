"""The values that Python users pass to the client, and the errors that they get back."""

import json
import pickle
from pathlib import Path

import numpy as np
import pytest

from fewround import Client, ClientError, RefusalError
from fewround.client.connection import encode_request
from fewround.client.errors import CommitRefusedError
from fewround.client.submissions import create_fit_submission
from tests.support.coordinator_stub import run_stub, write_configuration


def test_numpy_scalars_are_encoded():
    settings = {"tolerance": np.float32(0.5), "priority": np.int64(3)}
    submission = create_fit_submission("a", "y ~ 1", start="7", **settings)
    body = json.loads(encode_request(submission))
    assert (body["options"]["tolerance"], body["priority"], body["start"]) == (0.5, 3, "7")
    with pytest.raises(ClientError, match="finite"):
        encode_request({"tolerance": np.nan})


def test_commit_takes_path_objects_but_not_a_single_path(tmp_path):
    with run_stub(lambda *_: (200, {"status": "committed", "snapshot": "s1"})) as stub:
        client = Client(write_configuration(tmp_path, stub.url))
        assert client.commit_dataset("a", files=[Path("x/0.parquet")])["status"] == "committed"
        with pytest.raises(TypeError, match="list of paths"):
            client.commit_dataset("a", files="files.txt")
        with pytest.raises(ClientError, match="lists no path"):
            client.commit_dataset("a", files=[])
    _, (_, _, body) = stub.requests
    assert (body["parent"], len(body["request_id"])) == ("s1", 32)


@pytest.mark.parametrize(
    "error",
    [
        RefusalError("aliasing", "Remove one.", ["age"]),
        ClientError("not_found", "No such job."),
        CommitRefusedError({"obstacles": [{"message": "Finish the delivery."}]}),
    ],
)
def test_errors_can_leave_a_process_pool(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
