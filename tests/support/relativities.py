"""The check that base × relativities equals `predict`, from the page's text and from the tables."""

import html
import re

import numpy as np
import pandas as pd
from msgspec.structs import replace

from fewround.columns.construction import convert_column
from fewround.columns.frames import convert_frame
from fewround.columns.operations import get_float_values, get_values
from fewround.model.design.encoding import Encoder, create_scoring_design
from fewround.model.design.saved import load_model
from fewround.model.families.families import get_family
from fewround.protocol.rows import Batch
from fewround.results.derived_columns import derive_columns
from fewround.results.merged_factors import merge_factors
from fewround.results.report.charts import format_value

ROW_COUNT = 200
PAGE_PRECISION = 5.1e-4  # the relative rounding error of 4 significant digits


def check_relativities(fit, rows, evaluation=None):
    """Assert that the report and both forms of the tables give `fit.predict` of the frame `rows`.

    `fit` must be able to score `rows`. `evaluation`, of its fitted rows, changes the base.
    """
    rows = rows.iloc[:ROW_COUNT].reset_index(drop=True)
    _check_tables(fit, rows, fit.get_rating_tables(evaluation), is_merged=False)
    rows = add_derived_columns(fit, rows)
    cards = read_cards(fit.render_report(evaluation))
    rows = _round_to_listed_values(fit, rows, cards)
    _check_tables(fit, rows, fit.get_rating_tables(evaluation, per_value=True))
    _check_page(fit, rows, cards)


def add_derived_columns(fit, rows):
    """Add a column for each axis that is computed from text or dates, such as `month(start)`."""
    design = create_scoring_design(load_model(fit.result)[0])
    if not (derived := derive_columns(design)[1]):
        return rows
    variables = tuple(replace(design.variables[0], expression=x) for x in derived.values())
    batch = _encode_rows(replace(design, variables=variables), rows)
    return rows.assign(**dict(zip(derived, map(get_float_values, batch.variables), strict=True)))


def _encode_rows(design, rows):
    encoder = Encoder(design)
    table = convert_frame(rows, encoder.column_names)
    columns = {x: convert_column(table[x], table.field(x)) for x in table.column_names}
    batch, errors = encoder.encode_batch(Batch("rows", 0, len(rows), columns, list(columns)))
    assert errors == []
    return batch


def read_cards(page, anchor="relativities"):
    """Return the title, the note, the header and the rows of each card of a section."""

    def read_cells(text, tag):
        cells = re.findall(rf"<{tag}\b(?! class=\"marks)[^>]*>(.*?)</{tag}>", text, re.DOTALL)
        return list(map(html.unescape, cells))

    section, cards = page.partition(f'<section id="{anchor}">')[2].partition("</section>")[0], []
    for article in section.split("<article")[1:]:
        title, note = re.search(r"<h3>(.*?)(?: <small>(.*?)</small>)?</h3>", article).groups("")
        rows = [cells for text in article.split("<tr>") if (cells := read_cells(text, "td"))]
        header = read_cells(article.partition("</thead>")[0], "th")
        cards.append((html.unescape(title), html.unescape(note), header, rows))
    return cards


class _Inputs:
    """The levels, the unshifted variables, and the offset plus log(exposure) of a frame's rows."""

    def __init__(self, fit, rows, is_merged=True):
        design = create_scoring_design(load_model(fit.result)[0])
        design = merge_factors(design) if is_merged else design
        by_name = {x.name: x for x in design.variables}  # a centred and a plain one share a name
        powers = [(x, power) for x in by_name.values() for power in x.powers]
        variables = tuple(replace(x, expression=power.expression) for x, power in powers)
        batch = _encode_rows(replace(design, variables=variables), rows)
        self._rows = rows
        self._levels = {
            factor.name: [factor.levels[index] for index in get_values(column)]
            for factor, column in zip(design.factors, batch.factors, strict=True)
        }
        self.variables = {x.name: np.full(len(rows), x.multiplier) for x in design.variables}
        for (variable, power), column in zip(powers, batch.variables, strict=True):
            self.variables[variable.name] *= get_float_values(column) ** power.exponent
        self.offsets = np.zeros(len(rows))
        if batch.offset:
            self.offsets += get_float_values(batch.offset)
        if batch.exposure:
            with np.errstate(divide="ignore"):
                self.offsets += np.log(get_float_values(batch.exposure))
        self.compute_mean = get_family(design.specification).compute_mean

    def list_values(self, name):
        return self._levels[name] if name in self._levels else self._rows[name].tolist()

    def is_factor(self, name):
        return name in self._levels


