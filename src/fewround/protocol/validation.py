"""msgspec's validation errors, reworded for users who know neither Python types nor JSONPath."""

import re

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


def describe_validation_error(error: Exception) -> str:
    """Return a sentence such as "options.tolerance must be a number of at most 1.0."."""
    problem, _, path = str(error).partition(" - at `$")
    field = path.removesuffix("`").removeprefix(".")
    if not (field and problem.startswith("Expected ")):
        return f"Invalid {field or 'request'}: {problem}."
    expectation = problem.removeprefix("Expected ")
    for pattern, replacement in _REPLACEMENTS:
        expectation = re.sub(pattern, replacement, expectation)
    return f"{field} must be {expectation}."
