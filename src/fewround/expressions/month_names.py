"""The number of each lowercase month name."""

# English, French and German. A prefix of three or more letters is an abbreviation.
_MONTH_NAMES = (
    "january janvier januar jänner",
    "february février februar",
    "march mars märz mrz",
    "april avril",
    "may mai",
    "june juin juni",
    "july juillet juli",
    "august août",
    "september septembre",
    "october octobre oktober",
    "november novembre",
    "december décembre dezember",
)
MONTHS = {
    name[:length]: str(month)
    for month, names in enumerate(_MONTH_NAMES, 1)
    for name in names.split()
    for length in range(3, len(name) + 1)
    if name[:length] != "jui"  # juin or juillet
}
