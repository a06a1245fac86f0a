"""msgspec's validation errors, reworded for users who wrote options or TOML instead of JSON."""

import re

_API_PREFIX = "Invalid request body: "
_REPLACEMENTS = (
    (
        r"`str` matching regex .*\{0,127\}.*",  # DatasetName
        "at most 128 letters, digits, '_', '.' and '-', and begin with a letter or digit",
    ),
    (r"`str` matching regex .*\[!-~\].*", "printable ASCII text without spaces"),  # Token
    ("of length >= 1", "that is not empty"),
    ("of length <= (.*)", r"of at most \1 characters"),
    (">=", "of at least"),
    ("<=", "of at most"),
    (" > ", " above "),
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
    problem, _, path = message.removeprefix(_API_PREFIX).partition(" - at `$")
    field = path.removesuffix("`").rpartition(".")[2]
    if not (field and problem.startswith("Expected ")):
        return message
    return f"{field} must be {reword_expectation(problem)}."


def reword_expectation(problem: str) -> str:
    """Turn "Expected `int` >= 1" into "an integer of at least 1"."""
    expectation = problem.removeprefix("Expected ")
    for pattern, replacement in _REPLACEMENTS:
        expectation = re.sub(pattern, replacement, expectation)
    return expectation
