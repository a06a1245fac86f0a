"""The workers' key for clustered errors: its creation, the refusals, and their remedies."""

import hashlib
import subprocess
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pytest

import fewround
from fewround.cli.main import main
from fewround.cluster.ports import reserve_ports
from fewround.errors import RefusalError
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import COMMAND, is_listening, wait_until
from tests.support.panels import create_panel

PANEL = create_panel(2000).sort_values("month", kind="stable", ignore_index=True)
FORMULA = "claims ~ C(area) + age"


@pytest.fixture
def start_node(tmp_path):
    processes = {}

    def stop_node(name):
        if process := processes.pop(name, None):
            process.kill()
            process.wait()

    def restart_node(name, *words):
        stop_node(name)
        with (tmp_path / f"{name}.log").open("a") as log:
            command = [*COMMAND, *words, "--state-dir", tmp_path / name]
            processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    yield restart_node
    for name in list(processes):
        stop_node(name)


def test_missing_and_different_keys_are_refused_until_the_remedy(tmp_path, start_node):
    write_blocks(pa.Table.from_pandas(PANEL), tmp_path / "data", worker_count=2, replicas=1)
    root, names = tmp_path / "deployment", ["w0", "w1"]
    settings_path, key_path = root / "worker/worker.toml", root / "worker/sketch.key"

    def copy_worker_files():
        for name in names:
            (directory := tmp_path / "etc" / name).mkdir(parents=True, exist_ok=True)
            for path in (root / "worker").iterdir():
                (directory / path.name).write_bytes(path.read_bytes())
            options = ["--name", name, "--data-dir", tmp_path / "data" / name]
            start_node(name, "worker", "--config", directory / "worker.toml", *options)

    def fit_clusters():
        return client.fit("claims", FORMULA, cluster="policy", tolerance=1e-5)

    with reserve_ports(1) as ports:
        init_words = ["init", str(root), f"--coordinator=localhost:{ports[0]}"]
        assert main(init_words) == 0
        key_path.unlink()  # the files of release 0.3.0, with an operator's edit
        (root / "authority/sketch.key").unlink()
        settings = settings_path.read_text().replace('sketch_key_file = "sketch.key"\n', "")
        settings_path.write_text(settings := settings + "thread_count = 2")
        copy_worker_files()
        start_node("c", "coordinator", "--config", root / "coordinator-1/coordinator.toml")
        wait_until(lambda: is_listening(f"https://localhost:{ports[0]}"))
        client = fewround.Client(root / "cluster.json")
        wait_until(lambda: [w["state"] for w in client.get_status()["workers"]] == ["ready"] * 2)
    client.create_dataset("claims", 2, 1)
    client.commit_dataset("claims")
    assert client.fit("claims", FORMULA, covariance="robust").nobs == len(PANEL)
    with pytest.raises(RefusalError, match=r"has no sketch_key_file.*`fewround init` again"):
        fit_clusters()

    assert main(init_words) == 0
    assert settings_path.read_text().endswith(settings)
    copy_worker_files()
    fit, key = fit_clusters(), key_path.read_text()
    exact = fewround.fit(PANEL, FORMULA, cluster="policy")
    assert list(fit.bse) == pytest.approx(list(exact.bse), rel=0.03)

    copied_path, messages = tmp_path / "etc/w1/sketch.key", []
    fingerprint = hashlib.sha256(key.encode()).hexdigest()[:12]
    for content, expected in [("a" * 64, f"differs.*{fingerprint}"), ("\n", "fewer than 32")]:
        copied_path.write_text(content)
        with pytest.raises(RefusalError, match=expected) as refusal:
            fit_clusters()
        messages.append(str(refusal.value))
    copied_path.unlink()
    with pytest.raises(RefusalError, match="cannot read its sketch_key_file"):
        fit_clusters()
    copied_path.write_bytes(key.replace("\n", "\r\n").encode())
    assert list(fit_clusters().bse) == pytest.approx(list(fit.bse), rel=1e-4)

    texts = [*messages, str(fit.document)]

    def read_files():
        """Return None if the coordinator renamed a temporary file after it was listed."""
        paths = [*tmp_path.glob("*.log"), *(tmp_path / "c").rglob("*"), *root.rglob("*")]
        paths = set(filter(Path.is_file, paths)) - {key_path, root / "authority/sketch.key"}
        with suppress(FileNotFoundError):
            texts.extend(path.read_text("latin-1") for path in paths)
            return True

    wait_until(read_files)
    assert not any(key.strip() in text for text in texts)
