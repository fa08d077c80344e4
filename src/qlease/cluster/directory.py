"""The files in a cluster's data directory, or in the output directory of a deployment plan."""

import os
from pathlib import Path


class ClusterDirectory:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        self.cluster_file = self.path / "cluster.json"
        self.admin_token_file = self.path / "admin.token"
        self.credentials = self.path / "credentials"
        self.secret_file = self.credentials / "cluster.secret"
        self.ca_certificate_file = self.credentials / "ca.crt"
        self.node_key_file = self.credentials / "node.pem"
        self.gateway_key_file = self.credentials / "gateway.pem"
        self.ca_key_file = self.path / "ca.key"
        self.founders_file = self.path / "founders.json"
        self.lock_file = self.path / "supervisor.lock"
        self.nodes = self.path / "nodes"
        self.logs = self.path / "logs"

    def get_node_directory(self, node_name: str) -> Path:
        return self.nodes / node_name

    def get_log_file(self, node_name: str) -> Path:
        """Return a node's log. It is outside the node's directory, so it outlives the loss of the node's data."""
        return self.logs / f"{node_name}.log"


def write_file_atomically(path: Path, data: bytes, mode: int = 0o644) -> None:
    """Replace `path` durably. The file never has permissions other than `mode`."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.unlink(missing_ok=True)
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
