"""pyiceberg's access to files and catalogs, confined to the worker's allowed locations."""

import io
import json
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, NoReturn

import pydantic
from pyiceberg import exceptions
from pyiceberg.catalog import AVAILABLE_CATALOGS, Catalog, CatalogType, load_catalog
from pyiceberg.catalog.rest import PREFIX, RestCatalog
from pyiceberg.catalog.rest.auth import AuthManager, AuthManagerFactory, OAuth2TokenProvider
from pyiceberg.io import PY_IO_IMPL, FileIO, InputFile
from pyiceberg.serializers import FromInputFile
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.typedef import Properties
from requests import Session

from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage

_CATALOG_TIMEOUT_SECONDS = 30  # without a byte
_LOCATIONS_PROPERTY = "fewround.allowed-locations"
_MISSING_ERRORS = (exceptions.NoSuchTableError, exceptions.NoSuchNamespaceError)
_CREDENTIAL_ERRORS = (
    *(exceptions.UnauthorizedError, exceptions.ForbiddenError, exceptions.OAuthError),
    exceptions.AuthorizationExpiredError,
)


class LoadedFile(InputFile):
    def __init__(self, location: str, content: bytes) -> None:
        super().__init__(location)
        self.content = content

    def __len__(self) -> int:
        return len(self.content)

    def exists(self) -> bool:
        return True

    def open(self, seekable: bool = True) -> Any:
        return io.BytesIO(self.content)


class GuardedFileIO(FileIO):
    """Read-only. It ignores each endpoint and credential that a table or a catalog supplies."""

    def __init__(self, properties: Properties) -> None:
        super().__init__({})
        self._storage = Storage(json.loads(properties[_LOCATIONS_PROPERTY]))

    def new_input(self, location: str) -> LoadedFile:
        size = self._storage.get_info(location).size
        return LoadedFile(location, self._storage.read_bytes(location, size=size))

    def new_output(self, location: str) -> NoReturn:
        raise PermissionError("a worker does not write to a table")

    def delete(self, location: object) -> NoReturn:
        raise PermissionError("a worker does not write to a table")


class GuardedRestCatalog(RestCatalog):
    """Sends its requests, which have the worker's token, only to the configured URIs."""

    def _config_headers(self, session: Session) -> None:
        """pyiceberg calls this for each new session, before any request for a token."""
        super()._config_headers(session)
        _guard_session(session)

    def _fetch_config(self) -> None:
        """The server's other settings could name an endpoint, or a class to import."""
        configured = self.properties
        super()._fetch_config()
        self.properties = configured | {PREFIX: self.properties.get(PREFIX, "")}
        self.uri = configured["uri"]


class GuardedOAuth2Manager(OAuth2TokenProvider, AuthManager):
    """`auth.type: oauth2`. pyiceberg's own manager bypasses the catalog's session."""

    def auth_header(self) -> str:
        return f"Bearer {self.get_token()}"

    def _refresh_token(self) -> None:
        form = {"grant_type": "client_credentials", "scope": self.scope or None}
        with Session() as session:
            _guard_session(session)
            headers = {"Authorization": self._client_secret_header}
            response = session.post(self.token_url, form, headers=headers)
        if response.status_code in (400, 401, 403):
            raise exceptions.OAuthError(f"HTTP {response.status_code}")
        response.raise_for_status()
        grant = response.json()
        lifetime = int(grant.get("expires_in") or self.expires_in or 0)  # 0: for one request
        self._token = grant["access_token"]
        self._expires_at = int(time.monotonic()) + lifetime - int(self.refresh_margin)


def _guard_session(session: Session) -> None:
    session.max_redirects = 0
    vars(session)["request"] = partial(session.request, timeout=_CATALOG_TIMEOUT_SECONDS)


AVAILABLE_CATALOGS[CatalogType.REST] = lambda name, options: GuardedRestCatalog(name, **options)
AuthManagerFactory.register("oauth2", GuardedOAuth2Manager)


