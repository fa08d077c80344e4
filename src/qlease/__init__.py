"""Real-time scheduling of quantum programs on simulated, linked processors.

The public names are imported on first use, because every node process imports this package.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from qlease.analysis.virtual import VirtualCluster as VirtualCluster
    from qlease.client.client import Client as Client
    from qlease.client.handles import ProgramFailedError as ProgramFailedError
    from qlease.client.job import Batch as Batch
    from qlease.client.job import Job as Job
    from qlease.client.libraries.conversion import convert_counts as convert_counts
    from qlease.client.local_cluster import LocalCluster as LocalCluster
    from qlease.client.qiskit.backend import QleaseBackend as QleaseBackend
    from qlease.client.qiskit.primitives import EstimatorV2 as EstimatorV2
    from qlease.client.qiskit.primitives import SamplerV2 as SamplerV2
    from qlease.client.records.record import BatchRecord as BatchRecord
    from qlease.client.records.record import ProgramRecord as ProgramRecord
    from qlease.client.records.record import load_record as load_record
    from qlease.model.batch import BatchStatus as BatchStatus
    from qlease.model.errors import AuthenticationError as AuthenticationError
    from qlease.model.errors import ConflictError as ConflictError
    from qlease.model.errors import InvalidInputError as InvalidInputError
    from qlease.model.errors import LimitExceededError as LimitExceededError
    from qlease.model.errors import NotFoundError as NotFoundError
    from qlease.model.errors import OverloadedError as OverloadedError
    from qlease.model.errors import PermissionDeniedError as PermissionDeniedError
    from qlease.model.errors import ProgramRefusedError as ProgramRefusedError
    from qlease.model.errors import QleaseError as QleaseError
    from qlease.model.errors import UnavailableError as UnavailableError
    from qlease.model.program import ProgramStatus as ProgramStatus
    from qlease.model.results import OperationResult as OperationResult
    from qlease.model.results import PairRecord as PairRecord
    from qlease.model.settings import Settings as Settings
    from qlease.model.testbed import TestbedSpec as TestbedSpec

_EXPORTS = {
    "analysis.virtual": ("VirtualCluster",),
    "client.client": ("Client",),
    "client.handles": ("ProgramFailedError",),
    "client.job": ("Batch", "Job"),
    "client.libraries.conversion": ("convert_counts",),
    "client.local_cluster": ("LocalCluster",),
    "client.qiskit.backend": ("QleaseBackend",),
    "client.qiskit.primitives": ("EstimatorV2", "SamplerV2"),
    "client.records.record": ("BatchRecord", "ProgramRecord", "load_record"),
    "model.batch": ("BatchStatus",),
    "model.errors": (
        "AuthenticationError",
        "ConflictError",
        "InvalidInputError",
        "LimitExceededError",
        "NotFoundError",
        "OverloadedError",
        "PermissionDeniedError",
        "ProgramRefusedError",
        "QleaseError",
        "UnavailableError",
    ),
    "model.program": ("ProgramStatus",),
    "model.results": ("OperationResult", "PairRecord"),
    "model.settings": ("Settings",),
    "model.testbed": ("TestbedSpec",),
}
_MODULES_BY_NAME = {name: module for module, names in _EXPORTS.items() for name in names}
__all__ = sorted(_MODULES_BY_NAME)

if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        if name == "__version__":
            return importlib.import_module("importlib.metadata").version(__name__)
        if name not in _MODULES_BY_NAME:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}.{_MODULES_BY_NAME[name]}"), name)

    def __dir__() -> list[str]:
        return __all__
