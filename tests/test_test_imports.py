"""No module imports a test module, so each can be moved, split or deleted by itself."""

import ast
import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]


def list_imported_test_modules(source):
    names = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import | ast.ImportFrom):
            package = getattr(node, "module", None) or ""
            names += [f"{package}.{alias.name}".strip(".") for alias in node.names]
    return [name for name in names if re.match(r"(tests\.(\w+\.)*)?test_", name)]


@pytest.mark.parametrize(
    "source",
    [
        "import tests.model.test_terms",
        "from tests.model.test_terms import create_frame",
        "from . import test_terms",
        "def load_frame():\n    from tests.model import test_terms as terms",
    ],
)
def test_each_form_of_import_is_found(source):
    assert len(list_imported_test_modules(source)) == 1


def test_no_module_imports_a_test_module():
    imports = {
        str(path.relative_to(ROOT)): names
        for directory in ("benchmarks", "experiments", "tests")
        for path in (ROOT / directory).rglob("*.py")
        if (names := list_imported_test_modules(path.read_text()))
    }
    assert imports == {}, "move what these modules share to tests/support"
