"""A running deployment from `fewround init`, with TLS on every link, on loopback."""

import json
import socket
import subprocess

import pytest

from fewround.addresses import parse_url
from fewround.cluster.ports import reserve_ports
from fewround.tls import create_client_context
from tests.end_to_end.portfolio import (
    create_table,
    write_blocks,
)
from tests.support.cluster import COMMAND, is_listening, run_command, wait_until

TABLE = create_table()
COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]
MEMBERS = ["etcd-1", "etcd-2", "etcd-3"]
WORKERS = ["w0", "w1"]


class RunningDeployment:
    """Starts each node as its systemd unit does."""

    def __init__(self, root, ports):
        self.root, self.files, self.processes = root, root / "deployment", {}
        options = [f"--coordinator=localhost:{ports.pop()}" for _ in COORDINATORS]
        options += [f"--etcd=127.0.0.1:{ports.pop()}:{ports.pop()}" for _ in MEMBERS]
        self.servers = json.loads(run_command("init", self.files, *options, "--json").stdout)[
            "servers"
        ]
        for name in MEMBERS:
            path = self.files / name / "etcd.json"
            path.write_text(
                json.dumps(json.loads(path.read_text()) | {"data-dir": str(root / name)})
            )

    def restart(self, name):
        self.stop(name)
        state = ["--state-dir", self.root / name]
        if name in MEMBERS:
            command = ["etcd", "--config-file", "etcd.json"]
        elif name in COORDINATORS:
            path = self.files / name / "coordinator.toml"
            command = [*COMMAND, "coordinator", "--config", path, *state]
        else:
            command = [*COMMAND, "worker", "--config", self.files / "worker/worker.toml", *state]
            command += ["--name", name, "--data-dir", self.root / "data" / name]
        with (self.root / f"{name}.log").open("a") as log:
            directory = self.files / name if name in MEMBERS else self.root
            self.processes[name] = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
        if name in COORDINATORS:
            wait_until(lambda: self.is_listening(name))

    def stop(self, name):
        if process := self.processes.pop(name, None):
            process.kill()
            process.wait()

    def is_listening(self, name):
        assert self.processes[name].poll() is None, (self.root / f"{name}.log").read_text()
        return is_listening(self.servers[name])

    def send_request(self, name, certificate_directory=None):
        """Return the server's certificate and the start of its response."""
        files = [
            certificate_directory / n
            for n in ("certificate.pem", "key.pem")
            if certificate_directory
        ]
        context = create_client_context(self.files / "ca.pem", *files)
        host, port, _ = parse_url(self.servers[name])
        with context.wrap_socket(
            socket.create_connection((host, port)), server_hostname=host
        ) as link:
            certificate = link.getpeercert(binary_form=True)
            link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return certificate, link.recv(12)


@pytest.fixture
def deployment(tmp_path):
    write_blocks(TABLE, tmp_path / "data", worker_count=2, replicas=2)
    with reserve_ports(9) as ports:
        running = RunningDeployment(tmp_path, ports)
        try:
            for name in MEMBERS + WORKERS + COORDINATORS:
                running.restart(name)
            yield running
        finally:
            for name in list(running.processes):
                running.stop(name)


def wait_for_workers(client):
    wait_until(lambda: [w["state"] for w in client.get_status()["workers"]] == ["ready"] * 2)


def read_files(root):
    return {path: path.read_bytes() for path in root.rglob("*") if path.is_file()}
