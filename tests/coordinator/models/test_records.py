"""The writes of models and runs fit in one transaction of etcd."""

from fewround.coordinator.models import records
from fewround.protocol.api import DatasetCreation
from fewround.protocol.models import ModelResult, RunRecord, RunRequest, RunTarget
from fewround.store.etcd import EtcdStore
from tests.support.etcd import run_etcd
from tests.support.model_records import MODEL
from tests.support.stores import open_repository, run_in_event_loop

TARGET = {"snapshot": "snapshot", "position": (1, 0)}


def create_run(sequence):
    return RunRecord(
        run_id=str(sequence),
        sequence=sequence,
        request=RunRequest(dataset="claims", snapshot="snapshot"),
        target=RunTarget(delivery="1", **TARGET),
        submitter=None,
        results=(),
    )


@run_in_event_loop
async def test_many_finished_runs_and_imported_results_are_deleted(tmp_path):
    fields = {"model": "a", "version": 1, "status": "published", "is_imported": True, **TARGET}
    results = [ModelResult(delivery=str(index), job_id="job", **fields) for index in range(90)]
    with run_etcd(tmp_path) as etcd:
        async with open_repository(EtcdStore(etcd.endpoints)) as repository:
            for sequence in range(200):  # concurrent backfills, which were all accepted first
                await records.save_results(repository, [], run=create_run(sequence))
            for sequence in range(200, 210):
                await records.save_results(repository, [], run=create_run(sequence))
            assert len(records.list_runs(repository)) == 33
            await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
            await records.save_model(repository, MODEL)
            await records.save_results(repository, results, run=create_run(210))
            await records.delete_results(repository, results)
            assert records.list_results(repository, "a") == []
            assert (await records.load_result(repository, "a", "89")).is_expired
