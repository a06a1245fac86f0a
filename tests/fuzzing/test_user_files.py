"""A damaged model, configuration, file list, CSV file or result gives a value or a message."""

import contextlib
import json
import random

import msgspec
import pytest

import fewround
from fewround import ClientError, Fit, RefusalError
from fewround.cli.arguments import UsageError
from fewround.cli.fit_command import MODEL_PARSERS
from fewround.cli.input_files import read_file_list, read_model_file
from fewround.cli.node_commands import load_coordinator_configuration
from fewround.coordinator.access.tokens import authenticate_client
from fewround.protocol.specification import ModelSpecification
from fewround.tabular.csv_cells import CsvFormat
from fewround.tabular.table_files import read_table
from tests.support.combinations import RICH_MODELS, create_rows, refit_on_sources, verify_on_frame
from tests.support.fixtures import FORMAT_3
from tests.support.fuzzing import damage_document, draw_edits, mutate_text, scale_count
from tests.support.rows import create_source

FRAGMENTS = [
    *map(str.encode, [*"\"'[]{}=.,;:/#\\\n\r\t\0 eT-+_09%€", "", "auto", "inf", "31", "9" * 30]),
    *(b"\xff", b" " * 50_000),
]
MODEL_TEXT = b"""formula = "y ~ t"
shape = "auto"
alpha = [0.1, 1e-3]
l1_ratio = 0.5
folds = 5
covariance = "robust"
[terms]
t = "bs(x, df=4)"
"""
CSV_COLUMNS = [
    ["31/12/2024", "01/02/2024", "29/02/2024"],
    ["12/31/2024 1:30 PM", "2/1/2024 12:00 AM", ""],
    ["31.12.2024 13:30", "01.02.2024 00:00", "1.1.1900 9:05"],
    ["2024-12-31T13:30:00+01:00", "2024-02-01T00:00:00Z", "2024-02-01T00:00:00.5Z"],
    ["31-Dec-2024", "01-Feb-24", "2024-02-01"],
    ["1.234,5", "0,25", "-3"],
    ["1,234.5", "1e3", "12%"],
]


def test_damaged_model_file_gives_a_model_or_a_usage_error(tmp_path):
    generator, accepted_count = random.Random(0), 0
    for _ in range(scale_count(1500)):
        (tmp_path / "model").write_bytes(mutate_text(MODEL_TEXT, FRAGMENTS, generator))
        with contextlib.suppress(UsageError, msgspec.ValidationError):
            msgspec.convert(read_model_file(tmp_path / "model", MODEL_PARSERS), ModelSpecification)
            accepted_count += 1
    assert accepted_count > scale_count(30)


def test_damaged_file_list_gives_paths_or_a_usage_error(tmp_path):
    generator, text = random.Random(0), f"{'0f' * 16}  w0:a b.parquet\nc,{'1e' * 16}\n".encode()
    for _ in range(scale_count(500)):
        (tmp_path / "list").write_bytes(mutate_text(text, FRAGMENTS, generator))
        with contextlib.suppress(UsageError):
            files = read_file_list(tmp_path / "list", may_be_empty=generator.random() < 0.5)
            assert {len(value) for value in files.values() if value} <= {32}


def test_damaged_token_list_gives_no_further_rights_and_no_error_quotes_a_token(tmp_path):
    generator, path, accepted_count = random.Random(0), tmp_path / "coordinator.toml", 0
    settings = b'name = "a"\nhost = "localhost"\nport = 1\nstate_directory = "."\n'
    settings += b'client_tokens = ["client"]\nworker_tokens = ["worker"]\n'
    token = "0f" * 32
    text = f'named_tokens = [{{name = "bob", role = "read", token = "{token}"}}]\n'.encode()
    misplaced = text.replace(b"read", token.encode())
    for index in range(scale_count(500)):
        path.write_bytes(
            settings + (mutate_text(text, FRAGMENTS, generator) if index else misplaced)
        )
        try:
            configuration = load_coordinator_configuration(path)
        except UsageError as error:
            assert token[:16] not in str(error)
            continue
        for named in configuration.named_tokens:
            assert (
                authenticate_client(f"Bearer {named.token}".encode(), configuration).role == "read"
            )
            accepted_count += 1
    assert accepted_count > scale_count(20)


def test_damaged_dates_and_numbers_give_every_row_or_a_refusal(tmp_path):
    generator, path = random.Random(0), tmp_path / "rows.csv"
    formats = [(), (), ("%d/%m/%Y",), ("%d.%m.%Y %H:%M", "%Y"), ("%",), ("%Q%z",), ("%d%d",), ("",)]
    fragments = [item for item in FRAGMENTS if item not in (b"\n", b"\r", b'"', b";")]
    for _ in range(scale_count(400)):
        cells = list(map(str.encode, generator.choice(CSV_COLUMNS)))
        index = generator.randrange(len(cells))
        cells[index] = mutate_text(cells[index], fragments, generator)
        path.write_bytes(b"key;value\n" + b"".join(b"k;%s\n" % cell for cell in cells))
        csv_format = CsvFormat(
            date_formats=generator.choice(formats), decimal_mark=generator.choice([None, ",", "."])
        )
        with contextlib.suppress(RefusalError):
            assert read_table(path, csv_format).num_rows == len(cells)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(("formula", "options"), RICH_MODELS)
@pytest.mark.parametrize("is_refit", [False, True])
def test_damaged_result_gives_figures_or_a_message(formula, options, is_refit):
    rows, failures = create_rows(600), []
    original = fewround.fit(rows, formula, **options)
    original = refit_on_sources(original, [create_source(rows)]) if is_refit else original
    for path, value in draw_edits(original.document, 40, random.Random(is_refit)):
        content = json.dumps(damage_document(original.document, path, value)).encode()
        for use in (
            lambda fit: (fit.summary(), fit.folds, fit.path, fit.verify(), fit.predict(rows)),
            lambda fit: (fit.get_rating_tables(per_value=True), fit.render_report()),
            lambda fit: (fit.render_comparison(original), original.compare(fit)),
            lambda fit: refit_on_sources(fit, [create_source(rows)]),
            lambda fit: verify_on_frame(fit, rows),
        ):
            try:
                use(Fit(content))
            except (ClientError, RefusalError):
                pass
            except Exception as error:
                failures.append((path, value, error))
    assert failures == []


def test_damaged_compact_result_gives_figures_or_a_message():
    original, failures = Fit.load(FORMAT_3 / "expected/night-compact.json"), []
    fields = {key: original.document[key] for key in ("manifest", "changes")}
    for path, value in draw_edits(fields, 60, random.Random(0)):
        content = json.dumps(damage_document(original.document, path, value)).encode()
        for use in (
            lambda fit: (fit.summary(), fit.verify(), fit.render_report()),
            lambda fit: (fit.render_comparison(original), original.compare(fit)),
        ):
            try:
                use(Fit(content))
            except ClientError:
                pass
            except Exception as error:
                failures.append((path, value, error))
    assert failures == []


@pytest.mark.parametrize(
    ("model_index", "path", "value"),
    [
        (0, ("row_count",), 0),
        (1, ("cross_validation", "path", 1, "coefficients"), [0]),
        (2, ("model", "shape"), "auto"),
        (2, ("model", "shape"), None),
    ],
)
def test_inconsistent_result_is_rejected(model_index, path, value):
    formula, options = RICH_MODELS[model_index]
    document = fewround.fit(create_rows(600), formula, **options).document
    with pytest.raises(ClientError, match="damaged"):
        Fit(damage_document(document, path, value))
