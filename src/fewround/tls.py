"""TLS contexts for coordinators and for those that connect to them or to etcd."""

from __future__ import annotations

import ssl

from fewround import TYPE_CHECKING

if TYPE_CHECKING:
    from fewround.configuration import CoordinatorConfiguration

# A worker offers this application protocol, so that its first packet can be routed to a relay.
WORKER_PROTOCOL_NAME = "fewround-worker"


def create_server_context(configuration: CoordinatorConfiguration) -> ssl.SSLContext | None:
    """Return None without a certificate, which the configuration allows only on loopback."""
    if configuration.certificate_file is None:
        return None
    return load_server_context(configuration.certificate_file, configuration.key_file)


def load_server_context(certificate_file: str, key_file: str | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    _load_certificate(context, certificate_file, key_file)
    return context


def create_worker_context(ca_file: str | None) -> ssl.SSLContext:
    context = create_client_context(ca_file)
    context.set_alpn_protocols(["http/1.1", WORKER_PROTOCOL_NAME])
    return context


def create_client_context(
    ca_file: str | None, certificate_file: str | None = None, key_file: str | None = None
) -> ssl.SSLContext:
    """Trust only `ca_file`, or the system's authorities if it is None."""
    try:
        context = ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise OSError(f"cannot load ca_file {ca_file} as a PEM certificate: {error}") from error
    if certificate_file is not None:
        _load_certificate(context, certificate_file, key_file)
    return context


def _load_certificate(context: ssl.SSLContext, certificate_file: str, key_file: str | None) -> None:
    try:
        context.load_cert_chain(certificate_file, key_file)
    except OSError as error:  # OpenSSL's message names no file
        raise OSError(
            f"cannot load certificate_file {certificate_file} with key_file {key_file}: {error}"
        ) from error
