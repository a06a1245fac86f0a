"""The dashboard's files. They hold no data, so every coordinator serves them without a token."""

import base64
import hashlib
from collections.abc import Sequence
from functools import partial
from importlib import resources

from aiohttp import web

from fewround.addresses import format_authority, parse_url
from fewround.coordinator.http.middleware import COORDINATOR
from fewround.coordinator.http.route_table import Route

_CONTENT_TYPES = {"js": "text/javascript", "css": "text/css", "svg": "image/svg+xml"}
_HEADERS = {
    "Cache-Control": "no-store",  # the modules of two releases must not be mixed
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}
_BASE_POLICY = "default-src 'none'; base-uri 'none'; form-action 'none'"


def create_page_routes() -> list[Route]:
    """The files are read once, so an upgrade on disk does not change a running process's page."""
    directory = resources.files(__package__) / "assets"
    files = {path.name: path.read_text("utf-8") for path in directory.iterdir()}
    frame_script = files["report.html"].partition("<script>")[2].partition("</script>")[0]
    frame_digest = base64.b64encode(hashlib.sha256(frame_script.encode()).digest()).decode()

    async def get_page(request: web.Request) -> web.Response:
        urls = request.app[COORDINATOR].configuration.coordinators
        page = files["index.html"].replace("{coordinators}", " ".join(urls))
        return _create_response(page, "text/html", _format_page_policy(urls))

    async def get_asset(request: web.Request) -> web.Response:
        name = request.match_info["file"]
        if not name:
            return await get_page(request)
        if name == "report.html":
            # A report has inline styles. The sandbox keeps it from the token's origin.
            sources = f"script-src 'sha256-{frame_digest}'; style-src 'unsafe-inline'"
            policy = f"{_BASE_POLICY}; {sources}; sandbox allow-scripts"
            return _create_response(files[name], "text/html", policy)
        if name not in files or not (content_type := _CONTENT_TYPES.get(name.rpartition(".")[2])):
            raise web.HTTPNotFound
        return _create_response(files[name], content_type, _BASE_POLICY)

    create_route = partial(Route, "GET", role=None, access=None)
    asset_types = (*_CONTENT_TYPES.values(), "text/html")
    return [
        create_route("/ui", get_page, "Get the dashboard", "text/html"),
        create_route("/ui/{file:[^/]*}", get_asset, "Get a file of the dashboard", asset_types),
    ]


def _format_page_policy(coordinator_urls: Sequence[str]) -> str:
    origins = " ".join(["'self'", *map(_format_source, coordinator_urls)])
    return (
        f"{_BASE_POLICY}; script-src 'self'; style-src 'self'; img-src 'self'; "
        f"connect-src {origins}; frame-src {origins}; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    )


def _format_source(url: str) -> str:
    """A policy has no syntax for an IPv6 address or an underscore, so only that port is stated."""
    host, port, uses_tls = parse_url(url)
    host = "*" if ":" in host or "_" in host else host
    return f"{'https' if uses_tls else 'http'}://{format_authority(host, port)}"


def _create_response(text: str, content_type: str, policy: str) -> web.Response:
    headers = _HEADERS | {"Content-Security-Policy": policy}
    return web.Response(text=text, content_type=content_type, headers=headers)
