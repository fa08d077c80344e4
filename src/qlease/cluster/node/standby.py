"""Loads a node's code in its next process while the present one still serves, so that a restart is a short outage."""

import gc
import importlib
import signal
from typing import Final

from qlease.protocol.layout import DEVICE_ROLES, get_role

STANDBY_OPTION: Final = "--standby"
_MODULE_BY_ROLE: Final = {
    "gateway": "qlease.gateway.server",
    "catalog": "qlease.catalog.controllers.failover",
    "scheduler": "qlease.catalog.regional.node",
    "ledger": "qlease.ledger.service",
    "sampler": "qlease.sampler.service.node",
    "relay": "qlease.devices.relay",
}


def wait_as_standby(name: str) -> None:
    """Return when the supervisor continues this process. Its stopped state shows that it is ready."""
    gc.disable()
    importlib.import_module(_MODULE_BY_ROLE.get(get_role(name), "qlease.devices.worker"))
    if get_role(name) in DEVICE_ROLES:
        from qlease.devices.kernel.compilation import compile_kernels

        compile_kernels()
    signal.raise_signal(signal.SIGSTOP)
