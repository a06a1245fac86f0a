"""The methods of `Client` that create, commit and describe datasets."""

from __future__ import annotations

import os
from collections.abc import Iterable

from fewround import TYPE_CHECKING
from fewround.client.connection import Connection, Document, quote_segment
from fewround.client.errors import ClientError, CommitRefusedError
from fewround.client.submissions import create_commit_request, list_strings, omit_null_values

if TYPE_CHECKING:
    from typing import Any


class DatasetMethods(Connection):
    def create_dataset(
        self,
        name: str,
        worker_count: int | None = None,
        replica_count: int = 1,
        worker_local_paths: bool = False,
        *,
        key: str | Iterable[str] | None = None,
        row_identity: str | None = None,
        require_deliveries: bool | None = None,
        location: str | None = None,
        iceberg: str | None = None,
    ) -> Document:
        """Declare a dataset, and return its description.

        `key` names the columns that identify a row. Without one, `row_identity` is "all_columns"
        or "none". With `require_deliveries`, no commit takes its files from a scan.
        `location` is the URI of files or of a table in shared storage, and `iceberg` names a
        catalog's table as CATALOG:TABLE. Either replaces `worker_count`.
        """
        creation = {
            "name": name,
            "worker_count": worker_count,
            "replica_count": replica_count,
            "worker_local_paths": worker_local_paths,
            "key_columns": None if key is None else list_strings(key),
            "row_identity": row_identity,
            "require_deliveries": require_deliveries,
        }
        creation |= omit_null_values({"location": location, "iceberg_table": iceberg})
        if key is not None or row_identity:  # so that a delayed request undoes no later change
            creation["key_version"] = self._fetch_key_version(name)
        return self._send_request("POST", "/v1/datasets", creation)

    def commit_dataset(
        self,
        name: str,
        *,
        dry_run: bool = False,
        idempotency_key: str | None = None,
        **options: Any,
    ) -> Document:
        """Make the next snapshot. Raise `CommitRefusedError` if the commit is refused.

        `options` are those of `create_commit_request`.
        """
        request = create_commit_request(**options)
        request |= {"dry_run": dry_run, "request_id": os.urandom(16).hex()}
        if idempotency_key is not None:
            request["idempotency_key"] = idempotency_key
        outcome = self._send_commit(f"/v1/datasets/{quote_segment(name)}/commits", name, request)
        if outcome["status"] == "refused":
            raise CommitRefusedError(outcome)
        return outcome

    def get_dataset(self, name: str) -> Document:
        return self._send_request("GET", f"/v1/datasets/{quote_segment(name)}")

    def list_datasets(self) -> list[str]:
        return list(self._send_request("GET", "/v1/datasets")["datasets"])

    def find_missing_files(self, dataset: str, worker: str) -> Document:
        """Return the `files` to copy to `worker`, each with its `path` and a `holder`."""
        path = f"/v1/datasets/{quote_segment(dataset)}/workers/{quote_segment(worker)}/missing"
        return self._send_request("GET", path)

    def retire_worker(self, dataset: str, worker: str, *, allow_loss: bool = False) -> Document:
        """End the membership of `worker`, unless it has a last copy and `allow_loss` is false.

        A worker that is silent when the call begins is not retired after it has returned.
        """
        path = f"/v1/datasets/{quote_segment(dataset)}/workers/{quote_segment(worker)}"
        description = self.get_dataset(dataset)
        flags = {"if_silent": worker in description["silent_workers"], "allow_loss": allow_loss}
        if query := "&".join(f"{name}=true" for name in flags if flags[name]):
            path += f"?{query}"
        try:
            return self._send_request("DELETE", path)
        except ClientError as error:
            if error.code != "not_found" or worker not in description["members"]:
                raise
            return self.get_dataset(dataset)  # a retransmission finds the worker already retired
