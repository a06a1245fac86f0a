"""A repeated `init` keeps every secret and edit, and the units start only what is safe."""

import re
import shutil
import ssl
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fewround.cli.main import main

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
ADDRESSES = [f"--coordinator={name}.invalid" for name in "abc"]


def run_init(root, *options):
    return main(["init", str(root), *(options or ADDRESSES)])


def read_tokens(root, key="named_tokens"):
    return tomllib.loads((root / "coordinator-1/coordinator.toml").read_text())[key]


@pytest.fixture
def root(tmp_path):
    assert run_init(tmp_path) == 0
    return tmp_path


def test_renewal_keeps_edited_tokens_and_roles(root):
    for name in ("alice", "bob"):
        assert run_init(root, f"--issue-token={name}", "--role=administer") == 0
    path, old_token = root / "coordinator-1/coordinator.toml", read_tokens(root)[0]["token"]
    settings = re.sub(r"(?m)^named_tokens.*\n", "", path.read_text())
    path.write_text(
        "named_tokens = [  # [bob] has left\n"
        f'{{name = "alice", role = "read", token = "{old_token}"}},\n'
        '{name = "metrics", role = "read", token = "a]b"}]\n'
        + settings.replace("client_tokens = [", 'client_tokens = [ # ]\n"own", ')
    )
    assert run_init(root, "--issue-token=metrics", "--role=administer") == 1
    assert run_init(root, "--renew-tokens") == run_init(root, "--revoke-old-tokens") == 0
    alice, metrics = read_tokens(root)
    assert (alice["name"], alice["role"], metrics["token"]) == ("alice", "read", "a]b")
    assert old_token != alice["token"] in (root / "client-alice/cluster.json").read_text()
    renewed, kept = read_tokens(root, "client_tokens")
    assert kept == "own" and renewed in (root / "cluster.json").read_text()


def test_concurrent_revocations_all_take_effect(root):
    for name in "abcdefgh":
        assert run_init(root, f"--issue-token={name}", "--role=read") == 0
    with ThreadPoolExecutor(8) as executor:
        assert not any(executor.map(lambda x: run_init(root, f"--revoke-token={x}"), "abcdefgh"))
    assert read_tokens(root) == []


@pytest.mark.parametrize(
    "names", [("worker/sketch.key",), ("authority/sketch.key",), ("ca.pem", "authority/ca.key")]
)
def test_missing_secret_is_written_again_unchanged(root, names):
    expected = (root / names[0]).read_bytes()
    for name in names:
        (root / name).unlink()
    assert run_init(root) == 0
    assert (root / names[0]).read_bytes() == expected


def test_sketch_key_without_any_copy_is_not_generated_again(root):
    shutil.rmtree(root / "worker")
    (root / "authority/sketch.key").unlink()
    assert (run_init(root), run_init(root), list(root.rglob("sketch.key"))) == (1, 1, [])


def test_missing_server_key_gets_a_matching_certificate(root):
    (root / "etcd-1/key.pem").unlink()
    assert run_init(root) == 0
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(root / "etcd-1/certificate.pem", root / "etcd-1/key.pem")


def test_etcd_unit_starts_a_member_without_data_only_once(root):
    lines = (DEPLOY_DIRECTORY / "fewround-etcd.service").read_text().splitlines()
    commands = [line.partition("=")[2] for line in lines if line.startswith("ExecStartPre=")]
    script = " && ".join(commands).replace("/var/lib/fewround/etcd", str(root / "data"))

    def may_start():
        return subprocess.run(["sh", "-c", script], cwd=root / "etcd-1").returncode == 0

    assert may_start()
    assert run_init(root) == 0
    assert not may_start()
    (root / "data/member/wal").mkdir(parents=True)
    assert may_start()


@pytest.mark.parametrize("role", ["coordinator", "etcd", "worker"])
def test_unit_restarts_without_a_limit_and_waits_for_its_volume(root, role):
    section = (DEPLOY_DIRECTORY / f"fewround-{role}.service").read_text().partition("[Service]")[0]
    directory = tomllib.loads((root / "worker/worker.toml").read_text())["data_directory"]
    assert "\nStartLimitIntervalSec=0\n" in section
    assert (f"\nRequiresMountsFor={directory}\n" in section) == (role == "worker")


def test_revocation_removes_a_token_whose_name_was_edited(root):
    assert run_init(root, "--issue-token=bob", "--role=read") == 0
    path = root / "coordinator-1/coordinator.toml"
    path.write_text(path.read_text().replace('"bob"', '"robert"'))
    assert run_init(root, "--revoke-token=bob") == 0
    assert read_tokens(root) == []


def test_revocation_edits_tokens_that_are_an_array_of_tables(root):
    for name in ("alice", "bob"):
        assert run_init(root, f"--issue-token={name}", "--role=read") == 0
    path, tokens = root / "coordinator-1/coordinator.toml", read_tokens(root)
    lines = [x for x in path.read_text().splitlines() if not x.startswith("named_tokens")]
    for token in tokens:
        lines += ["", f"# of {token['name']}", "[[named_tokens]]"]
        lines += [f'{key} = "{value}"' for key, value in token.items()]
    path.write_text("\n".join(lines))
    assert run_init(root, "--revoke-token=alice") == 0
    assert read_tokens(root) == tokens[1:]
    assert "# of bob" in path.read_text()


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_renewal_keeps_comments_and_tables_that_name_a_token(root, newline):
    path = root / "worker/worker.toml"
    previous = tomllib.loads(path.read_text())
    text = f'# token = "old"\n{path.read_text()}zone = \'a\'  # rack 4\n[extra]\ntoken = "other"\n'
    path.write_text(text, newline=newline)
    assert run_init(root, "--renew-tokens") == 0
    assert path.read_text() == text.replace(
        previous["token"], read_tokens(root, "worker_tokens")[0]
    )


@pytest.mark.parametrize("name", ["worker/worker.toml", "cluster.json"])
@pytest.mark.parametrize(
    "text", ['token = "secret', "[1]]", 'a = "secret"\na = 2', "[a]\nb = 1\nb = 2"]
)
def test_renewal_changes_nothing_if_a_file_is_invalid(root, name, text, capsys):
    (root / name).write_text(text)
    contents = {path: path.read_bytes() for path in root.rglob("*.*")}
    assert run_init(root, "--renew-tokens") == 1
    assert {path: path.read_bytes() for path in root.rglob("*.*")} == contents
    message = capsys.readouterr().err
    assert f"{name} is invalid" in message and "secret" not in message.replace(str(root), "")
