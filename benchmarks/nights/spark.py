"""Run deploy/nightly.sh for thirty nights on a table that Spark writes, and check each night.

Five workers hold two replicas of each file. Besides a nightly append there are late claims, a
rolling window, compactions, and the incidents of `INCIDENTS`. Every night is a refit, except the
first and that of a newly approved design, and is compared with a pooled fit by statsmodels.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import zlib
from pathlib import Path

from nights.records import Night, Timing, compute_read_share
from nights.reference import MODEL, check_night
from support import run_command

NIGHTLY_SCRIPT = Path(__file__).resolve().parents[2] / "deploy" / "nightly.sh"
PRODUCER_SCRIPT = Path(__file__).resolve().with_name("producer.py")
MONTHS = [f"2029-{month:02}" for month in range(1, 13)]
WINDOW_MONTH_COUNT = 6
LOST_WORKER = "worker-2"


class Site:
    """The producer, the workers' disks and the scheduler, in the current directory."""

    def __init__(self, producer):
        self.producer = producer
        self.workers = [f"worker-{index}" for index in range(5)]
        self.holders = {}  # of each path of the table
        self.row_count = 0
        self.night = 0
        self.design_from = ""
        self.correction_keys = {}  # by night

    def run_spark(self, *call):
        print(json.dumps(call), file=self.producer.stdin, flush=True)
        self.row_count = int(self.producer.stdout.readline())

    def deliver_files(self, replica_count=2):
        """Mirror the table to the running workers, with Spark's `_SUCCESS` and `.crc` files."""
        paths = {path.relative_to("table") for path in Path("table").rglob("*") if path.is_file()}
        for path in self.holders.keys() - paths:
            for worker in self.holders.pop(path) & set(self.workers):
                Path("data", worker, "claims", path).unlink()
        for path in paths:
            holders = self.holders.setdefault(path, set())
            candidates = sorted(self.workers, key=lambda x: zlib.crc32(f"{path}{x}".encode()))
            for worker in candidates:
                if len(holders) < replica_count and worker not in holders:
                    target = Path("data", worker, "claims", path)
                    target.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile("table" / path, target)
                    holders.add(worker)

    def start_cluster(self):
        run_command("cluster", "up", "data", "--state-dir", "state", "--replicas", "2")

    def kill_node(self, name):
        nodes = json.loads(Path("state/cluster.json").read_text())["nodes"]
        node = next(node for node in nodes if name in (node["name"], node["role"]))
        os.kill(node["pid"], signal.SIGKILL)

    def start_script(self):
        command = [NIGHTLY_SCRIPT, "claims", "model.toml", "fits", f"night-{self.night:02}"]
        with Path("files.tmp").open("w") as listing:
            subprocess.run(["fewround", "block", "list", "table"], stdout=listing, check=True)
        Path("files.tmp").rename("files.txt")  # another attempt may be reading it
        command += ["--files=files.txt", "--remove=*", "--expect-rows", str(self.row_count)]
        if key := self.correction_keys.get(self.night):
            command += ["--idempotency-key", key]
        with Path("nightly.log").open("a") as log:
            return subprocess.Popen(
                command,
                env=os.environ | {"DESIGN_FROM": self.design_from},
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def run_script(self, expected_exit_code=0):
        exit_code = self.start_script().wait()
        if exit_code != expected_exit_code or self.result_path.exists() != (exit_code == 0):
            log = Path("nightly.log").read_text()[-2000:]
            raise AssertionError(f"night {self.night} exited with {exit_code}:\n{log}")

    @property
    def result_path(self):
        return Path(f"fits/night-{self.night:02}.json")


def add_claim_free_level(site):
    site.run_spark("append_rows", MONTHS[site.night // 6 + WINDOW_MONTH_COUNT], 40, "Tesla")


def approve_design(site):
    site.design_from = "fits/night-01.json"


def delay_delivery(site):
    site.run_script(expected_exit_code=3)
    site.deliver_files(replica_count=1)
    site.run_script()  # one holder suffices


def deliver_without_claims(site):
    """A month arrives without its claims. It is not published, and the producer withdraws it."""
    site.run_spark("append_rows", "2030-01", site.row_count // WINDOW_MONTH_COUNT, "Ford")
    site.deliver_files()
    site.run_script(expected_exit_code=3)
    withheld = json.loads(site.result_path.with_name(f".{site.result_path.name}").read_text())
    if not withheld["changes"]["exceeds_max_rate_change"]:
        raise AssertionError(f"the month without claims gave {withheld['changes']}")
    site.run_spark("drop_month", "2030-01")
    site.correction_keys[site.night] = "withdrawn"


def lose_machine(site):
    site.kill_node(LOST_WORKER)
    site.workers.remove(LOST_WORKER)
    Path("data", LOST_WORKER).rename("lost-disk")


def restore_files(site):
    for holders in site.holders.values():
        holders.discard(LOST_WORKER)
    run_command("dataset", "retire", "claims", LOST_WORKER)


def return_old_disk(site):
    """Its files are tombstones by now, or extra replicas that the mirror manages again."""
    Path("lost-disk").rename(Path("data", LOST_WORKER))
    site.workers.append(LOST_WORKER)
    for path, holders in site.holders.items():
        if Path("data", LOST_WORKER, "claims", path).exists():
            holders.add(LOST_WORKER)
    site.start_cluster()


def kill_script(site):
    """The scheduler kills an attempt once it has submitted its job, then starts two at once."""
    site.deliver_files()
    job_count = len(run_command("jobs")[0]["jobs"])
    attempt = site.start_script()
    while len(run_command("jobs")[0]["jobs"]) == job_count and attempt.poll() is None:
        pass
    with contextlib.suppress(ProcessLookupError):
        os.killpg(attempt.pid, signal.SIGKILL)
    attempt.wait()
    exit_codes = [retry.wait() for retry in (site.start_script(), site.start_script())]
    new_job_count = len(run_command("jobs")[0]["jobs"]) - job_count
    if (exit_codes, new_job_count) != ([0, 0], 1):
        raise AssertionError(f"the retries exited with {exit_codes} and ran {new_job_count} jobs")


def restart_coordinator(site):
    site.kill_node("coordinator")
    site.start_cluster()


INCIDENTS = {
    5: add_claim_free_level,
    8: approve_design,
    11: delay_delivery,
    13: deliver_without_claims,
    14: lose_machine,
    16: restore_files,
    19: kill_script,
    23: restart_coordinator,
    26: return_old_disk,
}


def update_table(site, row_count):
    """Run the night's Spark jobs, and return their descriptions."""
    first = site.night // 6  # the index of the oldest month
    month = MONTHS[first + WINDOW_MONTH_COUNT]
    calls = [("append_rows", month, row_count // 6)]
    if site.night % 3 == 2:
        calls.append(("add_late_claims", MONTHS[first + site.night % 4], site.night))
    if site.night % 6 == 0:
        calls.append(("drop_month", MONTHS[first - 1]))
    if site.night % 5 == 0:
        calls.append(("compact_month", month))
    for call in calls:
        site.run_spark(*call)
    return [call[0] for call in calls]


def run_nights(site, row_count, night_count):
    Path("model.toml").write_text(MODEL)
    for month in MONTHS[:WINDOW_MONTH_COUNT]:
        site.run_spark("append_rows", month, row_count)
    site.deliver_files()
    site.start_cluster()
    for site.night in range(1, night_count + 1):
        events = update_table(site, row_count)
        if incident := INCIDENTS.get(site.night):
            incident(site)
            events.append(incident.__name__)
        site.deliver_files()
        started_at = time.perf_counter()
        site.run_script()
        seconds = time.perf_counter() - started_at
        document = json.loads(site.result_path.read_text())
        drift = check_night(document, "table")
        is_refit = "refit" in document["manifest"]
        if is_refit == (site.night == 1 or incident is approve_design):
            raise AssertionError(f"night {site.night} ran {'refit' if is_refit else 'fit'}")
        if is_refit:
            events.insert(0, f"mean rate {document['changes']['rate_change']:+.2%}")
        timings = {"nightly.sh": Timing(seconds)}
        yield Night(site.night, document, drift, compute_read_share(document), timings, events)


def iterate_nights(arguments, directory):
    if not arguments.python:
        sys.exit("This case needs --python, an interpreter that has pyspark.")
    command = [arguments.python.absolute(), PRODUCER_SCRIPT, "table"]
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"  # for NIGHTLY_SCRIPT
    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", FEWROUND_CONFIG="state/cluster.json", PATH=path)
    with (
        contextlib.chdir(directory),
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(run_command, "cluster", "down", "--state-dir", "state")
        yield from run_nights(Site(job), arguments.rows // WINDOW_MONTH_COUNT, arguments.nights)
