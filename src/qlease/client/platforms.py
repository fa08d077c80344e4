"""The client and the virtual clock run on any operating system. A cluster's processes need Linux."""

import platform

from qlease.client.http.protocol import URL_VARIABLE
from qlease.model.errors import QleaseError


def is_linux() -> bool:
    return platform.system() == "Linux"


def require_linux(feature: str) -> None:
    """Raise unless this is Linux. Call it before importing a module that starts or controls processes."""
    if not is_linux():
        raise QleaseError(
            f"{feature} needs Linux, and this is {platform.system()}. Set {URL_VARIABLE} to a running cluster, "
            "use the virtual clock (`qlease run --engine simulator`), or install qlease in WSL or a Linux container"
        )
