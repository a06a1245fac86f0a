import datetime
import gzip
import random
import tracemalloc
from argparse import ArgumentTypeError

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.cli.csv_arguments import parse_date_format
from fewround.errors import RefusalError
from fewround.tabular.csv_cells import CsvFormat
from fewround.tabular.csv_quotes import mark_quoted_cells
from fewround.tabular.table_files import read_table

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
        ("a\n01/02/2024\n", "--date-format"),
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


@pytest.mark.parametrize(
    "cells",
    [
        "12/25/2023|1/3/2024",
        "25/12/2023|03/01/2024",
        "25-12-2023|3-1-2024",
        "25.12.2023|03.01.2024",
        "25.12.23|03.01.24",
        "12/25/23|1/3/24",
        "12/25/2023 0:00|1/3/2024 12:00:00 AM",
        "25-Dec-23|03-Jan-24",
        "25DEC2023|03JAN2024",
        "December 25, 2023|Jan 3, 2024",
        "25 déc. 2023|3 janvier 2024",
        "25. Dezember 2023|3. Jan. 2024",
        "2023-12-25T00:00:00.000|2024-1-3",
    ],
)
def test_unambiguous_dates_are_dates(read_text, cells):
    text = "key;x\n" + "".join(f"k;{cell}\n" for cell in [*cells.split("|"), "", "NA"])
    expected = [datetime.date(2023, 12, 25), datetime.date(2024, 1, 3), None, None]
    assert read_text(text)["x"].to_pylist() == expected


@pytest.mark.parametrize(
    ("cell", "date_format", "expected"),
    [
        ("01/02/2024", "%d/%m/%Y", datetime.date(2024, 2, 1)),
        ("01/02/2024", "%m/%d/%Y", datetime.date(2024, 1, 2)),
        ("01.02.2024", "%m.%d.%Y", datetime.date(2024, 1, 2)),
        ("20240201", "%Y%m%d", datetime.date(2024, 2, 1)),
        ("01/02/2024 1:30 PM", "%d/%m/%Y", datetime.datetime(2024, 2, 1, 13, 30)),
        ("9999-12-31 23:59:59.25", "%d/%m/%Y", datetime.datetime(9999, 12, 31, 23, 59, 59, 250000)),
    ],
)
def test_date_format_settles_a_date(read_text, cell, date_format, expected):
    table = read_text(f"x,count\n{cell},7\n", date_formats=[date_format])
    assert table.to_pylist() == [{"x": expected, "count": 7}]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("x\n01/02/2024\n03/04/2024\n", "'01/02/2024' in row 2 of column 'x' is ambiguous"),
        ("x\n24-01-13\n", "is ambiguous"),
        ("x\n25/12/2023\n26/12/2023\n12/27/2023\n", "'12/27/2023' in row 4"),
        ("x\n28.02.2023\n01.03.2023\n29.02.2023\n", "'29.02.2023' in row 4"),
        ("x\n2024-01-01\n2024-01-02\noffen\n", "'offen' in row 4"),
        ("x\n25-Dec-55\n", "no century"),
        ("x\tclaims\n12.500\t0\n950\t1\n", "'12.500' in row 2.*--decimal"),
        ("tariff;x\n1.2;12.500\n2.1;950\n", "'12.500' in row 2.*--decimal"),
        ("month;x\n10.2024;1,250\n", "'1,250' in row 2.*--decimal"),
        ('covers,x\n"1,2",1.125\n', "'1.125' in row 2.*--decimal"),
        ("tariff;x\n1.2;0,5\n", "decimal point, but '0,5'"),
        ("x\n" + "k. A.\n" * 9 + "12\n13.5\n", "'k. A.' in row 2"),
        ("x\n" + "-\n" * 9 + "12\n", "'-' in row 2"),
        ("region;years;claims\nNord;10,5;1\nSud;20,5;3\n合計;31;4\n", "sum .* 'years', 'claims'"),
        ("id,x\n7,1.5\n8,2\nRazem,3.5\n", "sum .* 'x'"),
        ("age,power,x\n" + "40,5,0.33\n" * 30 + "40,5,9.9\n", "sum .* 'x'"),
    ],
)
def test_ambiguous_value_is_refused_with_its_cause(read_text, content, message):
    with pytest.raises(RefusalError, match=message):
        read_text(content)


def test_date_that_contradicts_the_date_format_is_refused(read_text):
    with pytest.raises(RefusalError, match=r"'12/25/2023' in row 2.*\(%d/%m/%Y\)"):
        read_text("x\n12/25/2023\n", date_formats=["%d/%m/%Y"])