def _check_tables(fit, rows, tables, is_merged=True):
    inputs = _Inputs(fit, rows, is_merged)
    predictor = inputs.offsets.copy()
    effects = tables.estimate
    if "relativity" in tables:
        is_representable = effects.abs() < 700  # unlike the intercept of a raw cubic in a year
        effects = np.log(tables.relativity.astype(float)[is_representable]).combine_first(effects)
    tables = tables.assign(effect=effects)[~tables.table.str.match(r"offset($|\()")]
    for _, table in tables.groupby(["table", "variable"], dropna=False):
        names = table.filter(like="factor_").iloc[0].dropna().tolist()
        listed, actual = [[0] * len(table)], [[0] * len(rows)]
        for number, name in enumerate(names, 1):
            levels, values = table[f"level_{number}"].fillna("nan"), inputs.list_values(name)
            if not inputs.is_factor(name):  # the rows have a table's values as the page rounds them
                levels = [repr(float(level)) for level in levels]
                exact = {format_value(float(level)): level for level in levels}
                values = [
                    text if text in levels else exact[format_value(float(text))]
                    for text in map(repr, map(float, values))
                ]
            listed.append(list(levels))
            actual.append(list(map(str, values)))
        by_key = dict(zip(zip(*listed, strict=True), table.effect, strict=True))
        values = np.array([by_key[key] for key in zip(*actual, strict=True)])
        if pd.notna(variable := table.variable.iloc[0]):
            values = values * _get_units(inputs, variable)
        predictor += values
    np.testing.assert_allclose(inputs.compute_mean(predictor), fit.predict(rows), 1e-6, 1e-7)


def _get_units(inputs, text, origin=0.0):
    name, unit = (text, 1.0) if text in inputs.variables else text.rsplit(" / ", 1)
    return (inputs.variables[name] - origin) / float(unit)


def _list_axis_names(title):
    return re.sub(r" \(\d+ of \d+\)$", "", title).split(" × ")


def _round_to_listed_values(fit, rows, cards):
    """Move each numeric column to the nearest value that all of its charts list."""
    factor_names = {factor["name"] for factor in fit.result.design["factors"]}
    listed = {}
    for title, note, header, table in cards[1:]:
        main, *others = _list_axis_names(title)
        if not others and main in rows and "relative to" in note:
            listed[main] = [row[0] for row in table if row[0] != "(null)"]
        for index, name in enumerate(others):
            if name not in factor_names:  # its values have no spaces, and precede the factors
                listed[name] = [cell.split(", ")[index] for cell in header[1:]]
    rows = rows.copy()
    for name in listed.keys() - factor_names - derive_columns(load_model(fit.result)[0])[1].keys():
        grid = np.array([float(text.replace(",", "")) for text in listed[name]])
        values = rows[name].to_numpy(float, na_value=np.nan)
        nearest = grid[np.abs(values[:, None] - grid).argmin(axis=1)]
        dtype = rows[name].dtype if (nearest % 1 == 0).all() else float
        rows[name] = pd.Series(np.where(np.isnan(values), np.nan, nearest)).astype(dtype)
    return rows


def _check_page(fit, rows, cards):
    inputs, has_ratios = _Inputs(fit, rows), cards[0][2][1] != "Effect"

    def list_labels(names, separator):
        columns = [
            inputs.list_values(x) if inputs.is_factor(x) else rows[x].astype(float) for x in names
        ]
        return [separator.join(map(format_value, key)) for key in zip(*columns, strict=True)]

    def parse_effects(texts):
        """Return the effects, which are NaN for None, and the bounds of their rounding errors."""
        values = np.array([np.nan if x is None else float(x.replace(",", "")) for x in texts])
        sizes = np.ones(len(values)) if has_ratios else np.abs(values)
        return np.array([np.log(values) if has_ratios else values, PAGE_PRECISION * sizes])

    def scale_by_units(effects, text):
        match = re.fullmatch(r"per unit of (.*), from .* = (\S+)", text)
        units = _get_units(inputs, match[1], float(match[2].replace(",", ""))) if match else 0.0
        return effects[0] * units, effects[1] * np.abs(units)  # 0 for the offset

    (_, base, *_), *unit_rows = cards[0][3]
    parts = [parse_effects([base] * len(rows))]
    parts += [scale_by_units(parse_effects([x[1]] * len(rows)), x[0]) for x in unit_rows]
    entries = {}  # by axes, the text of each pair of a row label and a series
    for title, note, header, table in cards[1:]:
        if note.startswith("per unit of"):
            names = [x["name"] for x in fit.result.design["factors"] if f"{x['name']}:" in title]
            labels = list_labels(sorted(names, key=lambda x: title.index(f"{x}:")), " × ")
            by_label = {row[0]: row[1] for row in table}
            parts.append(scale_by_units(parse_effects([by_label[x] for x in labels]), note))
        elif note != "fixed":
            names = tuple(_list_axis_names(title))
            series = header[1:] if names[1:] else [""]
            entries.setdefault(names, {}).update(
                {
                    (x[0], name): text
                    for x in table
                    for name, text in zip(series, x[1:], strict=False)
                }
            )
    own_effects = {}  # without the charts that a chart includes
    for names in sorted(entries, key=len):
        series = list_labels(names[1:], ", ") or [""] * len(rows)
        keys = zip(list_labels(names[:1], ""), series, strict=True)
        effects = parse_effects([entries[names].get(key) for key in keys])
        assert names[1:] or not np.isnan(effects).any()  # only an interaction may omit rows
        for smaller, (values, bounds) in own_effects.items():
            effects += [-values, bounds] if set(smaller) < set(names) else 0.0
        own_effects[names] = effects
    predictor, bound = np.sum([*parts, *own_effects.values()], axis=0)
    is_listed = ~np.isnan(predictor)
    assert is_listed.any()
    lower, upper = (inputs.compute_mean(inputs.offsets + predictor + x * bound) for x in (-1, 1))
    predictions = fit.predict(rows).to_numpy()
    excess = np.maximum(lower - predictions, predictions - upper)[is_listed]
    assert excess.max() <= 1e-9, f"base × relativities is {excess.max():.3g} from predict"
