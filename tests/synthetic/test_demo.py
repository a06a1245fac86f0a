import contextlib
import json
import subprocess

import psutil

from tests.support.cluster import COMMAND, create_environment, run_command, wait_until


def list_remains(directory):
    """Return the files in `directory`, and the processes whose TMPDIR it is."""
    remains = list(directory.glob("fewround-demo-*"))
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.environ().get("TMPDIR") == str(directory):
                remains.append(process)
    return remains


def run_demo(directory, *words, **options):
    environment = create_environment() | {"TMPDIR": str(directory)}
    return run_command("demo", "--workers=2", *words, env=environment, **options)


def test_demo_matches_the_pooled_fit_and_leaves_nothing(tmp_path):
    document = json.loads(run_demo(tmp_path, "--rows=200000", "--json").stdout)
    assert document["drift"] < 0.01
    assert len(document["result"]["coefficients"]) == 60
    wait_until(lambda: not list_remains(tmp_path))


def test_refused_demo_stops_its_cluster(tmp_path):
    assert "separation" in run_demo(tmp_path, "--rows=4000", exit_code=3).stderr
    wait_until(lambda: not list_remains(tmp_path))


def test_terminated_demo_stops_its_cluster(tmp_path):
    environment = create_environment() | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen([*COMMAND, "demo", "--rows=200000"], env=environment) as process:
        wait_until(lambda: list(tmp_path.glob("*/state/pids/*/*.pid")))
        process.terminate()
    wait_until(lambda: not list_remains(tmp_path))
