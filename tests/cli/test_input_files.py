"""Model files and file lists, as editors save them and as users mistype them."""

import random

import msgspec
import pytest

from fewround.cli.arguments import UsageError
from fewround.cli.fit_command import MODEL_OPTIONS, MODEL_PARSERS
from fewround.cli.input_files import read_file_list, read_model_file
from fewround.protocol.specification import ModelSpecification
from tests.support.fuzzing import scale_count

MODEL_TEXT = 'formula = "claims ~ C(région)"\nfamily = "tweedie"\npower = 1.5\n'
MODEL = {"formula": "claims ~ C(région)", "family": "tweedie", "power": 1.5}
HASH = "0123456789abcdef" * 2


@pytest.fixture
def write_file(tmp_path):
    def write(content):
        (tmp_path / "input").write_bytes(content.encode() if isinstance(content, str) else content)
        return str(tmp_path / "input")

    return write


def test_options_cover_the_whole_specification():
    assert {*MODEL_OPTIONS, "terms", "attachments"} == set(ModelSpecification.__struct_fields__)


@pytest.mark.parametrize(
    "text",
    [MODEL_TEXT, "\ufeff" + MODEL_TEXT, *(MODEL_TEXT.replace("\n", end) for end in ("\r\n", "\r"))],
)
def test_model_file_variants_give_the_same_model(write_file, text):
    assert read_model_file(write_file(text), MODEL_PARSERS) == MODEL


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ('exposur = "years"', "Did you mean 'exposure'"),
        ('Formula = "y ~ x"', "Did you mean 'formula'"),
        ('[model]\nformula = "y ~ x"', r"Remove the header \[model\]"),
        ("formula = y ~ x", "not valid TOML.*line 1"),
        ('power = "1,5"', "power: expected a finite number"),
        ("power = nan", "power: expected a finite number"),
        ("power = true", "power: expected a finite number"),
        ("weights = 2020-01-01", "weights must be text"),
        ("formula = " + "[" * 5000, "not valid TOML"),
        ("a . 'b'.\"c\"." * 1000 + "d = 1", "many dots"),
        (MODEL_TEXT.encode("utf-16"), "not UTF-8"),
        ("formula = “y ~ x”", "typographic quotation marks"),
        ('formula =\xa0"y ~ x"', "no-break spaces"),
    ],
    ids=range(13),
)
def test_model_file_error_names_its_cause(write_file, content, expected):
    with pytest.raises(UsageError, match=expected):
        read_model_file(write_file(content), MODEL_PARSERS)


def test_mutated_model_file_is_valid_or_a_usage_error(write_file):
    generator = random.Random(1)
    fragments = [*map(str.encode, "\"'[]{}=.,#\\\n\r\t\0 e-_9"), b"\xff", b"inf", b"9" * 5000]
    fragments += [b"'''", b"\\ud800", b"shape = 2\n", b"where.x = 1\n", b"12:00:00"]
    accepted_count = 0
    for _ in range(scale_count(3000)):
        content = bytearray(MODEL_TEXT.encode())
        for _ in range(generator.randint(1, 3)):
            index = generator.randrange(len(content))
            content[index : index + generator.randint(0, 4)] = generator.choice(fragments)
        try:
            model = read_model_file(write_file(bytes(content)), MODEL_PARSERS)
        except UsageError:
            continue
        msgspec.json.decode(msgspec.json.encode({"formula": ""} | model), type=ModelSpecification)
        accepted_count += 1
    assert scale_count(100) < accepted_count < scale_count(2900)


@pytest.mark.parametrize(
    "text",
    [
        f"year=1/a b.parquet\nc.parquet {HASH}\n",
        f"\ufeff./year=1/a b.parquet \r\n\r\n./c.parquet\t{HASH.upper()}",
        f"{HASH}  c.parquet\nyear=1/a b.parquet\nyear=1/a b.parquet\n",
        f"year=1/a b.parquet\rc.parquet, {HASH}\r",
        f'"year=1/a b.parquet",""\r\n,\r\n"c.parquet","{HASH}"\r\n',
        f"year=1/a b.parquet;;\nc.parquet;{HASH};\n",
    ],
)
def test_file_list_variants_give_the_same_paths(write_file, text):
    assert read_file_list(write_file(text)) == {"year=1/a b.parquet": None, "c.parquet": HASH}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (" \n\n", "lists no path"),
        (f"a\n{HASH}{HASH}  b\n", "line 2: expected the hash of 32 digits"),
        (f"a {HASH}\na {HASH[::-1]}\n", "line 2: a has a second hash"),
    ],
)
def test_file_list_error_names_its_cause(write_file, text, expected):
    with pytest.raises(UsageError, match=expected):
        read_file_list(write_file(text))


@pytest.mark.parametrize(
    ("operands", "line", "expected"),
    [
        ("where(age < 25, 1, 0)", 'where = "year > 2021"', "where is an option"),
        ("I(exposure < 0.25)", 'exposure = "exposure"', "exposure is an option"),
        ("offset(discount)", 'offset = "loading"', "offset is an option"),
        ("cluster", 'cluster = "policy_id"', "cluster is an option"),
        ("power", "power = 1.5", "power is an option"),
        ("log(weight)", 'weight = "claim_count"', "Did you mean 'weights'"),
        ("group(x, {')': ['a']}, zone)", 'zone = "C(region)"', "not a whole operand"),
    ],
)
def test_line_below_terms_is_never_ignored(write_file, operands, line, expected):
    with pytest.raises(UsageError, match=expected):
        read_model_file(write_file(f'formula = "y ~ {operands}"\n[terms]\n{line}'), MODEL_PARSERS)


@pytest.mark.parametrize("formula", ["y ~ log(x) + (a + power)**2", "y ~ a:`power`", "power ~ 1"])
def test_term_may_have_the_name_of_a_numeric_option(write_file, formula):
    terms, expected = '[terms]\npower = "log(kilowatts)"', {"power": "log(kilowatts)"}
    path = write_file(f'formula = "{formula}"\n{terms}')
    assert read_model_file(path, MODEL_PARSERS)["terms"] == expected
    assert read_model_file(write_file(terms), MODEL_PARSERS, formula)["terms"] == expected
