"""The import of results into a model's history, after an upgrade or a restore of the store."""

import asyncio
import time
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from fewround.coordinator.models import decisions, records, verdicts
from fewround.coordinator.models.imports import create_imported_result, is_located
from fewround.coordinator.models.lineage import Lineage, list_new_deliveries
from fewround.lru import LruCache
from fewround.protocol.models import ModelRecord, ModelResult, ResultImport
from fewround.protocol.results import FitResult
from fewround.store.audit_lines import audit_write
from fewround.store.records import DatasetRecord, format_import_key
from fewround.store.repository import Repository

_CACHED_DIGEST_COUNT = 4096


class Importer:
    def __init__(self, repository: Repository, lineage: Lineage, lock: asyncio.Lock) -> None:
        """`lock` is that of the models."""
        self._repository = repository
        self._lineage = lineage
        self._lock = lock
        self._row_digests = LruCache[tuple[str, str], str](_CACHED_DIGEST_COUNT)

    async def import_result(
        self, name: str, night: ResultImport, submitter: str | None
    ) -> ModelResult:
        """Add a night to the history. Only a confirmed acceptance replaces a held result."""
        async with self._lock:
            model = records.get_model(self._repository, name)
            existing = await records.load_result(self._repository, name, night.delivery)
            if existing and (existing.status == "published" or night.content is None):
                return existing
            dataset = self._repository.datasets[model.dataset]
            result, fit = await asyncio.to_thread(
                create_imported_result, model, dataset, night, existing
            )
            history = records.list_results(self._repository, name)
            held = (item for item in history if item.status == "held")
            known = next((x for x in held if x is existing or x.job_id == result.job_id), None)
            is_accepted = bool(fit and night.is_confirmed and _needs_acceptance(fit, model))
            if known and not (
                is_accepted or (night.is_confirmed and known.job_id == result.job_id)
            ):
                return known
            if known and known.job_id == result.job_id:  # it may have another name
                result = decisions.accept_result(known, submitter)
            elif fit:
                result = await self._locate_result(dataset, result)
                result = await self._judge_result(model, result, fit, night)
                result = replace(result, byte_count=len(night.content or ""))
            result = replace(result, recorded_at=time.time())
            imports = {}
            if night.content and not (known and known.job_id == result.job_id):
                imports[format_import_key(result)] = night.content.encode()
            fields = {"model": name, "delivery": result.delivery, "status": result.status}
            with audit_write("result_imported", submitter=submitter, **fields):
                await records.save_results(self._repository, [result], imports)
            return result

    async def locate_results(self, name: str) -> None:
        """Place and judge each imported result whose delivery was committed after its import."""
        async with self._lock:
            model = records.get_model(self._repository, name)
            for result in records.list_results(self._repository, name):
                if is_located(result):
                    continue
                dataset = self._repository.datasets[model.dataset]
                located = await self._locate_result(dataset, result)
                has_holds = located.hold or located.held_deliveries
                if located.status == "held" and (located != result or not has_holds):
                    content = await records.load_document(self._repository, result)
                    fit = await asyncio.to_thread(msgspec.json.decode, content, type=FitResult)
                    located = await self._hold_result(model, located, fit)
                if located != result:
                    await records.save_results(self._repository, [located])

    async def _judge_result(
        self, model: ModelRecord, result: ModelResult, fit: FitResult, night: ResultImport
    ) -> ModelResult:
        """`run --output` writes held results too, so a file's name alone publishes none of them."""
        held = await self._hold_result(model, result, fit)
        if _needs_acceptance(fit, model):
            return decisions.accept_result(held, None) if night.is_confirmed else held
        is_clear = night.is_published and not held.held_deliveries
        if is_clear and result.snapshot in self._repository.datasets[model.dataset].snapshots:
            # As in its run, it ends the holds of an undone update.
            return replace(result, accepted_deliveries=held.accepted_deliveries)
        return result if night.is_confirmed or is_clear else held

    async def _hold_result(
        self, model: ModelRecord, result: ModelResult, fit: FitResult
    ) -> ModelResult:
        """Return `result` as held, with the hold that its run has opened."""
        dataset = self._repository.datasets[model.dataset]
        names = [item.delivery for item in fit.held_deliveries or () if item.model == model.name]
        ids = {record.sequence: key for key, record in dataset.snapshots.items()}
        snapshot = ids.get(result.position[0])
        own_snapshot = snapshot if is_located(result) else None
        causes = await self._locate_causes(model, names, own_snapshot)
        if snapshot and not is_located(result):  # any later commit may have its rows
            later = list_new_deliveries(dataset, snapshot, dataset.latest_snapshot or "")
            causes |= later if _needs_acceptance(fit, model) else {}
            snapshot = dataset.latest_snapshot if later else None
        result = replace(result, status="held", accepted_deliveries=(*names, result.delivery))
        if snapshot is None:
            return replace(result, message="The store lacks the snapshot of this result.")
        history = records.list_results(self._repository, model.name)
        plan = decisions.plan_fit(model, decisions.find_previous_result(history, result), False)
        target = replace(result, snapshot=snapshot)
        is_updated = bool(
            (changes := fit.changes)
            and changes.changed_options
            and plan.previous
            and plan.previous.job_id == changes.previous_job_id
        )
        judged = await verdicts.judge_fit(
            self._repository, self._lineage, plan, target, fit.job_id, changes, causes, is_updated
        )
        if result.snapshot == snapshot:  # otherwise the holds may be on rows that it lacks
            result = replace(result, accepted_deliveries=judged.accepted_deliveries)
        return replace(
            result,
            message=judged.message or "The result's file is not that of a published night.",
            hold=judged.hold,
            held_deliveries=judged.held_deliveries,
        )

    async def _locate_causes(
        self, model: ModelRecord, names: Iterable[str], snapshot: str | None
    ) -> dict[str, str]:
        """Return the snapshot of each delivery that may have the rows of the held `names`.

        `snapshot` is that of the result which states them, if its commit is repeated.
        """
        dataset, causes = self._repository.datasets[model.dataset], dict[str, str]()
        holds = records.list_holds(self._repository, dataset.name)
        held_names = {hold.change.delivery for hold in holds if hold.model == model.name}
        for name in names:
            if delivery := dataset.deliveries.get(name):
                causes[name] = delivery.snapshot
            elif snapshot and name not in held_names:
                causes |= list_new_deliveries(dataset, "", snapshot)
        return causes

    async def _locate_result(self, dataset: DatasetRecord, result: ModelResult) -> ModelResult:
        """Return `result` at the commit that has repeated its lost one, if there is one.

        It gets that commit's snapshot only if the rows are the same.
        """
        if is_located(result):
            return result
        if delivery := dataset.deliveries.get(result.delivery):
            has_same_rows = await self._has_rows(dataset, delivery.snapshot, result)
            return replace(
                result,
                snapshot=delivery.snapshot if has_same_rows else result.snapshot,
                position=(dataset.snapshots[delivery.snapshot].sequence, delivery.sequence),
            )
        is_unnamed = result.delivery == result.snapshot
        for key, record in dataset.snapshots.items():
            is_later = record.sequence > result.position[0] >= 0
            if key == result.snapshot or (
                is_unnamed and is_later and await self._has_rows(dataset, key, result)
            ):
                position = decisions.create_imported_target(dataset, key, result.delivery).position
                return replace(result, snapshot=key, position=position)
        return result

    async def _has_rows(
        self, dataset: DatasetRecord, snapshot_id: str, result: ModelResult
    ) -> bool:
        if (digest := self._row_digests.get_value(key := (dataset.name, snapshot_id))) is None:
            snapshot = await self._repository.load_snapshot(*key)
            self._row_digests.put_value(key, digest := f"{snapshot.table.row_digest:016x}")
        return digest == result.row_digest


def _needs_acceptance(fit: FitResult, model: ModelRecord) -> bool:
    """Return whether the document shows that a run of `model` has held it."""
    is_behind_hold = any(item.model == model.name for item in fit.held_deliveries or ())
    return is_behind_hold or bool(fit.changes and fit.changes.exceeds_max_rate_change)
