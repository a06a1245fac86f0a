"""Base URLs of nodes, and the rule that only loopback traffic may be unencrypted."""

import re
import socket

REQUEST_ID_HEADER = "Request-Id"
_URL_PATTERN = r"(https?)://(?:\[([0-9a-fA-F:]+)\]|([\w.-]+))(?::([0-9]{1,5}))?/?"


def is_loopback(host: str) -> bool:
    try:
        return socket.inet_pton(socket.AF_INET, host)[0] == 127
    except OSError:
        return host in ("localhost", "::1")


def parse_url(url: str) -> tuple[str, int, bool]:
    """Return the host, the port and whether TLS is used. Raise `ValueError` for an unsafe URL."""
    match = re.fullmatch(_URL_PATTERN, url, re.ASCII)
    if match is None or int(match[4] or 0) > 65535:
        raise ValueError(f"URL {url!r} does not have the form https://HOST:PORT")
    host, uses_tls = match[2] or match[3], match[1] == "https"
    if not uses_tls and not is_loopback(host):
        raise ValueError(
            f"URL {url!r} is not a loopback address, so it requires https; "
            "`fewround init` creates the certificates"
        )
    return host, int(match[4] or (443 if uses_tls else 80)), uses_tls


def parse_address(address: str) -> tuple[str, int]:
    """Return the host and the port of HOST:PORT, or raise `ValueError`."""
    match = re.fullmatch(_URL_PATTERN, f"http://{address}", re.ASCII)
    if match is None or not 0 < int(match[4] or 0) <= 65535:
        raise ValueError(f"address {address!r} does not have the form HOST:PORT")
    return match[2] or match[3], int(match[4])


def format_authority(host: str, port: int) -> str:
    """Return HOST:PORT, with brackets around an IPv6 address."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
