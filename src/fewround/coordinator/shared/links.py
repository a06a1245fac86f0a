"""The leader's record of one worker's share of one dataset, for one connection."""

import secrets
from collections.abc import Callable, Mapping

from fewround.protocol.messages import ShareReport, ShareUpdate
from fewround.protocol.shares import ItemState, ShareItem
from fewround.protocol.sources import TableSchema


class ShareLink:
    """`states` is what the worker has reported, so an update corrects any difference from it."""

    def __init__(self, dataset: str, send_update: Callable[[ShareUpdate], object]) -> None:
        self.states: dict[bytes, ItemState] = {}  # by encoded source; replaced, never changed
        self.has_report = False
        self.is_acknowledged = False  # `states` includes the last update
        self._dataset, self._send_update = dataset, send_update
        self._schema_keys: set[str] = set()
        self._sequence = secrets.randbits(62)  # reports to an earlier leadership may still arrive
        send_update(ShareUpdate(dataset, self._sequence, is_first=True))

    def record_report(self, report: ShareReport) -> None:
        is_current = report.sequence == self._sequence
        if self.has_report or (report.is_whole and is_current):
            states = {} if report.is_whole else dict(self.states)
            for key, state in report.states.items():
                if state:
                    states[key] = state
                else:
                    states.pop(key, None)
            self.states, self.has_report, self.is_acknowledged = states, True, is_current

    def send_changes(
        self,
        items: dict[bytes, ShareItem | None],
        schemas: Mapping[str, TableSchema],
        retries_failures: bool,
    ) -> None:
        new_schemas = {key: schemas[key] for key in schemas.keys() - self._schema_keys}
        self._schema_keys.update(new_schemas)
        self._sequence += 1
        self.is_acknowledged = False
        self._send_update(
            ShareUpdate(self._dataset, self._sequence, items, new_schemas, retries_failures)
        )
