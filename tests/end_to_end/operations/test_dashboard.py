"""The dashboard in Chromium, on a deployment with TLS and three coordinators, under faults."""

import base64
import hashlib
import json
import signal
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from playwright.sync_api import expect

from fewround import Client
from tests.support.browser import launch_browser, needs_chromium, open_dashboard
from tests.support.cluster import run_command
from tests.support.deployments import COORDINATORS, WORKERS, wait_for_workers
from tests.support.deployments import deployment as deployment
from tests.support.runs import Portfolio, create_rows

pytestmark = needs_chromium


@pytest.fixture
def browser(deployment):
    """A browser that trusts only the deployment's coordinators."""

    def hash_public_key(name):
        content = (deployment.files / name / "certificate.pem").read_bytes()
        key = x509.load_pem_x509_certificate(content).public_key()
        encoded = key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
        return base64.b64encode(hashlib.sha256(encoded).digest()).decode()

    hashes = ",".join(map(hash_public_key, COORDINATORS))
    with launch_browser(f"--ignore-certificate-errors-spki-list={hashes}") as launched:
        yield launched


def create_portfolio(deployment, client, dataset):
    """Its files are on w0 alone."""
    cluster = SimpleNamespace(
        client=client, data_root=deployment.root / "data", worker_names=WORKERS
    )
    (deployment.root / dataset).mkdir()
    return Portfolio(cluster, deployment.root / dataset)


def submit_night(portfolio, name, rows):
    return portfolio.client.submit_run(portfolio.dataset, delivery=portfolio.deliver(name, rows))


def test_dashboard_follows_a_cluster_under_faults(deployment, browser):
    files = deployment.files
    run_command("init", files, "--issue-token", "viewer", "--role", "read", "--datasets", "motor")
    for name in COORDINATORS:
        deployment.restart(name)
    token = json.loads((files / "client-viewer/cluster.json").read_text())["token"]
    client = Client(files / "cluster.json")
    wait_for_workers(client)
    motor, other = (create_portfolio(deployment, client, name) for name in ("motor", "secret"))
    for portfolio in (motor, other):
        portfolio.create_model("fire")
        client.wait_for_run(submit_night(portfolio, "n1", create_rows(1)))

    urls = [deployment.servers[name] for name in COORDINATORS]
    first_leader = client.get_status()["leader"]
    with open_dashboard(browser, deployment.servers[first_leader], token, urls) as page:
        night, workers = page.locator("#nights-summary"), page.locator("#workers-summary")

        def expect_present_leader():
            wait_for_workers(client)
            leader = client.get_status()["leader"]
            expect(page.locator("#connection")).to_contain_text(f"Leader {leader}")
            expect(page.locator("#banner")).to_be_empty()
            return leader

        expect(night).to_contain_text("motor.fire is published")
        expect(workers).to_contain_text("2 workers, none slow")

        # The only holder pauses between a commit and its run.
        motor.commit_delivery("n2", create_rows(2, rate=6))
        expect(night).to_contain_text("0 of 1 published, 1 not run")
        deployment.processes["w0"].send_signal(signal.SIGSTOP)
        run = client.submit_run("motor", snapshot="n2")
        expect(night).to_contain_text("0 of 1 published, 1 running")
        expect(workers.locator("li")).to_contain_text(["latew0"])
        expect(page.locator("#jobs li").first).to_contain_text("delayed")
        expect(page.locator("#jobs li").first).to_contain_text("w0")
        expect(page.locator("#datasets")).to_contain_text("No answer from 1 of its 1 worker")
        deployment.processes["w0"].send_signal(signal.SIGCONT)
        (result,) = client.wait_for_run(run)["results"]
        expect(night).to_contain_text("0 of 1 published, 1 held")
        assert "secret" not in page.content()

        # The coordinator that served the page is killed.
        deployment.stop(first_leader)
        second_leader = expect_present_leader()
        night.get_by_role("link", name="motor.fire").click()
        expect(page.frame_locator("iframe").locator("body")).to_contain_text(result["job_id"])
        page.get_by_role("link", name="motor.fire").click()
        expect(page.locator("circle.held")).to_have_count(4)

        # With the other two paused, no coordinator can lead, and the page says that it is old.
        survivors = [name for name in COORDINATORS if name != first_leader]
        for name in survivors:
            deployment.processes[name].send_signal(signal.SIGSTOP)
        expect(page.locator("#banner")).to_contain_text("Looking for the leader. The state below")
        deployment.restart(first_leader)
        assert expect_present_leader() == first_leader != second_leader
        client.accept_job(result["job_id"])
        expect(page.locator("circle.held")).to_have_count(0)
        page.get_by_role("link", name="Overview").click()
        expect(night).to_contain_text("motor.fire is published")

    # A standby serves the page too.
    deployment.restart(second_leader)
    with open_dashboard(browser, deployment.servers[second_leader], token, urls) as page:
        expect(page.locator("#connection")).to_contain_text(f"Leader {first_leader}")
    assert not any(token in path.read_text() for path in deployment.root.glob("*.log"))
