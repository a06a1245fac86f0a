"""The API's validation errors, reworded for users who wrote options instead of a JSON body."""

import re

_PREFIX = "Invalid request body: "
_REPLACEMENTS = (
    (
        r"`str` matching regex .*\{0,127\}.*",  # DatasetName
        "at most 128 letters, digits, '_', '.' and '-', and begin with a letter or digit",
    ),
    ("of length >= 1", "that is not empty"),
    ("of length <= (.*)", r"of at most \1 characters"),
    (">=", "of at least"),
    ("<=", "of at most"),
    (r" \| null", ""),
    ("`str`", "text"),
    ("`int`", "an integer"),
    ("`float`", "a number"),
    ("`bool`", "true or false"),
    ("`array`", "a list"),
    ("`object`", "an object"),
    (", got", ", not"),
)


def reword_validation_error(message: str) -> str:
    """Return a sentence such as "tolerance must be a number of at most 1.0.", or `message`."""
    problem, _, path = message.removeprefix(_PREFIX).partition(" - at `$")
    field = path.removesuffix("`").rpartition(".")[2]
    if not (message.startswith(_PREFIX) and field and problem.startswith("Expected ")):
        return message
    expectation = problem.removeprefix("Expected ")
    for pattern, replacement in _REPLACEMENTS:
        expectation = re.sub(pattern, replacement, expectation)
    return f"{field} must be {expectation}."
