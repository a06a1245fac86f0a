"""The history: a JSON Lines file of events, timed by one monotonic clock.

| `type`     | Fields besides `start` and `end`                                          |
|------------|---------------------------------------------------------------------------|
| `call`     | `client`, `operation`, `request`, and `response` or the code in `error`   |
| `delivery` | `blocks` that the dataset should have, and the `snapshot` committed for them |
| `disk`     | `worker`, and its `files` from then on: path -> [id, start, stop] or null |
| `temporary_file` | `worker` has a writer's temporary file at `path` from `start` to `end` |
| `fault`    | `action`, and the `nodes` that it makes unreachable until `end`           |
| `old_store`| None. Coordinators run on an old or empty store from `start` to `end`     |
| `empty_state` | The stopped `worker` loses its state directory                         |
| `old_state`| The stopped `worker` gets an earlier state directory of any worker        |
| `log`      | `counts` of some events in the nodes' logs, to show what a run exercised  |
| `timeout`  | `message`: something did not end after the faults were healed             |

An event of the nightly dataset has its name in `dataset`.
"""

import contextlib
import copy
import json
import threading
import time


class CallError(Exception):
    """A call returned no response. `code` is that of the HTTP API, or `unreachable`."""

    def __init__(self, code, message=""):
        super().__init__(message)
        self.code = code


class Recorder:
    def __init__(self, path):
        self.path, self.common_fields = path, {}
        self.lock = threading.Lock()
        # Times are close to Unix time, for comparison with logs, but never step.
        self.clock_offset = time.time() - time.monotonic()
        path.write_text("")

    def create_view(self, dataset):
        """Return a Recorder of the same file, whose events belong to `dataset`."""
        view = copy.copy(self)
        view.common_fields = {"dataset": dataset}
        return view

    def get_time(self):
        return time.monotonic() + self.clock_offset

    @contextlib.contextmanager
    def record_event(self, event_type, **fields):
        """Yield the event, which ends with the block unless the caller sets its `end`."""
        event = {"type": event_type, "start": self.get_time(), **self.common_fields, **fields}
        try:
            yield event
        finally:
            event.setdefault("end", self.get_time())
            with self.lock, self.path.open("a") as output:
                output.write(json.dumps(event) + "\n")

    def record_timeout(self, message):
        with self.record_event("timeout", message=message):
            pass

    def call(self, client, operation, **request):
        """Run `client.operation(**request)`, and return the recorded event."""
        fields = {"client": client.name, "operation": operation, "request": request}
        with self.record_event("call", **fields, response=None, error=None) as event:
            try:
                event["response"] = getattr(client, operation)(**request)
            except CallError as error:
                event.update(error=error.code, message=str(error))
        return event


def read_events(path):
    with path.open() as lines:
        return [json.loads(line) for line in lines]
