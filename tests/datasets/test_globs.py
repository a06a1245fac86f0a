"""The names that a glob matches."""

import glob

import pytest

from fewround.datasets.globs import list_unmatched_globs, match_globs


@pytest.mark.parametrize("label", ["[17, 25]", "(17, 25]", "[17, 25)", "[a b]/age=[17, 25)"])
def test_brackets_of_a_label_match_only_themselves(label):
    globs, path = [f"band={label}/*"], f"band={label}/part-0.parquet"
    assert match_globs(globs, [path])
    assert not match_globs(globs, [f"band={x}/part-0.parquet" for x in ("[26, 35]", "7", "77")])
    assert list_unmatched_globs(globs, [path]) == []


def test_brackets_match_as_a_character_class():
    assert [match_globs(["part-[12]"], [f"part-{x}"]) for x in range(3)] == [False, True, True]
    assert match_globs(["month=0[1,2]/*"], ["month=02/part-0.parquet"])
    assert match_globs(["band=[[]17, 25[]]/*"], ["band=[17, 25]/part-0.parquet"])
    assert match_globs(["month=[1-3]/*"], ["month=2/part-0.parquet"])
    assert match_globs(["month=2030-0[1-3]/*"], ["month=2030-02/part-0.parquet"])


def test_escaped_label_matches():
    assert match_globs([f"band={glob.escape('[17, 25]*')}/*"], ["band=[17, 25]*/part-0.parquet"])