@pytest.mark.parametrize("date_format", ["%Y%m%d", "%d%m%Y", "%y/%m/%d", "%Y-%m-%d", "%d/%m/%Y"])
@pytest.mark.parametrize(
    "cells", ["202411|202412", "1122024|2112024", "01-02-24|03-04-24", "25.12.23|01.02.24", "7|8"]
)
def test_date_format_leaves_a_column_of_another_format_as_it_is(read_text, date_format, cells):
    def read_column(**options):
        try:
            return read_text("x\n" + cells.replace("|", "\n"), **options)["x"].to_pylist()
        except RefusalError as error:
            return str(error)

    assert read_column(date_formats=[date_format]) == read_column()


def test_date_format_accepts_unpadded_fields_and_optional_times(read_text):
    table = read_text("x,y\n1/2/55,a\n03/04/24 13:30,b\n,c\n", date_formats=["%d/%m/%y"])
    expected = [datetime.datetime(2055, 2, 1), datetime.datetime(2024, 4, 3, 13, 30), None]
    assert table["x"].to_pylist() == expected


def test_named_date_format_applies_to_its_column_only(read_text):
    text = "start,end,policy\n01/02/2024,01/02/2024,20240105\n"
    with pytest.raises(RefusalError, match=r"ambiguous.*--date-format 'start=%d/%m/%Y'"):
        read_text(text, date_formats=["%d/%m/%Y", "%m/%d/%Y"])
    table = read_text(text, date_formats=["%d/%m/%Y"], column_date_formats={"end": "%m/%d/%Y"})
    dates = {"start": datetime.date(2024, 2, 1), "end": datetime.date(2024, 1, 2)}
    assert table.to_pylist() == [{**dates, "policy": 20240105}]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"date_formats": ["%Y%m%d"]}, "'20240231' in row 4"),
        ({"column_date_formats": {"x": "%Y%m%d"}}, "'20240231' in row 4"),
        ({"column_date_formats": {"x": "%d/%m/%Y"}}, "'20240105' in row 2"),
        ({"column_date_formats": {"y": "%Y%m%d"}}, "no column 'y'"),
    ],
)
def test_cell_without_the_stated_date_format_is_refused(read_text, options, message):
    with pytest.raises(RefusalError, match=message):
        read_text("x\n20240105\n20240106\n20240231\n", **options)


def test_look_alikes_are_not_refused(read_text):
    assert read_text("x,y\n1.125,1\n")["x"].to_pylist() == [1.125]
    assert read_text("x;y\n1.125;0,5\n")["x"].to_pylist() == [1125]
    assert read_text("x\n40-47-84\n1.2.10\n")["x"].type == pa.string()
    assert read_text("x\n1\nA\nB\n")["x"].type == pa.string()
    assert len(read_text("id,name\n1,a\n2,b\n3,c\n")) == 3
    assert len(read_text("area,claims\nA,1\nB,1\nA,2\n")) == 3
    assert len(read_text("area,claims\nA,1\nB,1\nC,2\n", keeps_last_row=True)) == 3
    assert read_text("a,b\n").column_names == ["a", "b"]


def test_cells_of_several_blocks_keep_their_rows(read_text, monkeypatch):
    monkeypatch.setattr("fewround.tabular.csv_cells.BLOCK_BYTES", 256)
    expected = pa.table({"x": range(1000), "label": [f"a\n{index % 7}" for index in range(1000)]})
    text = "".join(f'{row["x"]},"{row["label"]}"\n' for row in expected.to_pylist())
    assert read_text("x,label\n" + text) == expected
    with pytest.raises(RefusalError, match="quotation mark"):
        read_text('x,label\n1,"a\n' + "2,b\n" * 1000)


