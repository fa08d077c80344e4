"""Which testbed a simulation or an estimate measures: the named one, that of the cluster, or else `reference`."""

import os
from typing import NamedTuple

import msgspec

from qlease.client.client import Client
from qlease.client.http.protocol import URL_VARIABLE
from qlease.client.sources import convert_number
from qlease.model.errors import InvalidInputError
from qlease.model.schema import convert_document
from qlease.model.settings import Settings, convert_reported_settings
from qlease.model.testbed import BUILT_IN_TESTBEDS, TestbedSpec
from qlease.model.testbed_file import load_testbed

TestbedInput = str | os.PathLike[str] | TestbedSpec


class TestbedChoice(NamedTuple):
    """`settings` are those of the cluster, if the testbed is a cluster's. `source` names the testbed for its user."""

    spec: TestbedSpec
    settings: Settings | None
    source: str

    def describe_testbed(self) -> str:
        return f"{self.source} ({self.spec.processor_count:,} processors, {len(self.spec.links):,} links)"


def choose_testbed(testbed: "TestbedInput | TestbedChoice | None", url: str | None = None) -> TestbedChoice:
    """Without `testbed`, ask the cluster at `url` or `QLEASE_URL`. An unreachable cluster is an error."""
    if isinstance(testbed, TestbedChoice):
        return testbed
    if isinstance(testbed, TestbedSpec):
        testbed = convert_testbed(testbed)
        names = (name for name, spec in BUILT_IN_TESTBEDS.items() if spec == testbed)
        return TestbedChoice(testbed, None, next(names, "custom"))
    if testbed is None and (url or os.environ.get(URL_VARIABLE)):
        with Client(url or None) as client:
            return fetch_cluster_testbed(client)
    name = "reference" if testbed is None else os.fspath(testbed)
    return TestbedChoice(load_testbed(name), None, name)


def convert_testbed(spec: TestbedSpec) -> TestbedSpec:
    """Return `spec` with the declared type of each key. Its constructor keeps lists, tables and NumPy's values."""
    try:
        table = msgspec.to_builtins(spec, enc_hook=convert_number)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"testbed: {error}") from error
    return convert_document(table, TestbedSpec, "testbed")


def fetch_cluster_testbed(client: Client) -> TestbedChoice:
    configuration, source = client.get_configuration(), f"the cluster at {client.urls[0]}"
    settings = convert_reported_settings(configuration.settings, f"the settings of {source}")
    return TestbedChoice(configuration.testbed, settings, source)
