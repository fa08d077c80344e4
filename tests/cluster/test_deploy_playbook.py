"""The order of the tasks in deploy.yml."""

from importlib.resources import files

import pytest


@pytest.mark.xfail(reason="journal/bug-failed-deploy-marks-plan.md", raises=AssertionError, strict=True)
def test_plan_is_marked_as_founded_only_after_a_wait_for_its_nodes():
    playbook = (files("qlease.cluster") / "templates" / "deploy.yml").read_text()
    tasks = playbook[playbook.index("name: Start the nodes") : playbook.index("name: Write the marker")]
    assert "until:" in tasks or "wait_for:" in tasks
