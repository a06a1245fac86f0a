"""The methods of `Client` that plan copies, and list and drain workers."""

from __future__ import annotations

from fewround.client.connection import Connection, Document, quote_segment
from fewround.client.errors import LastCopiesError


class PlacementMethods(Connection):
    def plan_repair(self, dataset: str) -> Document:
        """Return the `copies` that restore the dataset's replica count across zones."""
        return self._send_request("GET", f"/v1/datasets/{quote_segment(dataset)}/plans/repair")

    def plan_rebalance(self, dataset: str) -> Document:
        """Return the `copies` that give each worker its share of the dataset's rows."""
        return self._send_request("GET", f"/v1/datasets/{quote_segment(dataset)}/plans/rebalance")

    def list_workers(self) -> Document:
        """Return the state of each of the `workers`, and the `rejected_workers`."""
        return self._send_request("GET", "/v1/workers")

    def drain_worker(self, worker: str) -> Document:
        """Move work away from `worker`. Raise `LastCopiesError` while it has a block's last copy.

        It stays draining in both cases.
        """
        status = self._send_request("PUT", f"/v1/workers/{quote_segment(worker)}/drain")
        if status["status"] != "drained":
            raise LastCopiesError(status)
        return status

    def undo_drain(self, worker: str) -> Document:
        """Give work and copies to `worker` again."""
        return self._send_request("DELETE", f"/v1/workers/{quote_segment(worker)}/drain")
