import contextlib
import json
import re
import signal
import subprocess

import psutil

from fewround import Client
from tests.support.cluster import COMMAND, create_environment, run_command, wait_until


def list_remains(directory):
    """Return the files in `directory`, and the processes whose command names it."""
    remains = list(directory.glob("fewround-demo-*"))
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if any(word.startswith(f"{directory}/") for word in process.cmdline()):
                remains.append(process)
    return remains


def run_demo(directory, *words, **options):
    environment = create_environment() | {"TMPDIR": str(directory)}
    return run_command("demo", "--workers=2", *words, env=environment, **options)


def test_demo_matches_the_pooled_fit_and_leaves_nothing(tmp_path):
    report_path = tmp_path / "report.html"
    process = run_demo(tmp_path, "--rows=200000", "--json", "--report", report_path)
    document = json.loads(process.stdout)
    assert (document["night"]["status"], document["report"]) == ("published", str(report_path))
    assert document["night"]["job_id"] == document["result"]["job_id"]
    assert document["result"]["job_id"] in report_path.read_text()
    assert document["drift"] < 0.01
    assert len(document["result"]["coefficients"]) == 60
    wait_until(lambda: not list_remains(tmp_path))


def test_refused_demo_stops_its_cluster(tmp_path):
    assert "separation" in run_demo(tmp_path, "--rows=4000", exit_code=3).stderr
    wait_until(lambda: not list_remains(tmp_path))


def test_running_demo_serves_its_night_until_it_is_interrupted(tmp_path):
    words = [*COMMAND, "demo", "--workers=2", "--rows=200000", "--keep-running"]
    environment = create_environment() | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(words, env=environment, stderr=subprocess.PIPE, text=True) as process:
        try:
            line = next(line for line in process.stderr if line.startswith("Sign in"))
            client = Client(re.search(r"\S+cluster\.json", line)[0])
            assert client.get_model("frequency")["latest"]["status"] == "published"
            assert any(isinstance(item, psutil.Process) for item in list_remains(tmp_path))
        finally:
            process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    wait_until(lambda: not list_remains(tmp_path))


def test_terminated_demo_stops_its_cluster(tmp_path):
    environment = create_environment() | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen([*COMMAND, "demo", "--rows=200000"], env=environment) as process:
        wait_until(lambda: list(tmp_path.glob("*/state/pids/*/*.pid")))
        process.terminate()
    wait_until(lambda: not list_remains(tmp_path))
