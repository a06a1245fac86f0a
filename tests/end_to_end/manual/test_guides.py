"""The examples of the README and of the guides run, and print what the pages show.

A guide whose results are also compared with a reference has its test beside that feature's.
"""

from fewround import Fit
from tests.support.manual import check_examples


def test_readme_publishes_a_night(tmp_path):
    check_examples(["../README.md"], tmp_path)
    assert Fit.load(tmp_path / "fits/frequency/2030-01-31.json").nobs == 1_000_000
    assert "Complete and verified" in (tmp_path / "report.html").read_text()


def test_guides_on_the_trial_cluster(tmp_path):
    """The backup counts the datasets, so it is early. The refit adds rows, so it is last."""
    check_examples(
        [
            *("local-cluster.md", "monitoring.md", "store.md"),
            *("commands.md", "python.md", "http-api.md", "formulas.md"),
            *("covariance.md", "csv.md"),
            *("datasets.md", "repeated-rows.md", "column-types.md", "delta.md"),
            *("penalties.md", "selection.md", "review.md", "refit.md"),
        ],
        tmp_path,
    )
    assert Fit.load(tmp_path / "young.json").result.model.where == "vehicle_age < 10"


def test_guide_to_zones(tmp_path):
    check_examples(["zones.md"], tmp_path)


def test_guides_to_a_deployment(tmp_path):
    check_examples(["deployment.md", "access.md"], tmp_path)
