"""Turns this release into a later one, in a process that imports this file as `sitecustomize`.

The later release has one more protocol version. Under it, a gateway sends a request that this release cannot decode,
and a shard's `apply` counts each creation.
"""

from qlease.protocol import versions

GATE = versions.MAX_PROTOCOL_VERSION = versions.MAX_PROTOCOL_VERSION + 1


def install_gated_changes():
    from qlease.gateway.backend import Backend
    from qlease.ledger import service
    from qlease.ledger.state.machine import LedgerState
    from qlease.protocol.ledger_api import CreateProgram, LedgerRequest

    class AnnounceProgram(LedgerRequest, frozen=True):
        pass

    call, handle_request = Backend.call, service.LedgerService.handle_request
    create_program = LedgerState._create_program

    async def announce_and_call(backend, replicas, request, response_type):
        if isinstance(request, CreateProgram) and backend.layout.protocol_version >= GATE:
            assert await call(backend, replicas, AnnounceProgram(), str) == "announced"
        return await call(backend, replicas, request, response_type)

    def handle_any_request(node, request, reply):
        reply.send("announced") if isinstance(request, AnnounceProgram) else handle_request(node, request, reply)

    def count_and_create(state, command):
        if state.layout.protocol_version >= GATE:
            state.record.counters["gated_creations"] = state.record.counters.get("gated_creations", 0) + 1
        return create_program(state, command)

    service.Request |= AnnounceProgram
    Backend.call, service.LedgerService.handle_request = announce_and_call, handle_any_request
    LedgerState._create_program = count_and_create


install_gated_changes()
