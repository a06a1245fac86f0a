"""The methods of `Client` for a dataset's past, its retention and its settings."""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping

from fewround.client.connection import Connection, Document, quote_segment
from fewround.client.errors import ClientError, CommitRefusedError
from fewround.client.submissions import list_strings

_QUERIED_BLOCK_COUNT = 50_000


class HistoryMethods(Connection):
    """Each `snapshot` is an id, a delivery's name, a tag or "latest"."""

    def get_history(self, dataset: str) -> Document:
        """Return the `snapshots`, newest first, each with its deliveries and tags."""
        return self._send_request("GET", _format_path(dataset, "/history"))

    def list_files(self, dataset: str, snapshot: str | None = None) -> Document:
        """Return the `files` of a snapshot, each with its `path`, `id` and `row_count`."""
        return self._send_request("GET", _format_path(dataset, "/files", {"snapshot": snapshot}))

    def diff_snapshots(
        self, dataset: str, old: str | None = None, new: str | None = None
    ) -> Document:
        """Return the `changes` from `old` to `new`: by default the latest and the one before it."""
        return self._send_request("GET", _format_path(dataset, "/diff", {"from": old, "to": new}))

    def tag_snapshot(self, dataset: str, tag: str, snapshot: str | None = None) -> Document:
        """Name a snapshot, by default the latest, and keep it from expiring."""
        if snapshot in (None, "latest"):  # a retransmission must name the same one
            snapshot = self._fetch_latest_snapshot(dataset) or "latest"
        body = {"name": tag, "snapshot": snapshot}
        return self._send_request("POST", _format_path(dataset, "/tags"), body)

    def delete_tag(self, dataset: str, tag: str) -> None:
        entries = self.get_history(dataset)["snapshots"]
        snapshot = next((entry["snapshot"] for entry in entries if tag in entry["tags"]), None)
        path = _format_path(dataset, f"/tags/{quote_segment(tag)}", {"snapshot": snapshot})
        self._send_deletion(path, exists=snapshot is not None)

    def revert_delivery(
        self,
        dataset: str,
        delivery: str,
        *,
        name: str | None = None,
        dry_run: bool = False,
        expect_rows: int | None = None,
        allow_repeats: str | Iterable[str] = (),
        column_types: Mapping[str, str] | None = None,
    ) -> Document:
        """Commit a delivery that undoes `delivery`, and return the commit's outcome.

        Its `name` is by default "revert-" and `delivery`. Raise `CommitRefusedError` if refused.
        """
        body = {
            "delivery": delivery,
            "name": name,
            "dry_run": dry_run,
            "expect_rows": expect_rows,
            "allow_repeats": list_strings(allow_repeats),
            "column_types": dict(column_types or {}),
            "parent": self._fetch_latest_snapshot(dataset),
            "request_id": os.urandom(16).hex(),
        }
        outcome = self._send_request("POST", _format_path(dataset, "/reverts"), body)
        if outcome["status"] == "refused":
            raise CommitRefusedError(outcome)
        return outcome

    def vacuum_dataset(
        self,
        dataset: str,
        keep: int | None = None,
        *,
        expire_results: bool = False,
        erase: str | Iterable[str] = (),
        dry_run: bool = False,
    ) -> Document:
        """Expire all but the latest `keep` snapshots, and return the `expired` and `kept` ones.

        Tags and unfinished jobs keep their snapshots. So do published and held results, unless
        `expire_results` is set. Each snapshot with a removed file that matches a glob of `erase`
        expires, even if it has a tag or a result.
        """
        body = {
            "keep": keep,
            "expire_results": expire_results,
            "erase": list_strings(erase),
            "dry_run": dry_run,
            "parent": self._fetch_latest_snapshot(dataset) or "none",
        }
        return self._send_request("POST", _format_path(dataset, "/vacuum"), body)

    def classify_blocks(self, dataset: str, block_ids: Iterable[str]) -> dict[str, str]:
        """Return "needed", "expired" or "unknown" for each block id.

        Only expired snapshots have an expired block, and no snapshot has had an unknown one.
        """
        ids, states = list(dict.fromkeys(block_ids)), []
        for start in range(0, len(ids) or 1, _QUERIED_BLOCK_COUNT):
            body = {"ids": ids[start : start + _QUERIED_BLOCK_COUNT]}
            states += self._send_request("POST", _format_path(dataset, "/block-states"), body)[
                "states"
            ]
        return dict(zip(ids, states, strict=True))

    def alter_dataset(
        self,
        dataset: str,
        *,
        worker_count: int | None = None,
        replica_count: int | None = None,
        require_deliveries: bool | None = None,
        key: str | Iterable[str] | None = None,
        row_identity: str | None = None,
    ) -> Document:
        """Change the settings that are not None, and return the description. No file is copied."""
        body = {
            "worker_count": worker_count,
            "replica_count": replica_count,
            "require_deliveries": require_deliveries,
            "key_columns": None if key is None else list_strings(key),
            "row_identity": row_identity,
            "key_version": self._fetch_key_version(dataset),
        }
        return self._send_request("PATCH", _format_path(dataset), body)

    def delete_dataset(self, dataset: str) -> None:
        """Delete a dataset from the store. Its files and the results of its jobs stay."""
        parent = self._fetch_latest_snapshot(dataset) or "none"
        self._send_deletion(_format_path(dataset, "", {"parent": parent}), exists=True)

    def _send_deletion(self, path: str, exists: bool) -> None:
        """If the resource `exists` before the call, a retransmission may find it deleted."""
        try:
            self._send_request("DELETE", path)
        except ClientError as error:
            if error.code != "not_found" or not exists:
                raise


def _format_path(dataset: str, suffix: str = "", query: Mapping[str, str | None] = {}) -> str:
    pairs = [f"{key}={quote_segment(value)}" for key, value in query.items() if value is not None]
    return f"/v1/datasets/{quote_segment(dataset)}{suffix}{'?' if pairs else ''}{'&'.join(pairs)}"
