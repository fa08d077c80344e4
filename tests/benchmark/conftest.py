from tests.client.conftest import start_gateway

__all__ = ["start_gateway"]
