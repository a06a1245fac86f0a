"""Which files of an output directory `model import` sends, and as what."""

import json

import pytest

from fewround import ClientError
from fewround.client.night_directories import read_new_nights


def write_fit(path, submitted_at=0.0):
    manifest = {"snapshot": "snapshot", "submitted_at": submitted_at}
    fit = {"job_id": path.name, "coefficients": [1], "model": {"formula": ""}, "manifest": manifest}
    path.parent.mkdir(exist_ok=True)
    path.write_text(json.dumps(fit))


def list_nights(directory):
    nights = read_new_nights(directory, [], None)
    return [(item["delivery"], item.get("night"), item["is_published"]) for item in nights]


def test_saved_fit_that_sorts_after_the_scripts_nights_is_no_night(tmp_path):
    for name in ("2029-12-31", "approved-v1"):
        write_fit(tmp_path / f"{name}.json")
    (tmp_path / ".2030-01-31.attempts").touch()
    assert list_nights(tmp_path) == [("2029-12-31", "2029-12-31", True)]


def test_held_night_of_the_script_needs_no_records(tmp_path):
    write_fit(tmp_path / "1.json")
    (tmp_path / ".1.inputs").touch()
    write_fit(tmp_path / ".2.json")
    assert list_nights(tmp_path) == [("1", "1", True), ("2", "2", False)]


@pytest.mark.parametrize("has_records", [False, True])
def test_longest_name_is_read(tmp_path, has_records):
    write_fit(tmp_path / f"{(name := '0' * 250)}.json")
    if has_records:
        (tmp_path / ".z.attempts").touch()
    assert [item[0] for item in list_nights(tmp_path)] == [name]


def test_other_directory_is_ordered_by_its_jobs_and_gives_no_night(tmp_path):
    for index, path in enumerate(["9.json", ".held/5", "1.json"]):
        write_fit(tmp_path / path, submitted_at=index)
    assert list_nights(tmp_path) == [("9", None, True), ("5", None, False), ("1", None, True)]


def test_damaged_held_result_is_refused(tmp_path):
    write_fit(path := tmp_path / ".held/2")
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(ClientError, match="not a complete fit"):
        list_nights(tmp_path)


@pytest.mark.parametrize("has_records", [False, True])
def test_keep_count_never_omits_the_latest_published_night(tmp_path, has_records):
    for night in (1, 2):
        write_fit(tmp_path / f"{night}.json", night)
    for night in (3, 4, 5):
        write_fit(tmp_path / (f".{night}.json" if has_records else f".held/{night}"), night)
    for night in range(1, 6) if has_records else ():
        (tmp_path / f".{night}.inputs").touch()
    write_fit(tmp_path / "approved.json", 6)
    names = [item["delivery"] for item in read_new_nights(tmp_path, [], 2)]
    assert names == list("2345" if has_records else "12345")  # "1" may be later than "2"
