"""Forecasts a compiled and placed program. It runs in a compiler process, because it can take a second."""

import msgspec

from qlease.compiler.context import CompileContext
from qlease.compiler.payload import ForecastRequest
from qlease.compiler.pipeline import compile_submission
from qlease.compiler.submission import decode_submission
from qlease.forecast.runs import forecast_program
from qlease.model.slots import build_backbone_testbed
from qlease.model.testbed import Testbed, apply_noise
from qlease.protocol.estimates import RunForecast
from qlease.protocol.program_codec import FIRST_PART_SECTION, FRAME_SECTION


def forecast_request(request: ForecastRequest) -> RunForecast:
    testbed = Testbed(apply_noise(request.testbed, request.demand.options.noise))
    if request.program is None:
        submission = msgspec.structs.replace(decode_submission(request.body), optimize=False, shots=0, executions=1)
        graph = compile_submission(submission, testbed, CompileContext(request.settings)).graph
        part_graphs, frame_graph = list(graph.parts), graph.frame
    else:
        sections = range(FIRST_PART_SECTION, FIRST_PART_SECTION + len(request.demand.qubit_counts))
        frame_graph, *part_graphs = (bytes(request.program.unpack_section(i)) for i in (FRAME_SECTION, *sections))
    testbed = build_backbone_testbed(testbed) if request.spans_regions else testbed
    return forecast_program(part_graphs, frame_graph, request.demand, request.estimate, testbed, request.settings)
