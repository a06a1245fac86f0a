"""Errors of the coordinator's API."""

STATUS_CODES = {
    "invalid_request": 400,
    "unauthorized": 401,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "last_copies": 409,
    "missing_upload": 409,
    "incompatible_protocol": 426,
    "too_many_jobs": 429,
    "internal_error": 500,
    "not_leader": 503,
    "starting": 503,
    "store_behind": 503,
    "store_unavailable": 503,
    "too_few_workers": 503,
    "store_full": 507,
}
LEADERSHIP_CODES = ("not_leader", "store_behind", "starting")  # the coordinator does not serve


class ApiError(Exception):
    """A request that the coordinator does not serve."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code
        self.status_code = STATUS_CODES[code]


class JobFailedError(Exception):
    """A job ended for a cause other than its model or data."""
