"""A deployment from `fewround init` on loopback, whose installed release can change."""

import json
import os
import subprocess
import time

from fewround.cluster.ports import reserve_ports

WORKERS = ["worker-0", "worker-1", "worker-2"]
TIMEOUT_SECONDS = 600


class Deployment:
    def __init__(self, directory, release, coordinator_count):
        self.directory, self.release, self._processes = directory, release, {}
        self.coordinators = [f"coordinator-{index + 1}" for index in range(coordinator_count)]
        self.members = ["etcd-1", "etcd-2", "etcd-3"] if coordinator_count > 1 else []
        self.store_options = ["--config", "deployment/coordinator-1/coordinator.toml"]
        with reserve_ports(9) as ports:
            self._addresses = [f"--coordinator=127.0.0.1:{ports.pop()}" for _ in self.coordinators]
            self._addresses += [
                f"--etcd=127.0.0.1:{ports.pop()}:{ports.pop()}" for _ in self.members
            ]
        self.write_configuration()
        for name in self.members:
            self._localize_configuration(f"{name}/etcd.json", name)
        for name in self.coordinators:
            self._localize_configuration(f"{name}/coordinator.toml", name)
        with (directory / "deployment/worker/worker.toml").open("a") as file:
            file.write("thread_count = 1\ncache_bytes = 100_000_000\n")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self._processes.values():
            process.kill()
            process.wait()

    def write_configuration(self):
        self.run_command("init", "deployment", *self._addresses)

    def run_program(self, *words, exit_codes=(0,), **variables):
        """Run a program with the installed release on `PATH`, and return its process."""
        words = [str(word) for word in words]
        process = subprocess.run(
            words,
            cwd=self.directory,
            env=self._create_environment() | variables,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        report = f"{' '.join(words)}: exit code {process.returncode}\n"
        report += process.stdout[:3000] + process.stderr[-3000:]
        with (self.directory / "commands.log").open("a") as log:
            print(report, file=log)
        assert process.returncode in exit_codes, report
        return process

    def run_command(self, *words, **options):
        return self.run_program("fewround", *words, **options).stdout

    def read_json(self, *words, **options):
        return json.loads(self.run_command(*words, "--json", **options))

    def run_nightly_script(self, *words, **options):
        script = self.release.source_directory / "deploy/nightly.sh"
        return self.run_program(script, *words, **options)

    def start_nodes(self):
        """Start the nodes that are not running, and wait until the leader has all workers."""
        for name in self.members + self.coordinators + WORKERS:
            if name not in self._processes:
                self._start_node(name)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            status = self.read_json("status", exit_codes=(0, 1))
            if [worker["state"] for worker in status.get("workers", [])] == ["ready"] * 3:
                return status
            for name, process in self._processes.items():
                assert process.poll() is None, (self.directory / f"{name}.log").read_text()
            assert time.monotonic() < deadline, status
            time.sleep(1)

    def signal_nodes(self, names, signal_number):
        for name in names:
            self._processes[name].send_signal(signal_number)

    def stop_nodes(self, names):
        processes = [self._processes.pop(name) for name in names if name in self._processes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(TIMEOUT_SECONDS)

    def _start_node(self, name):
        directory = self.directory
        if name in self.members:
            command = ["etcd", "--config-file", "etcd.json"]
            directory /= f"deployment/{name}"
        elif name in self.coordinators:
            command = ["fewround", "coordinator", "--config", f"deployment/{name}/coordinator.toml"]
        else:
            command = ["fewround", "worker", "--config", "deployment/worker/worker.toml"]
            command += ["--name", name, "--data-dir", f"data/{name}"]
            command += ["--state-dir", f"state/{name}"]
        with (self.directory / f"{name}.log").open("a") as log:
            self._processes[name] = subprocess.Popen(
                command, cwd=directory, env=self._create_environment(), stdout=log, stderr=log
            )

    def _create_environment(self):
        return os.environ | {
            "PATH": f"{self.release.program_directory}:{os.environ['PATH']}",
            "FEWROUND_CONFIG": str(self.directory / "deployment/cluster.json"),
        }

    def _localize_configuration(self, file_name, node_name):
        path = self.directory / "deployment" / file_name
        state_directory = self.directory / "state" / node_name
        state_directory.mkdir(parents=True)
        text = path.read_text().replace("/var/lib/fewround", str(state_directory))
        path.write_text(text.replace("0.0.0.0", "127.0.0.1"))
