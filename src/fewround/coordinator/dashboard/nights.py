"""The result of each model for each of its dataset's latest deliveries."""

from collections import defaultdict
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.models import records
from fewround.coordinator.models.decisions import compute_order, create_target
from fewround.protocol.dashboard import NIGHT_COUNT, DatasetNights, ModelNights, Night, NightResult
from fewround.protocol.models import ModelRecord, ModelResult, RunTarget
from fewround.store.records import MODEL_RESULT_PREFIX, DatasetRecord

_History = dict[str, ModelResult]  # by delivery


def list_unfinished_runs(leader: Leader) -> list[str]:
    return [run.run_id for run in records.list_runs(leader.repository) if run.results is None]


def describe_nights(leader: Leader, datasets: Collection[str]) -> list[DatasetNights]:
    """Return an entry for each of `datasets` that has a model."""
    repository = leader.repository
    histories: defaultdict[str, _History] = defaultdict(dict)
    for result in repository.get_records(MODEL_RESULT_PREFIX).values():
        histories[result.model][result.delivery] = result
    for run_id in list_unfinished_runs(leader):
        for result in leader.runs.get_status(run_id).results:
            saved = histories[result.model].get(result.delivery)
            if saved is None or (result.status == "running" and saved.status != "published"):
                histories[result.model][result.delivery] = replace(result, status="running")
    models: defaultdict[str, list[ModelRecord]] = defaultdict(list)
    for model in records.list_models(repository):
        models[model.dataset].append(model)
    return [
        _describe_dataset(repository.datasets[name], models[name], histories)
        for name in sorted(models.keys() & datasets)
    ]


def _describe_dataset(
    dataset: DatasetRecord, models: list[ModelRecord], histories: Mapping[str, _History]
) -> DatasetNights:
    by_delivery: dict[str, RunTarget] = {}
    for model in models:
        by_delivery |= histories[model.name]
    targets = sorted(by_delivery.values(), key=compute_order, reverse=True)
    latest = _find_latest_target(dataset)
    if latest and not (targets and targets[0].position >= latest.position):
        targets = [latest, *(target for target in targets if target.delivery != latest.delivery)]
    names = [target.delivery for target in targets]
    reverted = {delivery.reverts for delivery in dataset.deliveries.values()}
    return DatasetNights(
        dataset=dataset.name,
        nights=[_describe_night(dataset, target, reverted) for target in targets[:NIGHT_COUNT]],
        models=[_describe_model(model, histories[model.name], names) for model in models],
    )


def _find_latest_target(dataset: DatasetRecord) -> RunTarget | None:
    """Return None after a revert, which no run is expected to follow."""
    if not dataset.latest_snapshot:
        return None
    name = next(reversed(dataset.deliveries), None)
    target = create_target(dataset, dataset.latest_snapshot, name)
    delivery = dataset.deliveries.get(target.delivery)
    return None if delivery and delivery.reverts else target


def _describe_night(
    dataset: DatasetRecord, target: RunTarget, reverted: Collection[str | None]
) -> Night:
    snapshot = dataset.snapshots.get(target.snapshot)
    commit = dataset.deliveries.get(target.delivery) or (snapshot.summary if snapshot else None)
    is_reverted = target.snapshot in reverted
    return Night(target.delivery, commit.committed_at if commit else None, is_reverted)


def _describe_model(model: ModelRecord, history: _History, deliveries: list[str]) -> ModelNights:
    published = (x for x in deliveries if x in history and history[x].status == "published")
    return ModelNights(
        name=model.name,
        version=model.version,
        formula=model.model.formula,
        published_delivery=next(published, None),
        results=[
            _describe_result(history[x]) if x in history else None for x in deliveries[:NIGHT_COUNT]
        ],
    )


def _describe_result(result: ModelResult) -> NightResult:
    return NightResult(
        result.status,
        result.version,
        result.recorded_at,
        result.job_id,
        result.message,
        result.is_accepted,
        result.accepted_by,
        result.is_imported,
    )
