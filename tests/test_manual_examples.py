"""The comparison of an example's output with its page accepts only what varies between runs."""

import pytest

from tests.support.manual import Example, describe_difference, is_same_line

OUTPUT = "Intercept  -2.58874\n500,000 rows\nJob 717ee861485fb21f took 1 round and 0.12 s\n"


@pytest.mark.parametrize(
    "shown_output",
    [
        "Intercept -2.589\n500,000 rows\nJob e18e4d1674ccc8a1 took 2 rounds and 3.40 s\n",
        "...\n500,000 rows\n...\n",
    ],
)
def test_equivalent_output_has_no_difference(shown_output):
    assert describe_difference(Example("page.md", "true\n", shown_output, OUTPUT)) == ""


@pytest.mark.parametrize(
    "shown_output",
    [
        OUTPUT.replace("-2.58874", "-2.70000"),
        OUTPUT.replace("-2.58874", "2.58874"),
        OUTPUT.replace("500,000", "500,001"),
        OUTPUT.replace("500,000 rows\n", ""),
        OUTPUT + "500,000 rows\n",
        "...\n400,000 rows\n",
    ],
)
def test_other_output_is_a_difference(shown_output):
    assert "page.md" in describe_difference(Example("page.md", "true\n", shown_output, OUTPUT))


@pytest.mark.parametrize(
    ("number", "is_same"), [("3.6e-12", True), ("0", True), ("0.5", False), ("1", False)]
)
def test_rounding_error_equals_zero(number, is_same):
    zero_line, line = "the deviance within 0.", f"the deviance within {number}."
    assert is_same_line(zero_line, line) == is_same_line(line, zero_line) == is_same
