"""The estimator's request types, importable without the coordinator's formula parser."""

from fewround.estimation.diagnosis import DiagnosisRequest
from fewround.estimation.evaluation import RoundRequest
from fewround.estimation.likelihood import LikelihoodRequest
from fewround.estimation.local_fits import PilotRequest
from fewround.estimation.score_round import ScoreRequest
from fewround.estimation.summary import SummaryRequest

__all__ = [
    "DiagnosisRequest",
    "LikelihoodRequest",
    "PilotRequest",
    "RoundRequest",
    "ScoreRequest",
    "SummaryRequest",
]
