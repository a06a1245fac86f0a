"""Named tokens from `fewround init`, on a deployment with TLS and three coordinators."""

import json
import signal

import pytest

from fewround import Client, ClientError
from fewround.cli.arguments import UsageError
from fewround.cli.main import main
from fewround.cli.node_commands import load_coordinator_configuration
from tests.coordinator.processes import create_submission
from tests.support.cluster import run_command
from tests.support.deployments import COORDINATORS, WORKERS, read_files, wait_for_workers
from tests.support.deployments import deployment as deployment


def test_submitters_survive_failover_restore_and_revocation(deployment):
    files = deployment.files
    for name, role in (("alice", "submit"), ("nightly", "administer")):
        run_command("init", files, "--issue-token", name, "--role", role)
    for name in COORDINATORS:
        deployment.restart(name)
    alice, nightly = (Client(files / f"client-{x}/cluster.json") for x in ("alice", "nightly"))
    wait_for_workers(nightly)
    nightly.create_dataset("claims", 2, 2)
    nightly.commit_dataset("claims")
    submission = create_submission(idempotency_key="key")
    for name in WORKERS:  # so that the next leader resumes the job
        deployment.processes[name].send_signal(signal.SIGSTOP)
    job_id = alice.submit(submission)["job_id"]
    deployment.stop(alice.get_status()["leader"])
    for name in WORKERS:
        deployment.processes[name].send_signal(signal.SIGCONT)

    def check_submitters():
        assert nightly.get_fit(job_id).result.manifest.submitter == "alice"
        assert nightly.get_job(job_id)["submitter"] == "alice"
        assert nightly.get_dataset("claims")["snapshots"][0]["submitter"] == "nightly"

    check_submitters()
    assert alice.submit(submission)["job_id"] == job_id
    options = (deployment.root / "store.zip", "--config", files / "coordinator-1/coordinator.toml")
    run_command("store", "backup", *options)
    nightly.delete_job(job_id)
    for name in COORDINATORS:
        deployment.stop(name)
    run_command("store", "restore", *options, "--overwrite")
    run_command("init", files, "--revoke-token", "alice")
    for name in COORDINATORS:
        deployment.restart(name)
    check_submitters()
    with pytest.raises(ClientError, match="valid client token"):
        alice.get_status()


@pytest.fixture
def root(tmp_path):
    assert main(["init", str(tmp_path), "--coordinator=a.invalid"]) == 0
    assert main(["init", str(tmp_path), "--issue-token=alice", "--role=submit"]) == 0
    return tmp_path


def list_tokens(root):
    configuration = load_coordinator_configuration(root / "coordinator-1/coordinator.toml")
    return [(named.name, named.role, named.token) for named in configuration.named_tokens]


def read_token(root, name):
    return json.loads((root / f"client-{name}/cluster.json").read_text())["token"]


def test_renewal_keeps_names_and_roles(root, capsys):
    assert main(["init", str(root), "--issue-token=prometheus", "--role=read", "--json"]) == 0
    first = list_tokens(root)
    assert main(["init", str(root), "--renew-tokens"]) == 0
    roles = (("alice", "submit"), ("prometheus", "read"))
    renewed = {(name, role, read_token(root, name)) for name, role in roles}
    assert renewed.isdisjoint(first)
    assert set(list_tokens(root)) == renewed.union(first)
    assert main(["init", str(root), "--revoke-old-tokens"]) == 0
    assert set(list_tokens(root)) == renewed
    output = "".join(capsys.readouterr())
    assert "client-prometheus  for prometheus (role read)" in output
    assert not any(token[:8] in output for _, _, token in renewed.union(first))
    assert all(path.stat().st_mode & 0o077 == 0 for path in root.rglob("*"))

    before = read_files(root)
    for path in [root / "coordinator-1/coordinator.toml", *(root / "client-alice").iterdir()]:
        path.unlink()
    assert main(["init", str(root), "--coordinator=a.invalid"]) == 0
    assert read_files(root).keys() == before.keys()
    assert set(list_tokens(root)) == renewed


def test_renewal_keeps_the_datasets_and_priority(root, capsys):
    options = ["--role=commit", "--datasets", "motor", "fire", "--max-priority=-3"]
    assert main(["init", str(root), "--issue-token=scheduler", *options]) == 0
    assert "(role commit, datasets motor fire, priority at most -3)" in capsys.readouterr().out
    assert main(["init", str(root), "--renew-tokens"]) == 0
    tokens = load_coordinator_configuration(root / "coordinator-1/coordinator.toml").named_tokens
    limits = [(x.datasets, x.max_priority) for x in tokens if x.name == "scheduler"]
    assert limits == [(("motor", "fire"), -3)] * 2


def test_revocation_removes_both_tokens_of_a_renewal(root):
    assert main(["init", str(root), "--renew-tokens"]) == 0
    assert main(["init", str(root), "--revoke-token=alice"]) == 0
    assert list_tokens(root) == []
    assert not (root / "client-alice").exists()


@pytest.mark.parametrize(
    ("options", "exit_code"),
    [
        (["--issue-token=bob"], 2),
        (["--issue-token=../bob", "--role=read"], 2),
        (["--issue-token=", "--role=read"], 2),
        (["--renew-tokens", "--role=read"], 2),
        (["--renew-tokens", "--max-priority=0"], 2),
        (["--issue-token=bob", "--role=read", "--datasets=motor,fire"], 2),
        (["--issue-token=bob", "--role=submit", "--max-priority=1001"], 2),
        (["--issue-token=alice", "--role=administer"], 1),
        (["--revoke-token=bob"], 1),
    ],
)
def test_invalid_request_changes_no_file(root, options, exit_code):
    before = read_files(root)
    assert main(["init", str(root), *options]) == exit_code
    assert read_files(root) == before


@pytest.mark.parametrize(
    ("entry", "expected"),
    [
        ('name = "alice", role = "read", token = "other"', "'alice' has two roles"),
        ('name = "alice", role = "submit", token = "other", max_priority = 1', "differ in a limit"),
        ('name = "bob", role = "read", token = "other", datasets = []', "datasets"),
        ('name = "bob", role = "read", token = "TOKEN"', "has another entry"),
        ('name = "bob", role = "root", token = "other"', "role must be one of read, submit"),
        ('name = "bob", role = "TOKEN", token = "other"', "role must be one of"),
    ],
)
def test_ambiguous_named_token_is_rejected(root, entry, expected):
    path, token = root / "coordinator-1/coordinator.toml", read_token(root, "alice")
    entry = entry.replace("TOKEN", token)
    path.write_text(path.read_text().replace("named_tokens = [", f"named_tokens = [{{{entry}}}, "))
    with pytest.raises(UsageError, match=expected) as raised:
        list_tokens(root)
    assert token not in str(raised.value)
