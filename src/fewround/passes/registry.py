"""Every computation that a worker accepts, and the protocol version derived from them."""

from contextlib import suppress
from typing import Any

import msgspec
import xxhash

import fewround
from fewround.passes.binding.column_types import ColumnTypesRequest
from fewround.passes.binding.levels import LevelsRequest, LevelTotalsRequest, MomentsRequest
from fewround.passes.binding.quantiles import DistinctValuesRequest, WindowCountsRequest
from fewround.passes.inference.cluster_sketch import SketchProductRequest, SketchRequest
from fewround.passes.inference.clusters import (
    ClusterHashesRequest,
    ClusterRegistersRequest,
)
from fewround.passes.inference.dense_sums import DenseSumsRequest
from fewround.passes.inference.likelihood import LikelihoodRequest
from fewround.passes.inference.score_products import RandomInformationRequest, ScoreProductsRequest
from fewround.passes.newton.diagnosis import DiagnosisRequest
from fewround.passes.newton.partial_score import PartialScoreRequest
from fewround.passes.newton.round import RoundRequest
from fewround.passes.newton.sample_sums import SampleSumsRequest
from fewround.passes.newton.score import ScoreRequest
from fewround.passes.newton.separation import SeparationRequest
from fewround.passes.newton.shape import ShapeRequest
from fewround.passes.newton.shared_rounds import SharedRoundsRequest
from fewround.passes.newton.slopes import SlopesRequest
from fewround.passes.pilot.local_fits import PilotRequest
from fewround.passes.pilot.summary import SummaryRequest
from fewround.passes.refit.rate_changes import (
    DeliveryFilesRequest,
    DeliveryRequest,
    RateChangeRequest,
)
from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.passes.refit.stored_round import StoredRoundRequest
from fewround.passes.review.description import ColumnNamesRequest, SchemaRequest, TablesRequest
from fewround.passes.review.metrics import ColumnRangeRequest, EvaluationRequest, ScoreRangeRequest
from fewround.passes.row_hashes import HashRequest
from fewround.passes.selection.fold_keys import FoldKeysRequest
from fewround.protocol.codec import create_decoder
from fewround.protocol.messages import CoordinatorMessage, WorkerMessage

AnyRequest = (
    ClusterHashesRequest
    | ClusterRegistersRequest
    | ColumnNamesRequest
    | ColumnRangeRequest
    | ColumnTypesRequest
    | DenseSumsRequest
    | DeliveryFilesRequest
    | DeliveryRequest
    | DiagnosisRequest
    | DistinctValuesRequest
    | EvaluationRequest
    | FoldKeysRequest
    | HashRequest
    | LevelTotalsRequest
    | LevelsRequest
    | LikelihoodRequest
    | MomentsRequest
    | PartialScoreRequest
    | PilotRequest
    | RateChangeRequest
    | RandomInformationRequest
    | RoundRequest
    | SampleSumsRequest
    | SchemaRequest
    | ScoreProductsRequest
    | ScoreRangeRequest
    | ScoreRequest
    | SeparationRequest
    | ShapeRequest
    | SharedRoundsRequest
    | SketchProductRequest
    | SketchRequest
    | SlopesRequest
    | StoredBindingRequest
    | StoredRoundRequest
    | SummaryRequest
    | TablesRequest
    | WindowCountsRequest
)


def compute_protocol_version(*types: Any) -> str:
    """Return the release, with a digest of the fields, types and constraints of `types`."""
    schemas = msgspec.json.schema_components(types, schema_hook=lambda _: {"type": "array"})
    return f"{fewround.__version__}-{xxhash.xxh3_64_hexdigest(msgspec.json.encode(schemas))}"


PROTOCOL_VERSION = compute_protocol_version(CoordinatorMessage, WorkerMessage, AnyRequest)
decode_request = create_decoder(AnyRequest).decode


class _RequestTag(msgspec.Struct):
    type: str


def read_request_type(encoded: msgspec.Raw) -> str:
    """Return the class name of a request, without decoding its fields."""
    with suppress(msgspec.DecodeError):  # its task reports that
        return msgspec.msgpack.decode(encoded, type=_RequestTag).type
    return ""


def is_block_request(encoded: msgspec.Raw) -> bool:
    names = (StoredBindingRequest.__name__, StoredRoundRequest.__name__)
    return read_request_type(encoded) in names


def is_hash_request(encoded: msgspec.Raw) -> bool:
    return read_request_type(encoded) == HashRequest.__name__
