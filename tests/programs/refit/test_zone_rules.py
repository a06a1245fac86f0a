"""An update of the time zone database changes no cached value unnoticed."""

import zoneinfo
from pathlib import Path

import pandas as pd
import pytest

from fewround import RefusalError
from fewround.coordinator.jobs.levels_cache import LevelsCache
from fewround.expressions import time_zones
from fewround.passes.zone_rules import add_zone_rules
from fewround.programs.binding.binding import bind_design
from fewround.programs.jobs import create_program
from fewround.protocol.api import FitSubmission
from fewround.protocol.datasets import Snapshot
from fewround.protocol.specification import ModelSpecification
from tests.support import rows
from tests.support.fits import create_policies
from tests.support.refit_workers import Worker

ZONE = "Asia/Almaty"
FORMULA = "claims ~ C(month(start) >= 4, fallback=False) + age"
FILES = {
    str(month): create_policies(1000, month).assign(
        start=pd.Timestamp(f"2031-0{month}-01T00:00+06:00").tz_convert(ZONE)
    )
    for month in range(2, 7)
}


@pytest.fixture
def install_rules(tmp_path):
    """Return a function that gives `ZONE` a constant offset, as a new process would see it."""
    database = next(Path(path) for path in zoneinfo.TZPATH if Path(path, "Etc").is_dir())

    def restart_process(search_path):
        zoneinfo.reset_tzpath(search_path)
        zoneinfo.ZoneInfo.clear_cache(only_keys=[ZONE])
        time_zones.load_time_zone.cache_clear()
        time_zones.identify_zone_rules.cache_clear()

    def set_offset(hours):
        (path := tmp_path / "zones" / ZONE).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes((database / f"Etc/GMT-{hours}").read_bytes())
        restart_process([tmp_path / "zones"])

    yield set_offset
    restart_process(None)


def test_refit_uses_no_sums_of_earlier_rules(tmp_path, install_rules):
    worker = Worker(tmp_path / "sums")
    worker.files = FILES
    install_rules(6)
    document = worker.check_refit(worker.run_fit(FORMULA, FILES), FILES, [])
    install_rules(5)
    assert worker.check_refit(document, FILES, [])["deviance"] != pytest.approx(
        document["deviance"]
    )


def test_workers_with_different_rules_refuse_a_job(install_rules, monkeypatch):
    def compute_reply(request, source, compute_original=rows.compute_reply):
        install_rules(5 if source.block_id == "4" else 6)
        return compute_original(request, source)

    monkeypatch.setattr(rows, "compute_reply", compute_reply)
    sources = [rows.create_source(frame, key) for key, frame in FILES.items()]
    assert rows.run_program(bind_design(ModelSpecification(formula="claims ~ age")), sources)
    with pytest.raises(RefusalError, match=f"different rules for the time zone {ZONE}"):
        rows.run_program(bind_design(ModelSpecification(formula=FORMULA)), sources)


def test_coordinator_keeps_no_levels_that_depend_on_rules():
    source, exchanges = rows.create_source(FILES["2"]), []
    model = ModelSpecification(formula="claims ~ C(month(start))")
    rows.run_program(bind_design(model), [source], exchanges)
    cache, snapshot, request = LevelsCache(), Snapshot("claims", "1", ()), exchanges[0].request
    cache.add_reply(snapshot, request, rows.compute_reply(request, source))
    assert cache.find_reply(snapshot, request) is None


def test_rules_that_change_before_any_exchange_refuse_the_job(install_rules, monkeypatch):
    def compute_reply(request, source, compute_original=rows.compute_reply):
        requests.append(request)
        install_rules(5 if len(requests) > unchanged_count else 6)
        return add_zone_rules(compute_original(request, source), request)

    def run_fit():
        requests.clear()
        submission = FitSubmission(dataset="claims", model=ModelSpecification(formula=FORMULA))
        source = rows.create_source(pd.concat(FILES.values(), ignore_index=True))
        return rows.run_program(create_program(submission, {}, None), [source])

    monkeypatch.setattr(rows, "compute_reply", compute_reply)
    requests, unchanged_count = [], 0
    run_fit()
    assert len(requests) > 3
    for unchanged_count in range(2, len(requests)):  # noqa: B007  # 1 only finds the types
        with pytest.raises(RefusalError, match=f"different rules for the time zone {ZONE}"):
            run_fit()
