"""Pooled generalized linear model fits over Parquet files that stay on their workers."""

import importlib
from typing import TYPE_CHECKING

__all__ = ["Client", "ClientError", "CommitRefusedError", "Fit", "RateChangeError", "RefusalError"]
__version__ = "0.2.0"

if TYPE_CHECKING:
    from fewround.client.client import Client
    from fewround.client.errors import ClientError, CommitRefusedError
    from fewround.client.fit import Fit, RateChangeError
    from fewround.errors import RefusalError

_MODULES = {
    "Client": "fewround.client.client",
    "ClientError": "fewround.client.errors",
    "CommitRefusedError": "fewround.client.errors",
    "Fit": "fewround.client.fit",
    "RateChangeError": "fewround.client.fit",
    "RefusalError": "fewround.errors",
}


def __getattr__(name: str) -> object:
    """Import a public name on first use."""
    if name not in _MODULES:
        raise AttributeError(f"module 'fewround' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULES[name]), name)
