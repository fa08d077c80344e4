import json
import os
import uuid

import pytest

from tests.archive.harness import use_small_limits
from tests.verify.harness import create_cluster


@pytest.fixture
def cluster():
    with use_small_limits():
        yield create_cluster()


@pytest.fixture
def s3_server():
    """Return the URL of an unused prefix, and the variables that lead to its server on loopback."""
    if "QLEASE_TEST_S3" not in os.environ:
        pytest.skip("no S3 server runs; .ci/run starts one")
    settings = json.loads(os.environ["QLEASE_TEST_S3"])
    assert settings["endpoint"].startswith("http://127.0.0.1:")
    variables = {
        "AWS_ENDPOINT_URL": settings["endpoint"],
        "AWS_ACCESS_KEY_ID": settings["accessKey"],
        "AWS_SECRET_ACCESS_KEY": settings["secretKey"],
    }
    return f"s3://{settings['bucket']}/{uuid.uuid4().hex}", variables


@pytest.fixture(autouse=True)
def remove_ambient_settings(monkeypatch):
    """No test reaches an endpoint, or uses a key or a proxy, that the machine's user has set."""
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
