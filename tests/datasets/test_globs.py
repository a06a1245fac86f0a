"""The names that a glob matches."""

import pytest

from fewround.datasets.globs import list_unmatched_globs, match_globs


@pytest.mark.parametrize("label", ["[17, 25]", "(17, 25]", "[17, 25)", "[a]/age=[17, 25)"])
def test_brackets_match_themselves(label):
    globs, path = [f"band={label}/*"], f"band={label}/part-0.parquet"
    assert match_globs(globs, [path])
    assert not match_globs(globs, ["band=[26, 35]/part-0.parquet"])
    assert list_unmatched_globs(globs, [path]) == []


def test_brackets_match_as_a_character_class():
    assert [match_globs(["part-[12]"], [f"part-{x}"]) for x in range(3)] == [False, True, True]
