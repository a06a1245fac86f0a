"""H2O's GLM on one local node, with standard errors if the solver is IRLSM."""

import contextlib
import socket
import subprocess
import time
from pathlib import Path

import h2o
from h2o.estimators import H2OGeneralizedLinearEstimator
from h2o.exceptions import H2OConnectionError, H2OServerError
from harness import EXPOSURE, RESPONSE, read_job, time_runs

START_TIMEOUT_SECONDS = 60


def load_data(job):
    h2o.remove_all()
    frame = h2o.import_file(job.paths)[job.list_columns()]
    for name, labels in job.levels.items():
        if isinstance(labels[0], int):
            frame[name] = frame[name].asfactor()
    frame[EXPOSURE] = frame[EXPOSURE].log()
    frame.refresh()  # evaluates the lazy expressions
    return frame


def fit_model(job, frame):
    settings = job.settings
    model = H2OGeneralizedLinearEstimator(
        family="poisson",
        lambda_=0,
        solver=settings["solver"],
        standardize=bool(settings["standardize"]),
        compute_p_values=settings["solver"] == "IRLSM",
        beta_epsilon=settings["tol"],
        objective_epsilon=settings["objective_tol"],
    )
    model.train([*job.levels, *job.covariates], RESPONSE, frame, offset_column=EXPOSURE)
    names = [f"{name}.{x}" for name, labels in job.levels.items() for x in labels[1:]]
    coefficients = model.coef()
    iteration_count = model.summary()["number_of_iterations"][0]
    return [coefficients[name] for name in ("Intercept", *names, *job.covariates)], iteration_count


def start_node(job, port):
    """Start H2O on loopback. With a flat file, it does not search for other nodes by multicast."""
    Path("nodes.txt").write_text(f"127.0.0.1:{port}\n")
    jar_path = Path(h2o.__file__).parent / "backend" / "bin" / "h2o.jar"
    java_options = (
        f"-Xmx{job.settings['memory']} -XX:+Use{job.settings['collector']}GC "
        "-Dsys.ai.h2o.telemetry.disabled=true"
    )
    options = (
        f"-flatfile nodes.txt -ice_root . -ip 127.0.0.1 -web_ip 127.0.0.1 -port {port} "
        f"-nthreads {job.core_count} -log_level WARN"
    )
    return subprocess.Popen(["java", *java_options.split(), "-jar", jar_path, *options.split()])


def connect_to_node(node, port):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while node.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(H2OConnectionError, H2OServerError):
            return h2o.connect(ip="127.0.0.1", port=port, telemetry=False)
        time.sleep(0.5)
    raise RuntimeError(f"H2O did not start (exit code {node.returncode})")


def main():
    job = read_job(
        solver="IRLSM",
        standardize=1,
        tol=1e-2,
        objective_tol=1e-5,
        memory="24g",
        collector="Parallel",
    )
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    with start_node(job, port) as node:
        try:
            connect_to_node(node, port)
            h2o.no_progress()
            time_runs(job, h2o.__version__, load_data, fit_model)
        finally:
            node.kill()


if __name__ == "__main__":
    main()
