"""Structured logs: one JSON object per line on standard error."""

import logging
from pathlib import Path

import msgspec

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}
_encoder = msgspec.json.Encoder(enc_hook=str)


class _Record(msgspec.Struct):
    level: str
    message: str
    exception: str = ""


class JsonFormatter(logging.Formatter):
    """Adds the node's name, and the keys that the caller passed in `extra`."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": round(record.created, 6),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage().encode(errors="replace").decode(),
        }
        fields |= {key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES}
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return _encoder.encode(fields).decode()


def configure_logging(node_name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)


def read_exit_reason(path: Path) -> str:
    """Return the last line of a log that is not a warning; of a record, its exception or else its message."""
    try:
        lines = path.read_text(errors="replace").splitlines()
    except OSError as error:
        return f"cannot read the log: {error.strerror}"
    for line in reversed(lines):
        try:
            record = msgspec.json.decode(line, type=_Record)
        except msgspec.DecodeError:
            return line
        if record.level != "warning":
            return (record.exception or record.message).strip().rpartition("\n")[2]
    return ""
