import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from qlease.runtime.network.connection import MALFORMED_INPUT_ERRORS
from qlease.runtime.network.framing import HEADER, FrameDecoder, ProtocolError, encode_frame
from qlease.runtime.network.handshake import Handshake

SECRET = b"s" * 32
seeded = settings(derandomize=True, deadline=None, database=None, max_examples=200)


def split_bytes(data, offsets):
    return [data[start:end] for start, end in itertools.pairwise([0, *sorted(offsets), len(data)])]


@seeded
@given(st.lists(st.binary(min_size=1, max_size=40)), st.lists(st.integers(0, 300)))
def test_any_split_of_the_stream_gives_the_same_payloads(payloads, offsets):
    decoder = FrameDecoder()
    chunks = split_bytes(b"".join(map(encode_frame, payloads)), offsets)
    assert [payload for chunk in chunks for payload in decoder.decode(chunk)] == payloads


@seeded
@given(st.lists(st.binary(max_size=12) | st.integers(0, 20).map(HEADER.pack)))
def test_arbitrary_input_gives_a_prefix_of_the_stream_or_a_protocol_error(chunks):
    decoder, payloads = FrameDecoder(16), []
    try:
        for chunk in chunks:
            payloads += decoder.decode(chunk)
    except ProtocolError as error:
        assert "outside 1..16" in str(error)
    assert b"".join(chunks).startswith(b"".join(map(encode_frame, payloads)))
    assert all(0 < len(payload) <= 16 for payload in payloads)


@pytest.mark.parametrize("size", [0, 17, 2**32 - 1])
def test_invalid_size_is_refused_before_its_body_arrives(size):
    with pytest.raises(ProtocolError, match=f"frame size {size} "):
        FrameDecoder(16).decode(HEADER.pack(size))


def test_handshake_authenticates_both_sides():
    dialer, acceptor = Handshake(SECRET, "a", "b"), Handshake(SECRET, "b")
    proof = dialer.handle_payload(acceptor.handle_payload(dialer.create_hello()))
    assert dialer.is_complete and not acceptor.is_complete
    assert acceptor.handle_payload(proof) is None
    assert acceptor.is_complete and acceptor.peer_name == "a"


def test_dialer_refuses_an_acceptor_with_another_secret():
    dialer, acceptor = Handshake(SECRET, "a", "b"), Handshake(b"t" * 32, "b")
    with pytest.raises(ProtocolError, match="cluster secret"):
        dialer.handle_payload(acceptor.handle_payload(dialer.create_hello()))


def test_proof_is_valid_on_one_connection_only():
    dialer, first, second = Handshake(SECRET, "a", "b"), Handshake(SECRET, "b"), Handshake(SECRET, "b")
    hello = dialer.create_hello()
    proof = dialer.handle_payload(first.handle_payload(hello))
    second.handle_payload(hello)
    with pytest.raises(ProtocolError, match="cluster secret"):
        second.handle_payload(proof)


def test_acceptor_refuses_a_connection_for_another_node():
    with pytest.raises(ProtocolError, match="addressed to c"):
        Handshake(SECRET, "b").handle_payload(Handshake(SECRET, "a", "c").create_hello())


@seeded
@given(st.integers(0, 22), st.binary(max_size=8), st.binary(min_size=1, max_size=40))
def test_mutated_handshake_raises_only_malformed_input_errors(offset, replacement, proof):
    hello, acceptor = Handshake(SECRET, "a", "b").create_hello(), Handshake(SECRET, "b")
    with pytest.raises(MALFORMED_INPUT_ERRORS):
        acceptor.handle_payload(hello[:offset] + replacement + hello[offset + len(replacement) :])
        acceptor.handle_payload(proof)
    assert not acceptor.is_complete


def test_dialer_refuses_a_process_of_an_earlier_epoch_at_the_present_address():
    dialer = Handshake(SECRET, "a", "b", lambda name: 2 * (name == "b"))
    challenge = Handshake(SECRET, "b").handle_payload(dialer.create_hello())
    with pytest.raises(ProtocolError, match="has replaced"):
        dialer.handle_payload(challenge)
