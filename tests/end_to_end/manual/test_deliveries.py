"""The examples of docs/deliveries.md and docs/history.md run, and print what the pages show."""

from tests.support.manual import check_examples


def test_a_producer_and_an_audit(tmp_path):
    check_examples(["deliveries.md", "history.md"], tmp_path)
    for directory in (tmp_path / "export/claims", tmp_path / "data/worker-2/claims"):
        months = sorted(path.parent.relative_to(directory) for path in directory.rglob("*.parquet"))
        assert list(map(str, months)) == ["month=2030-01", "month=2030-02", "month=2030-03"]
