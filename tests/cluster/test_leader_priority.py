"""A replica has real-time priority exactly while it leads."""

from qlease.cluster import node


def test_priority_changes_only_with_leadership(monkeypatch):
    priorities = []
    monkeypatch.setattr(node, "request_real_time_priority", priorities.append)
    is_leading = False
    update_priority = node.build_priority_updater(lambda: is_leading)
    for is_leading in (False, True, True, False, False, True):  # noqa: B007
        update_priority()
    assert priorities == [node.LEADER_PRIORITY, 0, node.LEADER_PRIORITY]
