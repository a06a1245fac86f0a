"""The text of a scoring job's result."""

from fewround.client.text import format_table
from fewround.protocol.outputs import ScoringResult

_MAXIMUM_WORKER_COUNT = 20


def format_scoring(result: ScoringResult) -> str:
    rows = [
        [x.worker, x.directory, f"{len(x.files):,}", f"{sum(f.row_count for f in x.files):,}"]
        for x in result.outputs[:_MAXIMUM_WORKER_COUNT]
    ]
    lines = [
        f"Job {result.job_id} wrote {result.row_count:,} rows of snapshot"
        f" {result.manifest.snapshot} to the output {result.output_dataset}.",
        f"Columns: {', '.join(result.columns)}",
        format_table(["Worker", "Directory", "Files", "Rows"], rows, 2),
    ]
    if (count := len(result.outputs) - len(rows)) > 0:
        lines.append(f"--json also lists the other {count:,} workers.")
    for counts, cause in (
        (result.fallback_row_counts, "used the fallback, the latest period or the average level"),
        (result.default_row_counts, "with an unlisted key used the default"),
        (result.extrapolated_row_counts, "outside the fitted range"),
    ):
        lines += [f"{x}: {n:,} {'row' if n == 1 else 'rows'} {cause}." for x, n in counts.items()]
    return "\n".join(lines)
