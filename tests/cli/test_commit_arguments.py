"""The request that the options of a commit give."""

import pytest

from fewround.cli.main import main
from tests.support.coordinator_stub import run_stub, write_configuration

ERROR = 409, {"error": {"code": "conflict", "message": "stop"}}


def send_commit(tmp_path, *words):
    """Return the exit code, and the body of the commit or None."""

    def respond(method, *_):
        return ERROR if method == "POST" else (200, {"snapshot": "s1"})

    with run_stub(respond) as stub:
        configuration = str(write_configuration(tmp_path, stub.url))
        exit_code = main(["dataset", "commit", "claims", *words, "--config", configuration])
    return exit_code, stub.requests[-1][2] if stub.requests else None


def test_names_and_tables_reach_the_request(tmp_path):
    words = "--name n2 --previous n1 --table w1 --table b=w2 --table-version 0 --table-version b=7"
    _, body = send_commit(tmp_path, *words.split(), "--remove-table=c", "--availability-timeout=0")
    expected = {
        "name": "n2",
        "previous": "n1",
        "parent": "s1",
        "tables": {"": "w1", "b": "w2"},
        "table_versions": {"": 0, "b": 7},
        "remove_tables": ["c"],
        "availability_timeout": 0,
    }
    assert {key: body[key] for key in expected} == expected


def test_base_is_ignored_with_a_notice(tmp_path, capsys):
    _, body = send_commit(tmp_path, "--base", "s0")
    assert "base" not in body and "--base is ignored" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("--table-version 1 --table-version 2", "given twice"),
        ("--column-type a=text --column-type a=number", "twice for 'a'"),
        ("--table-version latest", "[TABLE=]N"),
        ("--output proposal.jsonl", "pass --dry-run"),
        ("--delivery absent.jsonl", "cannot read absent.jsonl"),
    ],
)
def test_contradictory_options_send_nothing(tmp_path, capsys, words, cause):
    assert send_commit(tmp_path, *words.split()) == (2, None)
    assert cause in capsys.readouterr().err
