import ssl

import pytest

from qlease.runtime.network.tls import TlsSession
from tests.runtime.test_runner import create_tls_credentials


@pytest.fixture
def sessions(tmp_path):
    credentials = create_tls_credentials(tmp_path / "tls")
    dialer, acceptor = TlsSession(credentials.client_context, True), TlsSession(credentials.server_context, False)
    finished = dialer.continue_handshake(acceptor.continue_handshake(dialer.continue_handshake(b"")))
    acceptor.continue_handshake(finished + dialer.encrypt(b"early"))
    assert (dialer.is_established, acceptor.is_established, acceptor.decrypt(b"")) == (True, True, b"early")
    return dialer, acceptor


@pytest.mark.parametrize("chunk_size", [1, 7, 5000, 1 << 20])
def test_any_split_of_the_ciphertext_gives_the_whole_plaintext(sessions, chunk_size):
    dialer, acceptor = sessions
    parts = [b"a", b"plaintext" * 5000, b"b", b"c"]
    data = b"".join(map(dialer.encrypt, parts))
    assert b"plaintext" not in data
    chunks = [acceptor.decrypt(data[start : start + chunk_size]) for start in range(0, len(data), chunk_size)]
    assert b"".join(chunks) == b"".join(parts)


def test_corrupted_record_is_an_error(sessions):
    dialer, acceptor = sessions
    data = dialer.encrypt(b"payload")
    with pytest.raises(ssl.SSLError):
        acceptor.decrypt(data[:-1] + bytes([data[-1] ^ 1]))


def test_end_of_the_session_is_an_error_although_data_follows(sessions):
    dialer, acceptor = sessions
    with pytest.raises(ssl.SSLWantReadError):
        dialer._ssl.unwrap()
    with pytest.raises(ssl.SSLError):
        acceptor.decrypt(dialer._outgoing.read() + b"more data")
