"""Real etcd members on loopback, with fault injection."""

import json
import shutil
import signal
import subprocess
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from fewround.cluster.etcd import EtcdMember, create_etcd_settings
from fewround.cluster.ports import reserve_ports
from tests.support.cluster import wait_until

TOOLS_DIRECTORY = Path(__file__).parents[2] / ".tools" / "bin"


def find_program(name):
    path = shutil.which(name) or shutil.which(name, path=TOOLS_DIRECTORY)
    assert path is not None, f"{name} is not installed; run tools/install-programs"
    return path


class EtcdCluster:
    def __init__(self, directory, members, settings):
        self.directory = directory
        self.members = members
        self.endpoints = [member.client_url for member in members]
        self.settings = settings
        self.processes = {}

    def start(self, index, is_joining=False):
        member = self.members[index]
        path = self.directory / f"{member.name}.json"
        settings = create_etcd_settings(member, self.members, is_joining) | self.settings
        path.write_text(json.dumps(settings))
        with path.with_suffix(".log").open("ab") as log:
            command = [find_program("etcd"), "--config-file", path]
            self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, index):
        self.processes[index].kill()
        self.processes[index].wait()

    def pause(self, index):
        self.processes[index].send_signal(signal.SIGSTOP)

    def resume(self, index):
        self.processes[index].send_signal(signal.SIGCONT)

    def call_method(self, method, request=None, index=0):
        url, body = f"{self.endpoints[index]}/v3/{method}", json.dumps(request or {}).encode()
        with urllib.request.urlopen(url, body, timeout=10) as response:
            return json.load(response)

    def find_leader(self):
        statuses = [self.call_method("maintenance/status", index=index) for index in self.processes]
        return [status["header"]["member_id"] for status in statuses].index(statuses[0]["leader"])

    def is_ready(self, index):
        try:
            return bool(self.call_method("kv/range", {"key": "AA=="}, index))
        except OSError:
            return False

    def wait_until_ready(self):
        wait_until(lambda: all(map(self.is_ready, self.processes)))

    def run_etcdctl(self, *words, index=0):
        command = [find_program("etcdctl"), "--endpoints", self.endpoints[index], *words]
        return subprocess.run(command, capture_output=True, text=True)


@contextmanager
def run_etcd(directory, member_count=1, **settings):
    """Start a cluster; `settings` are etcd's, with underscores for hyphens."""
    directory.mkdir(parents=True, exist_ok=True)
    with reserve_ports(2 * member_count) as ports:
        urls = [f"http://127.0.0.1:{port}" for port in ports]
        members = [
            EtcdMember(f"etcd-{n}", urls.pop(), urls.pop(), str(directory / f"etcd-{n}"))
            for n in range(member_count)
        ]
        settings = {key.replace("_", "-"): value for key, value in settings.items()}
        cluster = EtcdCluster(directory, members, settings)
        try:
            for index in range(member_count):
                cluster.start(index)
            cluster.wait_until_ready()
            yield cluster
        finally:
            for index in cluster.processes:
                cluster.kill(index)
            for member in members:  # each preallocates 128 MB of log files
                shutil.rmtree(member.data_directory, ignore_errors=True)
