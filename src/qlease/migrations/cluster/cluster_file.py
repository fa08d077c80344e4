"""Converts the cluster files of earlier releases to the present format."""

import math
import re
from typing import Any, Final

from msgspec import inspect

from qlease.model.settings import Settings

# Every setting that format version 1 (releases 0.1.0 to 0.3.0) can hold. One that `Settings` no longer has is dropped.
VERSION_1_SETTING_NAMES: Final = frozenset(
    re.findall(
        r"\w+",
        """
    busy_log_batch_ms calendar_slack catalog_batch_ms claim_protocol coalesce_wakeups credit_hold_us
    delay_tcp_acks election_timeout_ms feed_forward herald_lookahead_us latency_margin_ms lease_duration_ms
    lease_window link_transit_us log_batch_ms long_poll_shards max_backlog_s max_late_share max_queued_programs
    max_running_programs min_free_disk_mib placement policy pool_log_batch_ms real_time_priority relay_batch_us
    relay_copy_count relay_hold_us relay_min_hold_us report_interval_ms request_hold_us request_lead swapping
    trace unavailable_timeout_s worker_tick_us worker_timeout_ms
""",
    )
)
# For each setting, the stored values that no longer exist, and the value that replaces each.
REPLACED_SETTING_VALUES: Final[dict[str, dict[str, str]]] = {}


def migrate_version_1(document: dict[str, Any]) -> None:
    """Update a decoded cluster file in place. Whatever is malformed stays, for the decoder to report."""
    layout = document.get("layout")
    settings = layout.get("settings") if isinstance(layout, dict) else None
    if not isinstance(settings, dict):
        return
    for name in VERSION_1_SETTING_NAMES.difference(Settings.__struct_fields__):
        settings.pop(name, None)
    for name, replacements in REPLACED_SETTING_VALUES.items():
        if isinstance(value := settings.get(name), str):
            settings[name] = replacements.get(value, value)
    settings_type = inspect.type_info(Settings)
    assert isinstance(settings_type, inspect.StructType)
    for field in settings_type.fields:
        value, limits = settings.get(field.name), field.type
        # Those releases accepted any positive number.
        if isinstance(limits, inspect.IntType | inspect.FloatType) and isinstance(value, int | float) and value > 0:
            settings[field.name] = min(max(value, limits.ge or 0), limits.le or math.inf)
