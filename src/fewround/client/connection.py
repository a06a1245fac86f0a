"""The base of `Client`: requests as JSON objects, and the upload of a commit's delivery files."""

from __future__ import annotations

import json
import os
import re
from collections.abc import Callable, Mapping

from fewround import TYPE_CHECKING
from fewround.client.errors import ClientError
from fewround.client.settings import create_transport
from fewround.limits import MAXIMUM_DELIVERY_BYTES, MAXIMUM_UPLOAD_BYTES

if TYPE_CHECKING:
    from typing import Any

Document = dict[str, "Any"]

_MAXIMUM_UPLOAD_ATTEMPT_COUNT = 10  # each new leader needs the delivery files again


class Connection:
    def __init__(
        self,
        config: str | os.PathLike[str] | None = None,
        *,
        timeout: float = 60.0,
        on_notice: Callable[[str], None] | None = None,
        name: str | None = None,
    ) -> None:
        self._name = os.urandom(8).hex() if name is None else name
        self._on_notice = on_notice or log_notice
        self._transport = create_transport(config, timeout, self._on_notice)

    def _send_request(self, method: str, path: str, body: object = None) -> Document:
        content = b"" if body is None else encode_request(body)
        document: Document = json.loads(self._transport.send_request(method, path, content)[1])
        return document

    def _fetch_latest_snapshot(self, dataset: str) -> str | None:
        path = f"/v1/datasets/{quote_segment(dataset)}/snapshots/latest"
        snapshot_id: str | None = self._send_request("GET", path)["snapshot"]
        return snapshot_id

    def _fetch_key_version(self, dataset: str) -> int:
        return int(self._send_request("GET", "/v1/status")["key_versions"].get(dataset, 0))

    def _send_commit(
        self, path: str, dataset: str, body: Mapping[str, Any], key: str | None = None
    ) -> Document:
        """Post `body`, which is a result of `create_commit_request` or has one at `key`.

        Its delivery files are uploaded first, and again if the leader has changed since.
        """
        request = dict(body[key] if key else body)
        segments: dict[str, bytes] = {}
        if request.pop("base", None):
            self._on_notice("--base is ignored. To order commits, pass --name and --previous.")
        if paths := request.get("delivery_files"):
            request["delivery_files"], segments = _read_delivery_files(paths)
        elif request.get("parent") is None and not request.get("deliveries"):
            # A delayed request must not undo a later commit.
            request["parent"] = self._fetch_latest_snapshot(dataset) or "none"
            request["has_default_parent"] = True
        attempt_count = 0
        while True:
            for digest, segment in segments.items():
                self._transport.send_request("PUT", f"/v1/uploads/{digest}", segment)
            try:
                return self._send_request("POST", path, {**body, key: request} if key else request)
            except ClientError as error:
                attempt_count += 1
                if error.code != "missing_upload" or attempt_count == _MAXIMUM_UPLOAD_ATTEMPT_COUNT:
                    raise


def _read_delivery_files(paths: list[str]) -> tuple[list[Document], dict[str, bytes]]:
    """Return each file's description, and the segments of the concatenated files by digest.

    The number of uploads thus follows the delivery's size, and not its number of parts.
    """
    from hashlib import sha256

    buffers, extents, byte_count = [bytearray()], [], 0
    for path in paths:
        offset = byte_count
        try:
            with open(path, "rb") as file:  # noqa: PTH123
                while content := file.read(MAXIMUM_UPLOAD_BYTES - len(buffers[-1])):
                    if (byte_count := byte_count + len(content)) > MAXIMUM_DELIVERY_BYTES:
                        limit = f"{MAXIMUM_DELIVERY_BYTES >> 20:,} MiB"
                        message = f"with {path}, the commit's delivery files exceed {limit}"
                        raise ClientError("invalid_request", message)
                    buffers[-1] += content
                    if len(buffers[-1]) == MAXIMUM_UPLOAD_BYTES:
                        buffers.append(bytearray())
        except OSError as error:
            raise ClientError("invalid_request", f"cannot read {path}: {error.strerror}") from error
        extents.append((offset, byte_count))
    digests, segments, files = [], {}, []
    while buffers and (segment := bytes(buffers.pop(0))):
        digests.append(sha256(segment).hexdigest())
        segments[digests[-1]] = segment
    for path, (offset, stop) in zip(paths, extents, strict=True):
        first_index, start = divmod(offset, MAXIMUM_UPLOAD_BYTES)
        own_digests = digests[first_index : -(-stop // MAXIMUM_UPLOAD_BYTES)]
        name = os.fsencode(path).decode(errors="replace")
        files.append({"name": name, "digests": own_digests, "start": start, "size": stop - offset})
    return files, segments


def encode_request(body: object) -> bytes:
    def convert_scalar(value: Any) -> object:
        if hasattr(value, "tolist"):  # NumPy
            return value.tolist()
        raise TypeError(f"a request holds text, numbers and lists, not {value!r}")

    try:
        return json.dumps(body, default=convert_scalar, allow_nan=False).encode()
    except ValueError:
        raise ClientError("invalid_request", "every number of a request must be finite") from None


def quote_segment(text: str) -> str:
    """Percent-encode one segment of a path."""
    if not text.strip("."):
        raise ClientError("invalid_request", f"{text!r} is not a valid name or job id")
    if re.fullmatch(r"[\w-]+", text, re.ASCII):  # the usual case, without the slow import
        return text
    from urllib.parse import quote

    return quote(text, safe="", errors="replace")


def log_notice(message: str) -> None:
    import logging

    logging.getLogger("fewround").warning("%s", message)
