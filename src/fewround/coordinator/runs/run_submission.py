"""The first step of a run: the choice of its models, and its commit."""

from collections.abc import Sequence

from msgspec.structs import replace

from fewround.coordinator import catalog
from fewround.coordinator.errors import ApiError
from fewround.coordinator.models import decisions, records
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import CommitOutcome, Obstacle, ObstacleCode
from fewround.protocol.models import MAXIMUM_ATOMIC_MODEL_COUNT, RunRequest, RunTarget
from fewround.protocol.night_names import has_same_form
from fewround.store.repository import Repository


def select_models(repository: Repository, request: RunRequest) -> tuple[str, ...]:
    """Return the names of the run's models, or raise `ApiError` before anything is committed."""
    dataset = catalog.get_dataset(repository, request.dataset).name
    models = [records.get_model(repository, name) for name in dict.fromkeys(request.models)]
    for model in models:
        if model.dataset != dataset:
            message = f"Model {model.name!r} has the dataset {model.dataset!r}, not {dataset!r}."
            raise ApiError("invalid_request", message)
    if not (models := models or records.list_models(repository, dataset)):
        message = f"Dataset {dataset!r} has no model. Register one with `fewround model create`."
        raise ApiError("invalid_request", message)
    if request.atomic and len(models) > MAXIMUM_ATOMIC_MODEL_COUNT:
        message = f"An atomic run has at most {MAXIMUM_ATOMIC_MODEL_COUNT} models, and this one has"
        raise ApiError("invalid_request", f"{message} {len(models)}. Select some with --models.")
    return tuple(model.name for model in models)


def resolve_target(repository: Repository, dataset_name: str, requested: str) -> RunTarget:
    """Return the target of `requested`, which is anything that `--snapshot` accepts."""
    dataset = repository.datasets[dataset_name]
    if not (snapshot := catalog.resolve_snapshot(dataset, requested)):
        message = f"Dataset {dataset_name!r} has no snapshot yet. Omit --snapshot to commit one."
        raise ApiError("not_found", message)
    if requested == "latest":
        latest = max(dataset.deliveries.values(), key=lambda item: item.sequence, default=None)
        requested = latest.name if latest else requested
    return decisions.create_target(dataset, snapshot, requested)


def find_imported_target(repository: Repository, request: RunRequest) -> RunTarget | None:
    """Return the night of `request` if an earlier release has committed it, under another key."""
    dataset = repository.datasets[request.dataset]
    name = request.commit and request.commit.name
    if not name or name in dataset.deliveries:
        return None
    results = records.list_dataset_results(repository, dataset.name)
    for result in sorted(results, key=lambda result: result.model not in request.models):
        if result.delivery == name and result.snapshot in dataset.snapshots:
            return RunTarget(delivery=name, snapshot=result.snapshot, position=result.position)
    return None


def prepare_commit(repository: Repository, request: RunRequest, run_id: str) -> CommitRequest:
    assert request.commit
    commit, dataset = request.commit, request.dataset
    commit = replace(commit, request_id=run_id, needs_table_versions=True, night=request.night)
    if not (request.night or request.previous_night):
        return commit
    if committed := repository.find_delivery(dataset, commit.name or ""):
        return replace(commit, previous=committed.previous)
    if commit.previous:  # it names a night, whose last delivery may be a correction, as this may be
        for night in (request.night, commit.previous):
            last = _find_night(repository, dataset, night)
            if last and repository.find_delivery(dataset, last.delivery):
                return replace(commit, previous=last.delivery)
    return commit


def check_night(repository: Repository, request: RunRequest) -> CommitOutcome | None:
    """Return the refusal of a run whose `night` or `previous_night` is out of order."""
    if request.commit is None:
        return None
    dataset, name = repository.datasets[request.dataset], request.commit.name
    committed = find_imported_target(repository, request)
    if delivery := dataset.deliveries.get(name or ""):
        committed = decisions.create_target(dataset, delivery.snapshot, name)
    previous = request.previous_night
    if previous and not (committed or _find_night(repository, dataset.name, previous)):
        message = (
            f"The preceding night {previous!r} is not committed, so the snapshot would lack its "
            "rows. Run that night first, or pass --expect-rows or a whole list."
        )
        return create_refusal(repository, dataset.name, "out_of_order", message)
    if request.night is None or (request.commit.stated_parent and not committed):
        return None
    # A commit by hand counts too, if it is named like a night. An idempotency key is no name.
    stated = (x.name for x in dataset.deliveries.values() if x.has_stated_name or not x.is_resolved)
    names = {name for name in stated if has_same_form(name, request.night)}
    targets = [
        replace(item, night=item.delivery) if not item.night and item.delivery in names else item
        for item in _list_targets(repository, dataset.name)
    ]
    if message := decisions.find_night_conflict(targets, request.night, committed) or "":
        return create_refusal(repository, dataset.name, "out_of_order", message)
    return None


def check_own_snapshot(repository: Repository, outcome: CommitOutcome) -> CommitOutcome:
    """Return `outcome`, or a refusal if its snapshot has the rows of later deliveries too."""
    delivery = repository.find_delivery(outcome.dataset, outcome.delivery or "")
    if outcome.obstacles or not (delivery and delivery.is_superseded):
        return outcome
    message = (
        f"Delivery {delivery.name!r} was committed in a backlog, so it has no snapshot of its own. "
        f"Run the whole backlog with --snapshot {delivery.snapshot}."
    )
    return create_refusal(repository, outcome.dataset, "out_of_order", message)


def create_refusal(
    repository: Repository, name: str, code: ObstacleCode, message: str
) -> CommitOutcome:
    dataset = repository.datasets[name]
    latest = dataset.snapshots.get(dataset.latest_snapshot or "")
    row_count = latest.summary.row_count if latest else 0
    return CommitOutcome(
        status="refused",
        dataset=name,
        snapshot=dataset.latest_snapshot,
        previous_snapshot=dataset.latest_snapshot,
        block_count=latest.summary.block_count if latest else 0,
        row_count=row_count,
        previous_row_count=row_count,
        obstacles=[Obstacle(code, message)],
    )


def _list_targets(repository: Repository, name: str) -> Sequence[RunTarget]:
    """Return the targets of all deliveries, and of imported nights whose snapshot the store has."""
    dataset = repository.datasets[name]
    targets = [
        *records.list_dataset_results(repository, name),
        *(run.target for run in records.list_runs(repository, name)),
        *(
            replace(decisions.create_target(dataset, item.snapshot, item.name), night=item.night)
            for item in dataset.deliveries.values()
        ),
    ]
    return [target for target in targets if target.snapshot in dataset.snapshots]


def _find_night(repository: Repository, dataset: str, night: str | None) -> RunTarget | None:
    """Return the last delivery of `night`."""
    targets = _list_targets(repository, dataset) if night else ()
    deliveries = (target for target in targets if night == (target.night or target.delivery))
    return max(deliveries, key=decisions.compute_order, default=None)
