"""The vectorized marking of quoted cells agrees with the general one."""

import random

from fewround.tabular import csv_quotes


def test_plain_cells_are_marked_as_by_the_general_loop(monkeypatch):
    generator, marked = random.Random(0), {}
    monkeypatch.setattr(csv_quotes, "_CHUNK_BYTES", 4)
    for _ in range(20_000):
        parts = generator.choices(['"', '"a"', '""', ",", ",", "\n", " ", "a"], k=7)
        content = "".join(parts).encode()
        marked[content] = csv_quotes._mark_plain_cells(content, ",")
    monkeypatch.setattr(csv_quotes, "_mark_plain_cells", lambda *_: None)
    plain = {content: result for content, result in marked.items() if result is not None}
    assert sum(b'"' in content for content in plain) > 1_000
    for content, result in plain.items():
        assert result == csv_quotes.mark_quoted_cells(content, ",", 2, 1)
