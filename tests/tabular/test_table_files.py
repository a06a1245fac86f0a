import datetime
import gzip

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.errors import RefusalError
from fewround.tabular.table_files import CsvFormat, read_table

CLEAN = "region,code,value,count\nNA,01,1234.5,0\nÎle,10,-0.25,2\n"
EXPECTED = pa.table(
    {"region": ["NA", "Île"], "code": ["01", "10"], "value": [1234.5, -0.25], "count": [0, 2]}
)


@pytest.fixture
def read_text(tmp_path):
    def read_content(content, **options):
        path = tmp_path / "rows.csv"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return read_table(path, CsvFormat(**options))

    return read_content


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        CLEAN.rstrip(),
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.replace(",", "\t"),
        CLEAN.replace(",", " , "),
        "sep=:\r\n" + CLEAN.replace(",", ":"),
        CLEAN.replace("\n", ",,\n"),
        "\n,,,\n" + CLEAN + "\n,,,\n \n",
        CLEAN.replace(",", ";").replace(".", ","),
        CLEAN.replace(",", ";").replace(".", ",").replace("1234", "1.234"),
        CLEAN.replace("1234.5", '"1,234.5"'),
        CLEAN.replace("1234.5", "+1.2345E3").replace("-", "\u2212"),
    ],
)
def test_ordinary_variant_equals_the_clean_file(read_text, text):
    assert read_text(text) == EXPECTED


def test_options_read_other_forms(read_text):
    assert read_text(CLEAN.encode("utf-16"), encoding="utf-16") == EXPECTED
    assert read_text("Claims, 2026\n" + CLEAN, skipped_line_count=1) == EXPECTED
    assert read_text(CLEAN.replace(",", ":"), delimiter=":") == EXPECTED
    assert read_text("a;b\n1.234;1\n", decimal_mark=",")["a"].to_pylist() == [1234]
    assert read_text("a\n1\n2\n3+\n", text_columns=["a"])["a"].to_pylist() == ["1", "2", "3+"]


def test_columns_outside_typed_columns_stay_text(read_text):
    table = read_text("a,b,c\n1.50,1.50,31/12/2024\n2,NA,\n", typed_columns=["a", "absent"])
    assert table.to_pydict() == {"a": [1.5, 2], "b": ["1.50", "NA"], "c": ["31/12/2024", None]}


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["1", "NA", ""], [1, None, None]),
        (["NA", "null", ""], ["NA", "null", None]),
        (["EU", "NA", "None"], ["EU", "NA", "None"]),
        (["1"] * 20_000 + ["1.5"], [1.0] * 20_000 + [1.5]),
        (["10"] * 20_000 + ["01"], ["10"] * 20_000 + ["01"]),
        (["12345678901234567890123"], ["12345678901234567890123"]),
        (["9007199254740993"], [9007199254740993]),
        (["TRUE", "false"], [True, False]),
        (["2024/02/01"], [datetime.date(2024, 2, 1)]),
        (["0x10", "1_0"], ["0x10", "1_0"]),
    ],
    ids=range(10),
)
def test_type_comes_from_all_cells(read_text, cells, expected):
    text = "key,x\n" + "".join(f"k,{cell}\n" for cell in cells)
    assert read_text(text).select(["x"]) == pa.table({"x": expected})


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "no header"),
        (CLEAN.encode("cp1252"), "--encoding"),
        (CLEAN.encode("utf-16-le"), "--encoding"),
        ("Claims\n" + CLEAN, "--skip-lines"),
        ("Claims,,,\n" + CLEAN, "--skip-lines"),
        (CLEAN + "South,02\n", "row 4 has 2 fields"),
        (CLEAN + "Total,,1234.25,2\n", "'Total'"),
        (CLEAN + "South,02,#DIV/0!,1\n", "'#DIV/0!' in row 4"),
        (CLEAN + 'South,02,"1,5",1\n', "'1,5' in row 4"),
        ("a\n5%\n7%\n", "'5%' in row 2"),
        ("a;b\n1.234;1\n", "--decimal"),
        ('a,b\n"1,234",1\n', "--decimal"),
        ("a\n01/02/2024\n", "YYYY-MM-DD"),
        ("a,b,a\n1,2,3\n", "'a' occurs more than once"),
        ('a,b\n1,"x\n2,y\n3,z\n', "quotation mark"),
        (b"PAR1\x15\x04truncated", "Parquet"),
    ],
)
def test_ambiguous_file_is_refused_with_its_cause(read_text, content, message):
    with pytest.raises(RefusalError, match=message):
        read_text(content)


def test_format_is_recognized_by_content(tmp_path):
    pq.write_table(EXPECTED, tmp_path / "rows.csv")
    (tmp_path / "rows.csv.gz").write_bytes(gzip.compress(CLEAN.encode()))
    assert read_table(tmp_path / "rows.csv") == read_table(tmp_path / "rows.csv.gz") == EXPECTED
