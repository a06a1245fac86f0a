"""Compact and full manifests on a real cluster, and their readers."""

import json
import pickle
from copy import deepcopy

import pytest

from fewround import Client, Fit
from fewround.cli import main
from fewround.client.transport import Transport
from tests.support.fits import create_policies
from tests.support.manifests import convert_to_compact
from tests.support.refit_clusters import NEW, OLD, TERMS, create_dataset, start_cluster, write_block

FORMULA = f"claims ~ {TERMS}"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("compact")) as running:
        yield running


@pytest.fixture(scope="module")
def nights(cluster, tmp_path_factory):
    """The compact result files of a fit, a refit without new rows, and a refit of a delivery."""
    paths = [tmp_path_factory.mktemp("nights") / f"{index}.json" for index in range(3)]
    create_dataset(cluster, "claims")
    options = ("--manifest", "compact", "--output")
    cluster.run_command(
        "fit", "claims", "--formula", FORMULA, "--exposure", "exposure", *options, paths[0]
    )
    cluster.run_command("refit", paths[0], *options, paths[1])
    write_block(cluster, "claims", "c", NEW[:20])
    cluster.run_command("refit", paths[1], "--commit", *options, paths[2])
    return paths


def test_compact_result_lists_only_the_blocks_that_were_read(cluster, nights):
    for path in nights:
        compact = json.loads(path.read_bytes())
        job_id = compact["job_id"]
        assert compact == convert_to_compact(cluster.run_json("show", job_id))
        assert compact == cluster.run_json("show", job_id, "--manifest", "compact")
        assert cluster.client.wait(job_id, manifest="compact") == path.read_bytes()
        assert cluster.client.get_fit(job_id).verify() == []
        assert cluster.client.get_fit(job_id).summary() == Fit.load(path).summary()
    assert "blocks" not in json.loads(nights[0].read_bytes())["manifest"]
    assert [block["path"] for block in compact["manifest"]["blocks"]] == ["c.parquet"]
    assert f"Read 0.17% of the rows (20 of {len(OLD) + 20:,})" in Fit.load(path).summary()
    with pytest.raises(ValueError, match="'full' or 'compact'"):
        cluster.client.refit(nights[0], manifest="short")


def test_refit_says_why_it_read_all_rows(cluster, nights):
    fit = cluster.client.fit("claims", FORMULA, family="negative_binomial", shape=9)
    assert "Read " not in fit.summary()
    expected = f"Read 100% of the rows ({fit.nobs:,}), because stored sums do not serve this model"
    assert expected in cluster.client.refit(fit, manifest="compact").summary()


@pytest.fixture
def responses(monkeypatch):
    """The path and the body of the response of each request."""
    responses, send_request = [], Transport.send_request

    def record_response(transport, method, path, *arguments):
        status_code, content = send_request(transport, method, path, *arguments)
        responses.append((path, content))
        return status_code, content

    monkeypatch.setattr(Transport, "send_request", record_response)
    return responses


def test_summary_does_not_transfer_the_blocks(cluster, nights, responses):
    job_id = Fit.load(nights[2]).job_id
    for words in (["show", job_id], ["refit", job_id], ["evaluate", job_id], ["tables", job_id]):
        assert main.run_command([*words, "--config", str(cluster.configuration_path)]) == 0
    assert not any(b"a.parquet" in content or "/blocks" in path for path, content in responses)


def test_client_builds_the_bytes_of_the_leader_and_downloads_each_list_once(
    cluster, nights, responses
):
    client, job_ids = Client(cluster.configuration_path), [Fit.load(x).job_id for x in nights]
    contents = list(map(client.wait, job_ids))
    lists = [json.loads(content) for path, content in responses if "/blocks" in path]
    assert [len(item["chunks"]) for item in lists] == [1, 0, 1]
    paths = [f"/v1/jobs/{job_id}/result" for job_id in job_ids]
    assert contents == [client._transport.send_request("GET", path)[1] for path in paths]


def test_fit_expands_its_manifest_on_first_use_and_without_a_cluster(
    cluster, nights, responses, tmp_path
):
    job_id = Fit.load(nights[2]).job_id
    expected, fit = Fit(cluster.client.wait(job_id)), cluster.client.get_fit(job_id)
    responses.clear()
    assert fit.summary() == expected.summary()
    assert fit.params.equals(expected.params)
    assert fit.received_result.manifest.is_compact
    fit = pickle.loads(pickle.dumps(fit))
    assert fit.compare(expected) == expected.compare(expected)
    assert (fit.result, fit.document, fit.verify()) == (expected.result, expected.document, [])
    fit.save(tmp_path / "fit.json")
    assert Fit.load(tmp_path / "fit.json").document == expected.document
    assert not responses


def test_readers_accept_a_compact_result(cluster, nights, tmp_path):
    first, second, third = nights
    assert "in 3 blocks" in cluster.run_command("verify", third, "--recompute").stdout
    job_ids = [Fit.load(path).job_id for path in nights]
    for start, stop in ((0, 1), (1, 2)):
        expected = cluster.run_json("compare", job_ids[start], job_ids[stop])
        assert cluster.run_json("compare", nights[start], nights[stop]) == expected
    assert "Compare the two job ids" in cluster.run_command("compare", third, first).stdout
    for words in ([third], [third, "--by", "area"], [second, third], [third, first]):
        cluster.run_command("report", *words, "--output", tmp_path / "page.html")
    cluster.run_command("terms", third)
    smaller = cluster.client.fit("claims", "claims ~ age", exposure="exposure")
    assert smaller.compare(Fit.load(third))["deviance_test"]["larger"] == "second"
    assert smaller.compare(Fit.load(first))["deviance_test"] is None


def test_verify_finds_damage_to_the_coverage(cluster, nights):
    document = json.loads(nights[2].read_bytes())

    def list_problems(edit):
        damaged = deepcopy(document)
        edit(damaged["manifest"], damaged["manifest"]["rounds"][-1]["contributions"])
        return " ".join(Fit(damaged).verify())

    assert "of the 12,020 rows" in list_problems(lambda _, items: items.pop())
    assert "do not add up" in list_problems(lambda _, x: x[0].update(digest=x[1]["digest"]))
    assert "do not add up" in list_problems(lambda x, _: x.update(snapshot_digest="0" * 16))
    assert "The blocks have" in list_problems(lambda x, _: x.pop("snapshot_digest"))
    assert "not listed" in list_problems(lambda x, _: x["blocks"].pop())
    assert "other workers" in list_problems(lambda x, _: x["blocks"][0].update(workers=["x"]))


def test_full_result_keeps_its_bytes_after_deletions_and_a_restart(tmp_path):
    with start_cluster(tmp_path) as cluster:
        client = cluster.client
        create_dataset(cluster, "claims")
        client.delete_job(client.fit("claims", FORMULA, exposure="exposure").job_id)
        fits = [client.fit("claims", FORMULA, exposure="exposure")]
        for night in range(4):
            if night == 2:
                cluster.kill(cluster.get_leader())
                cluster.recover()
            write_block(cluster, "claims", f"night-{night}", create_policies(100, seed=night + 5))
            fits.append(client.refit(fits[-1], commit=True))
        contents = {fit.job_id: client.wait(fit.job_id) for fit in fits}
        assert list(map(json.loads, contents.values())) == [fit.document for fit in fits]
        for fit in fits:
            assert fit.verify() == []
            assert {job_id: client.wait(job_id) for job_id in contents} == contents
            client.delete_job(fit.job_id)
            del contents[fit.job_id]
