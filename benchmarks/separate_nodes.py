"""Three coordinators, three etcd members and workers, each started as its unit would start it.

Unlike the nodes of `cluster up`, they share no imports, so a restart has its true cost.
"""

import contextlib
import json
import secrets
import subprocess
import sys
import time
from urllib.request import urlopen

import psutil
from slowdowns import DelayingProxy
from support import DATASET

from fewround import Client
from fewround.cluster.etcd import EtcdMember, create_etcd_settings
from fewround.cluster.ports import reserve_ports

WORKER_CACHE_BYTES = 2**28


class SeparateNodes:
    def __init__(self, data_root, directory):
        self.directory, self.config = directory, directory / "cluster.json"
        self.workers = sorted(path.parent.name for path in data_root.glob(f"*/{DATASET}"))
        self.processes, self._commands = {}, {}
        with reserve_ports(9) as ports:
            urls = [f"http://127.0.0.1:{port}" for port in ports]
        self.coordinator_urls = {f"coordinator-{index}": urls[index] for index in range(3)}
        members = [
            EtcdMember(f"etcd-{index}", urls[3 + index], urls[6 + index], f"{directory}/e{index}")
            for index in range(3)
        ]
        for member in members:
            path = directory / f"{member.name}.json"
            path.write_text(json.dumps(create_etcd_settings(member, members)))
            self._commands[member.name] = ["etcd", "--config-file", path]
        client_token, worker_token = secrets.token_hex(16), secrets.token_hex(16)
        self.store_links = {
            name: list(map(DelayingProxy, ports[3:6])) for name in self.coordinator_urls
        }
        for name, port in zip(self.coordinator_urls, ports, strict=False):
            self._configure_node(
                "coordinator",
                name,
                host="127.0.0.1",
                port=port,
                client_tokens=[client_token],
                worker_tokens=[worker_token],
                etcd_endpoints=[link.url for link in self.store_links[name]],
            )
        for name in self.workers:
            self._configure_node(
                "worker",
                name,
                coordinators=urls[:3],
                token=worker_token,
                data_directory=str(data_root / name),
                cache_bytes=WORKER_CACHE_BYTES,
                disk_cache_bytes=WORKER_CACHE_BYTES // 2,
                thread_count=1,
            )
        self.config.write_text(json.dumps({"coordinators": urls[:3], "token": client_token}))
        self.client = Client(self.config, timeout=240, on_notice=lambda _: None)

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            stack.push(self)
            for name in self._commands:
                self.start_node(name)
            self.wait_for_leader()
            self.wait_for_workers()
            self.client.create_dataset(DATASET, len(self.workers), 2)
            self.client.commit_dataset(DATASET)
            stack.pop_all()
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def start_node(self, name):
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                self._commands[name], stdout=log, stderr=log, start_new_session=True
            )

    def restart_node(self, name, signal_number):
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait()
        self.start_node(name)

    def wait_for_leader(self):
        while True:
            for name, url in self.coordinator_urls.items():
                with contextlib.suppress(OSError), urlopen(f"{url}/readyz", timeout=2):
                    return name
            time.sleep(0.05)

    def wait_for_workers(self):
        def count_ready_workers():
            return sum(item["state"] == "ready" for item in self.client.get_status()["workers"])

        while count_ready_workers() < len(self.workers):
            time.sleep(0.2)

    def wait_for_idle_workers(self):
        seconds = -1.0
        while (later := self.measure_cpu_seconds(self.workers)) - seconds > 0.4:
            seconds = later
            time.sleep(2)

    def measure_cpu_seconds(self, names):
        return sum(sum(psutil.Process(self.processes[name].pid).cpu_times()[:2]) for name in names)

    def count_log_lines(self, text):
        return sum(path.read_text().count(text) for path in self.directory.glob("[cw]*.log"))

    def _configure_node(self, role, name, **settings):
        settings |= {"name": name, "state_directory": str(self.directory / name)}
        path = self.directory / f"{name}.toml"
        path.write_text("".join(f"{key} = {json.dumps(item)}\n" for key, item in settings.items()))
        self._commands[name] = [sys.executable, "-m", "fewround", role, "--config", path]
