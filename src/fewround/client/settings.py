"""Reading of cluster.json, without msgspec, which a command imports only after its submission."""

import json
import os
from collections.abc import Callable

from fewround.client.endpoint import Endpoint
from fewround.client.errors import ClientError
from fewround.client.transport import Transport


def create_transport(
    path: str | os.PathLike[str] | None, timeout: float, on_notice: Callable[[str], None]
) -> Transport:
    path = path or os.environ.get("FEWROUND_CONFIG")
    if not path:
        raise ClientError(
            "invalid_configuration",
            "no cluster is configured: pass --config or set FEWROUND_CONFIG to the cluster.json "
            "that `fewround cluster up` or `fewround init` wrote",
        )
    try:
        endpoints, token = read_settings(os.fspath(path))
    except (OSError, ValueError) as error:
        message = f"cannot use the client configuration {path}: {error}"
        raise ClientError("invalid_configuration", message) from error
    absolute_path = os.path.abspath(path)

    def reload_token() -> str | None:
        """A file that now names other coordinators has no token for these."""
        try:  # a pipe can be read only once
            present = read_settings(absolute_path) if os.path.isfile(absolute_path) else ([], "")
        except (OSError, ValueError):
            return None
        return present[1] if {x.url for x in present[0]} == {x.url for x in endpoints} else None

    return Transport(endpoints, token, timeout, on_notice, reload_token)


def read_settings(path: str) -> tuple[list[Endpoint], str]:
    """Return the coordinators and the token. `ca_file` is relative to the file's directory."""
    with open(path, "rb") as file:
        settings = json.load(file)
    match settings:
        case {"coordinators": [*urls], "token": str(token)} if urls:
            if not (token.isascii() and token.isprintable()):
                raise ValueError('"token" must be printable ASCII text')
        case _:
            raise ValueError('expected an object with "coordinators", a list of URLs, and "token"')
    return [Endpoint(str(url), _resolve_ca_file(path, settings)) for url in urls], token


def find_ca_file(path: str) -> str | None:
    """Return the `ca_file` of the configuration at `path`, or None if that cannot be read."""
    if not os.path.isfile(path):  # a pipe can be read only once
        return None
    try:
        with open(path, "rb") as file:
            return _resolve_ca_file(path, json.load(file))
    except (OSError, ValueError):
        return None


def _resolve_ca_file(path: str, settings: object) -> str | None:
    ca_file = settings.get("ca_file") if isinstance(settings, dict) else None
    return None if ca_file is None else os.path.join(os.path.dirname(path), str(ca_file))