def create_subtotals(label, is_above=False):
    lines = ["region,class,claims"]
    for index, region in enumerate("ABC"):
        rows = [f"{region},c{number},{number + index}" for number in range(1, 7)]
        rows.insert(0 if is_above else 6, f"{region},{label},{21 + 6 * index}")
        lines += rows
    return "\n".join(lines)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ('a,b\n1,x\n2,"cut\n3,y\n4,"cut\n', "quotation mark in row 3, column 2"),
        ('a,b,c\n1,",x\n2,",y\n', "quotation mark in row 2, column 2"),
        ('a,b,c\n1,"x,0\n2,y,0\n3,17",0\n', "quotation mark in row 2, column 2"),
        ('a,"b\n1,2\n3,"x"\n', "quotation mark in row 1, column 2"),
        ('a,b\nx,y\n\ufeff"b",a\ny,x\n', "row 3 repeats the header"),
        ("x\n4.1\n4.2\n4.10\n", "'4.10' in row 4 .* equals '4.1' .*--text"),
        ("x\n1E2\n10E1\n", "'10E1' in row 3"),
        ("x\n1E2\n1E400\n", "'1E400' in row 3"),
        ("x\n0.5\n202400000000000001\n202400000000000002\n", "in row 4"),
        ("x\nTRUE\nFalse\n#VALUE!\n", "'#VALUE!' in row 4"),
        (create_subtotals("Total"), "'Total' in row 8"),
        (create_subtotals("Summe", is_above=True), "'Summe' in row 2"),
    ],
)
def test_file_that_would_lose_or_invent_values_is_refused(read_text, content, message):
    with pytest.raises(RefusalError, match=message):
        read_text(content, keeps_last_row=True)


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([' "North" ', '\t"a,""b"""'], ["North", 'a,"b"']),
        ([' "12"'], [12]),
        (['17" rim', '"Main St, 4\nBern"'], ['17" rim', "Main St, 4\nBern"]),
        (['"EU"', '"NA"', "NA"], ["EU", "NA", None]),
        (['"a,b"', "None"], ["a,b", "None"]),
        (["EU", r"\N"], ["EU", None]),
        (["5", "5.0", "5.00", "1e+05", "100000", ".5", "0.5"], [5, 5, 5, 1e5, 1e5, 0.5, 0.5]),
        (["202400000000000001.00", "7.00"], [202400000000000001, 7]),
        (["2024-12-31 23:59:59.9999999"], [datetime.datetime(2024, 12, 31, 23, 59, 59, 999999)]),
    ],
)
def test_cell_keeps_its_value(read_text, cells, expected):
    text = 'key, "x"\n' + "".join(f"k,{cell}\n" for cell in cells)
    assert read_text(text)["x"].to_pylist() == expected


def test_number_option_settles_codes(read_text):
    assert read_text("x\n4.1\n4.10\n", number_columns=["x"])["x"].to_pylist() == [4.1, 4.1]


def test_kept_label_total_is_an_observation(read_text):
    generator = random.Random(0)
    kinds = generator.choices(["Total", "Partial", ""], k=5000)
    text = "".join(f"{generator.randrange(4)},{kind}\n" for kind in [*kinds, "Total"])
    assert len(read_text("claims,loss\n" + text, kept_labels=["Total"])) == 5001


def test_date_format_keeps_the_utc_offset(read_text):
    table = read_text("x\n31/01/2024 23:30 -0500\n", date_formats=["%d/%m/%Y %H:%M %z"])
    assert table["x"].to_pylist() == ["2024-01-31 23:30:00-05:00"]


@pytest.mark.parametrize(
    ("invalid", "valid"), [("%Y-W%W", "%Y-W%W-%w"), ("%Y %H %p", "%Y %I %p %Z")]
)
def test_date_format_with_an_ignored_field_is_refused(invalid, valid):
    assert parse_date_format(valid) == ("", valid)
    with pytest.raises(ArgumentTypeError, match="needs"):
        parse_date_format(invalid)


def test_blank_rows_are_counted(tmp_path):
    (tmp_path / "a.csv").write_text("a,b\n1,x\n,\n\n2,y\n,\n")
    counts = []
    assert (len(read_table(tmp_path / "a.csv", None, counts.append)), counts) == (2, [2])


def test_multiline_cell_with_the_comma_count_of_a_row_is_read(read_text):
    address = "Flat 2, 10 High Street\nLeeds, West Yorkshire, LS1"
    table = read_text(f'name,address,age,y\n"a\nb",x,1,0\n"Doe, J","{address}",27,1\n')
    assert table["address"].to_pylist() == ["x", address]
    with pytest.raises(RefusalError, match="quotation mark in row 3, column 2"):
        read_text('name,address,age,y\n"a\nb",x,1,0\n"Doe, J","x,27,1\nRoe,17",28,0\n')


@pytest.mark.parametrize("step", [1, 12])
def test_repeated_sequence_of_months_is_not_a_subtotal(read_text, step):
    text = "month,cost\n" + f"{step},5\n{2 * step},7\n{3 * step},\n" * 20
    assert len(read_text(text)) == 60


@pytest.mark.parametrize(("header", "expected"), [('"band","y"', None), ("band,y", "NA")])
def test_unquoted_na_among_bands_is_null_if_the_writer_quotes_all_text(read_text, header, expected):
    table = read_text(f'{header}\nNA,1\n"(17,25]",0\n')
    assert table["band"].to_pylist() == [expected, "(17,25]"]


def test_quoted_cells_take_memory_in_proportion_to_their_bytes():
    content = b'"12","34"\n' * 20_000
    tracemalloc.start()
    try:
        mark_quoted_cells(content, ",", 2, 2)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 10 * len(content)
