"""Every computation that a worker accepts, and the protocol version derived from them."""

import functools
from contextlib import suppress
from typing import Any

import msgspec
import xxhash

import fewround
from fewround.passes.binding.column_types import (
    ColumnTypesRequest,
    FileDefinitionsRequest,
)
from fewround.passes.binding.levels import LevelsRequest
from fewround.passes.binding.quantiles import DistinctValuesRequest, WindowCountsRequest
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.binding.totals import LevelTotalsRequest, MomentsRequest
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.passes.inference.cluster_sketch import SketchRequest, TaskCountRequest
from fewround.passes.inference.clusters import (
    ClusterHashesRequest,
    ClusterRegistersRequest,
)
from fewround.passes.inference.dense_sums import DenseSumsRequest
from fewround.passes.inference.likelihood import LikelihoodRequest
from fewround.passes.inference.power import PowerRequest
from fewround.passes.inference.score_products import RandomInformationRequest, ScoreProductsRequest
from fewround.passes.newton.determinant_gradient import DeterminantGradientRequest
from fewround.passes.newton.diagnosis import DiagnosisRequest
from fewround.passes.newton.row_extremes import RowExtremesRequest
from fewround.passes.newton.separation import SeparationRequest
from fewround.passes.newton.shape import ShapeRequest
from fewround.passes.newton.sums import SumsRequest
from fewround.passes.pack_request import LoadRequest, PackRequest
from fewround.passes.pilot.local_fits import PilotRequest
from fewround.passes.pilot.summary import SummaryRequest
from fewround.passes.refit.column_means import ColumnMeansRequest
from fewround.passes.refit.deliveries import DeliveryRequest
from fewround.passes.refit.rate_changes import RateChangeRequest
from fewround.passes.refit.response_matches import ResponseMatchRequest
from fewround.passes.refit.severity_round import SeverityRoundRequest
from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.passes.refit.stored_round import StoredRoundRequest
from fewround.passes.review.description import SchemaRequest
from fewround.passes.review.expression_sums import ExpressionSumsRequest
from fewround.passes.review.impact import ImpactRangeRequest, ImpactRequest
from fewround.passes.review.score_ranges import ScoreRangeRequest
from fewround.passes.row_hashes import HashRequest
from fewround.passes.scoring.output_columns import NumberTraitsRequest
from fewround.passes.scoring.scores import ScoresRequest
from fewround.passes.wide.cross_products import CrossProductsRequest
from fewround.passes.wide.dense_products import DenseProductsRequest
from fewround.passes.wide.determinant_gradient import WideDeterminantRequest
from fewround.passes.wide.level_counts import LevelCountsRequest
from fewround.passes.wide.level_sums import LevelSumsRequest
from fewround.protocol.codec import create_decoder
from fewround.protocol.exchange import Request
from fewround.protocol.messages import CoordinatorMessage, WorkerMessage

AnyRequest = (
    ClusterHashesRequest
    | ClusterRegistersRequest
    | ColumnTypesRequest
    | FileDefinitionsRequest
    | CrossProductsRequest
    | DenseProductsRequest
    | DenseSumsRequest
    | ColumnMeansRequest
    | DeliveryRequest
    | DeterminantGradientRequest
    | WideDeterminantRequest
    | DiagnosisRequest
    | DistinctValuesRequest
    | GroupTotalsRequest
    | HashRequest
    | ImpactRangeRequest
    | ImpactRequest
    | LevelCountsRequest
    | LevelSumsRequest
    | LevelsRequest
    | LevelTotalsRequest
    | LikelihoodRequest
    | LoadRequest
    | MomentsRequest
    | NumberTraitsRequest
    | PackRequest
    | PilotRequest
    | RateChangeRequest
    | ResponseMatchRequest
    | RandomInformationRequest
    | RowExtremesRequest
    | SchemaRequest
    | ScoreProductsRequest
    | ExpressionSumsRequest
    | ScoreRangeRequest
    | ScoresRequest
    | SegmentLevelsRequest
    | SeparationRequest
    | SeverityRoundRequest
    | ShapeRequest
    | PowerRequest
    | SketchRequest
    | TaskCountRequest
    | StoredBindingRequest
    | StoredRoundRequest
    | SummaryRequest
    | SumsRequest
    | WindowCountsRequest
)


def compute_protocol_version(*types: Any) -> str:
    """Return the release, with a digest of the fields, types and constraints of `types`."""
    schemas = msgspec.json.schema_components(types, schema_hook=lambda _: {"type": "array"})
    return f"{fewround.__version__}-{xxhash.xxh3_64_hexdigest(msgspec.json.encode(schemas))}"


PROTOCOL_VERSION = compute_protocol_version(CoordinatorMessage, WorkerMessage, AnyRequest)
_decode_request = functools.lru_cache(maxsize=4)(create_decoder(AnyRequest).decode)


def decode_request(encoded: msgspec.Raw) -> Request[Any]:
    """A task's request is decoded once, although several parts of a worker read it."""
    request: Request[Any] = _decode_request(bytes(encoded))
    return request


def inspect_request(encoded: msgspec.Raw) -> Request[Any]:
    """Return the request or, if it is malformed, one with the default properties."""
    with suppress(msgspec.DecodeError, ValueError):  # its task reports that
        return decode_request(encoded)
    return Request()
