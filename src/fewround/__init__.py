"""Pooled generalized linear model fits over Parquet files that stay on their workers.

`Client` connects to a cluster. `describe`, `fit`, `terms` and `evaluate` work on a data frame,
without a cluster. Both kinds of fit are a `Fit`, which predicts, compares and writes reports.
`DeliveryWriter` writes a dataset's files, and the delivery that states them.
"""

import importlib

__all__ = [
    "Client",
    "ClientError",
    "CommitRefusedError",
    "DeliveryWriter",
    "Fit",
    "LastCopiesError",
    "RateChangeError",
    "RefusalError",
    "RunError",
    "describe",
    "evaluate",
    "fit",
    "terms",
    "vacuum_directory",
]
__version__ = "0.7.0.dev0"

# Modules that a command imports before its first request use this, since `typing` takes 5 ms.
TYPE_CHECKING = False

if TYPE_CHECKING:
    from fewround.client.client import Client
    from fewround.client.errors import ClientError, CommitRefusedError, LastCopiesError, RunError
    from fewround.client.fit import Fit, RateChangeError
    from fewround.errors import RefusalError
    from fewround.notebook.functions import describe, evaluate, fit, terms
    from fewround.producer.vacuum import vacuum_directory
    from fewround.producer.writer import DeliveryWriter

_MODULES = {
    "Client": "fewround.client.client",
    "ClientError": "fewround.client.errors",
    "CommitRefusedError": "fewround.client.errors",
    "DeliveryWriter": "fewround.producer.writer",
    "vacuum_directory": "fewround.producer.vacuum",
    "Fit": "fewround.client.fit",
    "LastCopiesError": "fewround.client.errors",
    "RateChangeError": "fewround.client.fit",
    "RefusalError": "fewround.errors",
    "RunError": "fewround.client.errors",
    "describe": "fewround.notebook.functions",
    "terms": "fewround.notebook.functions",
    "evaluate": "fewround.notebook.functions",
    "fit": "fewround.notebook.functions",
}


def __getattr__(name: str) -> object:
    """Import a public name on first use."""
    if name not in _MODULES:
        raise AttributeError(f"module 'fewround' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULES[name]), name)


def __dir__() -> list[str]:
    return [*__all__, "__version__"]
