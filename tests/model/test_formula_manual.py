"""The examples in docs/formulas.md bind to data."""

import re
import tomllib
from pathlib import Path

import numpy as np
import pytest

from tests.support.designs import bind_tables, create_table

MANUAL = (Path(__file__).parents[2] / "docs" / "formulas.md").read_text()


def list_examples(header):
    """Return the code in the first column of the tables whose first heading is `header`."""
    tables = re.findall(rf"^\| {header} \|.*\n.*\n((?:\|.*\n)+)", MANUAL, re.MULTILINE)
    cells = [line.split(" | ")[0] for table in tables for line in table.splitlines()]
    return [match[2].strip() for cell in cells for match in re.finditer(r"(``?)(.+?)\1(?!`)", cell)]


def create_policies(row_count=400):
    generator = np.random.default_rng(0)
    return create_table(
        claims=generator.poisson(1, row_count),
        amount=generator.gamma(2, 100, row_count),
        years=generator.uniform(0.1, 1, row_count),
        region=generator.choice(["A", "B", "C", "Other"], row_count),
        fuel=generator.choice(["petrol", "diesel"], row_count),
        power=generator.integers(4, 9, row_count),
        density=generator.integers(1, 9000, row_count),
        bonus=generator.integers(40, 200, row_count),
        driver_age=generator.integers(18, 90, row_count),
        accident_year=generator.integers(2018, 2025, row_count),
        start=np.datetime64("2020-01-01") + generator.integers(0, 900, row_count),
        month=generator.choice(["2024-01", "2024-07"], row_count),
        renewal=generator.choice(["07/24", "01/25"], row_count),
        month_number=generator.integers(1, 13, row_count),
        postcode=generator.choice(["E1", "N1"], row_count),
        policy_id=np.arange(row_count),
        **{"sales channel": generator.choice(["web", "broker"], row_count)},
    )


def test_model_file():
    model = tomllib.loads(re.search(r"```toml\n(.*?)```", MANUAL, re.DOTALL)[1])
    assert (
        len(bind_tables(model.pop("formula"), create_policies(), **model).design.parameter_names)
        == 11
    )


def test_model_file_with_named_terms():
    model = tomllib.loads(re.findall(r"```toml\n(.*?)```", MANUAL, re.DOTALL)[1])
    names = bind_tables(model.pop("formula"), create_policies(), **model).design.parameter_names
    assert {"driver[1]", "fuel[T.petrol]:driver[1]"} < set(names)


@pytest.mark.parametrize("term", list_examples("Term"))
def test_term(term):
    design = bind_tables(f"claims ~ {term}", create_policies()).design
    assert len(design.parameter_names) > 1 or design.roles.offset


@pytest.mark.parametrize("where", list_examples("Condition"))
def test_condition(where):
    assert bind_tables("claims ~ 1", create_policies(), where=where).selected_row_count > 0
