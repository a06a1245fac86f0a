"""A deployment from `fewround init`, with TLS on every link, on loopback."""

import json
import shutil
import ssl

import pytest

from fewround import Client, ClientError
from fewround.cli.arguments import UsageError
from fewround.cli.main import main
from fewround.cli.node_commands import load_coordinator_configuration
from fewround.configuration import WorkerConfiguration
from fewround.tls import create_server_context
from tests.end_to_end.portfolio import (
    FORMULA,
    assert_matches_pooled_fit,
)
from tests.support.cluster import run_command
from tests.support.deployments import (
    COORDINATORS,
    TABLE,
    WORKERS,
    read_files,
    wait_for_workers,
)
from tests.support.deployments import deployment as deployment


def test_deployment_fits_through_a_renewal_of_certificates_and_tokens(deployment):
    files = deployment.files
    old_client = Client(shutil.copy(files / "cluster.json", files / "old.json"))
    wait_for_workers(old_client)
    old_client.create_dataset("claims", 2, 2)
    old_client.commit_dataset("claims")

    def check_fit(client):
        assert_matches_pooled_fit(
            client.fit("claims", FORMULA, exposure="exposure").document, TABLE
        )

    check_fit(old_client)
    words = ("fit", "claims", "--formula", FORMULA, "--exposure", "exposure", "--json")
    output = run_command(*words, configuration_path=files / "cluster.json").stdout
    assert_matches_pooled_fit(json.loads(output), TABLE)
    assert deployment.send_request("etcd-1", files / "coordinator-1")[1] == b"HTTP/1.0 200"
    with pytest.raises((ssl.SSLError, ConnectionError)):
        deployment.send_request("etcd-1")

    other = deployment.root / "other"
    assert main(["init", str(other), "--coordinator", "localhost"]) == 0
    shutil.copy(files / "cluster.json", other)
    with pytest.raises(ClientError, match="certificate verify failed"):
        Client(other / "cluster.json", timeout=0).get_status()

    old_certificate = deployment.send_request("coordinator-1")[0]
    run_command("init", files, "--renew-certificates")
    run_command("init", files, "--renew-tokens")
    new_client = Client(files / "cluster.json")
    for name in ["etcd-1", *COORDINATORS]:
        deployment.restart(name)
        check_fit(old_client)
    words = ("fit", "claims", "--formula", FORMULA, "--exposure", "exposure", "--json")
    output = run_command(*words, configuration_path=files / "cluster.json").stdout
    assert_matches_pooled_fit(json.loads(output), TABLE)
    assert deployment.send_request("coordinator-1")[0] != old_certificate
    for name in WORKERS:
        deployment.restart(name)
        check_fit(new_client)

    run_command("init", files, "--revoke-old-tokens")
    for name in COORDINATORS:
        deployment.restart(name)
    check_fit(new_client)
    with pytest.raises(ClientError) as failure:
        old_client.get_status()
    assert failure.value.code == "unauthorized"


def test_init_is_private_and_never_overwrites(tmp_path):
    root = tmp_path / "deployment"
    words = ["init", str(root), *(f"--coordinator={name}.invalid" for name in "abc")]
    assert main(words) == 0
    assert all(path.stat().st_mode & 0o077 == 0 for path in [root, *root.rglob("*")])
    with (root / "worker/worker.toml").open("a") as file:
        file.write("cache_bytes = 1000\n")
    before = read_files(root)
    (root / "coordinator-2/coordinator.toml").unlink()
    assert main(words) == 0
    assert main(["init", str(root), "--coordinator=d.invalid"]) == 1
    assert main(["init", str(tmp_path), "--coordinator=d.invalid"]) == 1
    assert read_files(root) == before

    configuration = load_coordinator_configuration(root / "coordinator-1/coordinator.toml")
    assert configuration.etcd_endpoints == [f"https://{name}.invalid:2379" for name in "abc"]
    assert configuration.client_tokens[0] not in (root / "worker/worker.toml").read_text()
    assert configuration.worker_tokens[0] not in (root / "cluster.json").read_text()
    shutil.copy(root / "coordinator-2/key.pem", configuration.key_file)
    with pytest.raises(OSError, match=r"with key_file .*coordinator-1/key\.pem"):
        create_server_context(configuration)
    assert main(["init", str(root), "--renew-tokens"]) == 0
    assert "cache_bytes = 1000" in (root / "worker/worker.toml").read_text()


@pytest.mark.parametrize(
    "addresses", [["a", "b"], ["a", "a", "a"], ["https://a"], ["a:0"], ["a:1:2"], ["a..b"], ["[1]"]]
)
def test_init_rejects_invalid_addresses_before_writing(tmp_path, addresses):
    assert (
        main(["init", str(tmp_path), *(f"--coordinator={address}" for address in addresses)]) == 2
    )
    assert read_files(tmp_path) == {}


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"host": "0.0.0.0"}, "requires certificate_file"),
        ({"etcd_endpoints": ["http://etcd.invalid:2379"]}, "requires https"),
        ({"worker_tokens": ["a"]}, "no token in common"),
        ({"client_tokens": [""]}, r"client_tokens\[0\] must be printable ASCII"),
        ({"port": "7420"}, "port must be an integer, not text"),
        ({"etcd_key_file": "coordinator.toml"}, "must be set together"),
        ({"key_file": "absent.pem"}, "absent.pem does not exist"),
        ({"prot": 1}, "Did you mean 'port'"),
    ],
)
def test_unsafe_coordinator_configuration_is_rejected(tmp_path, settings, expected):
    valid = {"name": "c", "host": "localhost", "port": 1, "state_directory": "state"}
    valid |= {"client_tokens": ["a"], "worker_tokens": ["b"]}
    lines = [f"{key} = {json.dumps(value)}" for key, value in (valid | settings).items()]
    (tmp_path / "coordinator.toml").write_text("\n".join(lines))
    with pytest.raises(UsageError, match=expected):
        load_coordinator_configuration(tmp_path / "coordinator.toml")


def test_worker_configuration_rejects_clear_text_off_loopback():
    with pytest.raises(ValueError, match="requires https"):
        WorkerConfiguration(
            name="w",
            coordinators=["http://coordinator.invalid"],
            token="t",
            data_directory="data",
            state_directory="state",
        )
