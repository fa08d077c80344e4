"""A listing that lacks a shard never passes for a complete one."""

import json

import pytest

import qlease
from qlease.cli.main import main
from qlease.client import client as client_module
from tests.client.stub_gateway import build_status


def build_page(program_ids, missing_shards):
    return 200, {"programs": [build_status(id=item) for item in program_ids], "missing_shards": missing_shards}


def test_listing_is_partial_only_on_request_and_names_the_shards_that_any_page_lacks(start_gateway, monkeypatch):
    monkeypatch.setattr(client_module, "_PAGE_SIZE", 2)
    gateway = start_gateway(build_page(["a", "b"], [2]), build_page(["c"], []))
    with qlease.Client(gateway.url, "secret") as client:
        programs = client.list_programs(partial=True)
        assert ([status.id for status in programs], programs.missing_shards) == (["a", "b", "c"], (2,))
        assert client.list_programs().missing_shards == ()
    assert ["partial" in request.query for request in gateway.requests] == [True, True, False]


@pytest.mark.parametrize(("missing_shards", "exit_status"), [([], 0), ([1], 1)])
def test_command_prints_a_partial_listing_and_fails(start_gateway, missing_shards, exit_status, capsys):
    gateway = start_gateway(build_page(["a"], missing_shards))
    with pytest.raises(SystemExit, match=f"^{exit_status}$"):
        main(["list", "--url", gateway.url, "--json"])
    printed = capsys.readouterr()
    assert [program["id"] for program in json.loads(printed.out)] == ["a"]
    assert ("lacks the programs of ledger-1" in printed.err) == bool(missing_shards)
