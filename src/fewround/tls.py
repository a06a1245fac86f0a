"""TLS contexts for coordinators and for those that connect to them or to etcd."""

from __future__ import annotations

import ssl

TYPE_CHECKING = False
if TYPE_CHECKING:
    from fewround.configuration import CoordinatorConfiguration


def create_server_context(configuration: CoordinatorConfiguration) -> ssl.SSLContext | None:
    """Return None without a certificate, which the configuration allows only on loopback."""
    if configuration.certificate_file is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(configuration.certificate_file, configuration.key_file)
    return context


def create_client_context(
    ca_file: str | None, certificate_file: str | None = None, key_file: str | None = None
) -> ssl.SSLContext:
    """Trust only `ca_file`, or the system's authorities if it is None."""
    context = ssl.create_default_context(cafile=ca_file)
    if certificate_file is not None:
        context.load_cert_chain(certificate_file, key_file)
    return context
