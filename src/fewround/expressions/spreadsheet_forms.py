"""The conversions with which a spreadsheet changes a label: a lookup's key, an area or a cell."""

import itertools
import re

from fewround.expressions.month_names import MONTHS

GROUPED_INTEGER = re.compile("[1-9][0-9]{0,2}(?:[.,' \xa0\u202f][0-9]{3})+")
# Arrow matches these two patterns too.
SCIENTIFIC_NUMBER = r"[0-9](?:[.,][0-9]+)?E[-+][0-9]{2,3}"
_MONTH = f"(?i:{'|'.join(MONTHS)})"
SHORT_DATE = rf"[0-9][0-9]?(?:-|\. ?){_MONTH}\.?|{_MONTH}\.?[- ][0-9][0-9]"

_CONVERTED_TEXT = re.compile(
    rf"(?P<whole>[0-9]+)[.,]00?|(?P<grouped>{GROUPED_INTEGER.pattern})"
    rf"|(?P<scientific>{SCIENTIFIC_NUMBER})|(?P<short_date>{SHORT_DATE})"
    r"|(?P<date>[0-9][0-9]?[/.][0-9][0-9]?[/.][0-9]{4})"
)


def list_original_texts(text: str) -> list[str]:
    """Return the labels that a spreadsheet may have saved as `text`, such as 1-2 for 2-Jan."""
    if text in ("TRUE", "FALSE"):
        return [text.lower(), text.title()]
    if text.isalnum() or not (text[:1].isdigit() or text[-2:].isdigit()):
        return []  # the pattern is slow for a million keys
    found = _CONVERTED_TEXT.fullmatch(text)
    match found and found.lastgroup:
        case "whole":
            return re.findall("^[0-9]+", text)
        case "grouped":
            return [re.sub("[^0-9]", "", text)]
        case "scientific":
            return _list_numbers(text)
        case "short_date":
            return _list_ranges(text)
        case "date":
            *fields, year = re.split("[/.]", text)
            orders = (fields[::-1], fields) if "/" in text else (fields[::-1],)
            return [f"{year}-{month:0>2}-{day:0>2}" for month, day in orders]
    return []


def _list_numbers(text: str) -> list[str]:
    """1.20E+04 may have been 12000, 12E3 or 120E2."""
    mantissa, _, exponent = text.partition("E")
    digits = re.sub("[.,]", "", mantissa).rstrip("0")
    power = int(exponent) - len(digits) + 1
    pairs = [(digits + "0" * count, power - count) for count in range(min(power, 20) + 1)]
    codes = [f"{x}{mark}{y:0{width}}" for x, y in pairs for mark in "Ee" for width in (1, 2, 3)]
    return [*codes, *(x for x, y in pairs if y == 0)]


def _list_ranges(text: str) -> list[str]:
    """2-Jan may have been 1-2, 2/1 or 01.02, depending on the spreadsheet's locale."""
    (name,), (number,) = re.findall(r"[^\W\d]+", text), re.findall("[0-9]+", text)
    if (month := MONTHS.get(name.lower())) is None:
        return []
    pairs = itertools.permutations((int(month), int(number)))
    return [
        f"{first:0{width}}{separator}{second:0{width}}"
        for (first, second), separator, width in itertools.product(pairs, "-/.", (1, 2))
    ]
