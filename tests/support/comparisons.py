"""The text of a comparison that `Fit.compare` returned."""

import msgspec

from fewround.client import review_text
from fewround.protocol.comparison import FitComparison


def format_comparison(document):
    return review_text.format_comparison(msgspec.convert(dict(document), FitComparison))