class MetadataLoader:
    """Every method raises `StorageError`."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._properties = {
            PY_IO_IMPL: f"{__name__}.{GuardedFileIO.__name__}",
            _LOCATIONS_PROPERTY: json.dumps(storage.allowed_locations),
            "init_catalog_tables": "false",  # an SQL catalog would create them
        }
        self._catalogs: dict[str, Catalog] = {}

    def load_file(self, uri: str) -> TableMetadata:
        content = self._storage.read_bytes(uri, size=self._storage.get_info(uri).size)
        # pyiceberg chooses the codec by one of the two suffixes that writers use.
        name = "v.gz.metadata.json" if content.startswith(b"\x1f\x8b") else "v.metadata.json"
        try:
            with _convert_validation_errors(uri):
                return FromInputFile.table_metadata(LoadedFile(name, content))
        except StorageError:
            raise
        except (OSError, EOFError, ValueError):
            raise StorageError("invalid", f"{uri} is not an Iceberg metadata file.") from None

    def load_table(self, name: str) -> tuple[str, TableMetadata]:
        """Return the URI of the current metadata file of CATALOG:TABLE, and its content."""
        catalog_name, _, table_name = name.partition(":")
        try:
            with _convert_validation_errors(name):
                table = self._get_catalog(catalog_name).load_table(table_name)
        except StorageError:
            raise
        except Exception as error:  # its text may have a password or a token
            self._catalogs.pop(catalog_name, None)
            raise _describe_catalog_error(catalog_name, table_name, error) from None
        return self._storage.check_uri(table.metadata_location), table.metadata

    def _get_catalog(self, name: str) -> Catalog:
        if name not in self._catalogs:
            try:
                catalog = load_catalog(name, **self._properties)
            except (
                ValueError,
                exceptions.NotInstalledError,
                exceptions.NoSuchPropertyException,
            ) as error:
                raise StorageError(
                    "unsupported",
                    f"The worker cannot open the Iceberg catalog {name!r} ({type(error).__name__})."
                    " Configure it in the worker's .pyiceberg.yaml or in its variables "
                    f"PYICEBERG_CATALOG__{name.upper()}__*, and install pyiceberg's extra for it.",
                ) from None
            # A table's own properties could otherwise name any class and endpoint.
            file_io = GuardedFileIO(self._properties)
            vars(catalog)["_load_file_io"] = lambda *_, **__: file_io
            self._catalogs[name] = catalog
        return self._catalogs[name]


@contextmanager
def _convert_validation_errors(name: str) -> Iterator[None]:
    """Name the field at fault. pydantic's own text quotes the table's properties."""
    try:
        yield
    except (pydantic.ValidationError, exceptions.ValidationError, TypeError) as error:
        if isinstance(error, TypeError) and not re.search(r"type \S+ not supported", str(error)):
            raise  # otherwise it is a default value of that type
        cause = error if isinstance(error, pydantic.ValidationError) else error.__cause__
        detail = str(error)
        if isinstance(cause, pydantic.ValidationError):
            first = cause.errors(include_input=False)[0]
            detail = ": ".join(filter(None, (".".join(map(str, first["loc"])), first["msg"])))
        raise StorageError(
            "unsupported",
            f"pyiceberg does not read the metadata of {name} ({detail[:300]}). Write its rows to a "
            "table without that feature.",
        ) from None


def _describe_catalog_error(catalog: str, table: str, error: Exception) -> StorageError:
    name = type(error).__name__
    if isinstance(error, _MISSING_ERRORS):
        return StorageError("missing", f"The Iceberg catalog {catalog!r} has no table {table!r}.")
    if isinstance(error, _CREDENTIAL_ERRORS):
        message = f"The Iceberg catalog {catalog!r} rejects the worker's credentials ({name})."
        return StorageError("credentials", f"{message} Renew them.")
    return StorageError("unavailable", f"The Iceberg catalog {catalog!r} has failed ({name}).")
