"""tests/README.md names every check of the history checker, and only checks that exist."""

import re
from pathlib import Path

from tests.history.checker import CHECKS
from tests.history.nightly.checks import CHECKS as NIGHTLY_CHECKS
from tests.history.scoring import CHECKS as SCORING_CHECKS
from tests.history.shared.checks import CHECKS as SHARED_CHECKS

TESTS_DIRECTORY = Path(__file__).parents[1]
PAGE = (TESTS_DIRECTORY / "README.md").read_text()


def test_page_names_exactly_the_checks_of_the_checker():
    names = {check.__name__ for check in CHECKS + NIGHTLY_CHECKS + SCORING_CHECKS + SHARED_CHECKS}
    assert set(re.findall(r"`(check_\w+)`", PAGE)) == names


def test_every_named_test_file_exists():
    paths = set(re.findall(r"`(\w+/(?:test_\w+\.py)?)`", PAGE)) - {"tests/"}
    assert paths
    assert {path for path in paths if not (TESTS_DIRECTORY / path).exists()} == set()
