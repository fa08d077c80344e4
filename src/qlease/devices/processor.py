"""A simulated processor: it runs the parts that are placed on it, and swaps for the routes that pass through it."""

from qlease.devices.attempt import EndAttempt
from qlease.devices.decision_recorder import DecisionRecorder
from qlease.devices.execution import PartExecution
from qlease.devices.host import DeviceHost, Run
from qlease.devices.joining import Joiner
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.pair_source import PairSource
from qlease.devices.route_stop import RouteStop
from qlease.devices.slots import Port, SlotPool
from qlease.devices.teleportation import Teleporter
from qlease.model.part_graph import REMOTE
from qlease.protocol.reports import ATTEMPT_BITS, Outcome, PartPlan, RunPlan

# The routes of one direction of an edge, and those of them that have several hops.
_RouteChoice = tuple[list[RouteStop], list[RouteStop]]
_FIRST_ATTEMPT = int(Outcome.LIVE)


class _RouteChoices(dict[int, _RouteChoice]):
    """One run's routes by the kind of a remote operation. A wide program has thousands, so each is prepared on use."""

    def __init__(self, table: OpenAttempts, run: Run, plan: RunPlan) -> None:
        super().__init__()
        self._run = run
        self._table = table
        self._routes = plan.placement.routes

    def __missing__(self, kind: int) -> _RouteChoice:
        edge, is_last_end = divmod(kind - REMOTE, 2)
        end, table = -1 if is_last_end else 0, self._table
        stops = [table.stops[route if route[end] == table.processor else route[::-1]] for route in self._routes[edge]]
        self._run.backpressure.ports |= {stop.ports[0].link: stop.ports[0] for stop in stops}
        choice = self[kind] = (stops, [stop for stop in stops if not stop.is_one_hop])
        return choice


class Processor:
    """`executions` is keyed by run, and `ports` by link."""

    def __init__(self, host: DeviceHost, index: int, ports: dict[int, Port], source_type: type[PairSource]) -> None:
        self._host = host
        # A sequential swap asks for its second slot only when it holds a half, so that slot must not be lent elsewhere.
        lends_ahead = source_type.lends_slots_ahead and host.layout.settings.swapping != "sequential"
        self.slots = SlotPool(host.testbed, index, ports, lends_ahead)
        self.table = table = OpenAttempts(host, index, ports, self.slots)
        self.teleporter = Teleporter(host, table)
        self.joiner = Joiner(host, table, self.teleporter)
        self.source = source = source_type(host, table, self.teleporter, self.joiner)
        table.request_pairs, table.withdraw_attempt = source.request_pairs, source.withdraw_attempt
        table.get_pause_log = source.get_pause_log
        if host.is_tracing:
            DecisionRecorder(host, table, source)
        self.executions: dict[int, PartExecution] = {}
        self._route_choices: dict[int, _RouteChoices] = {}

    def start_part(self, run: Run, plan: RunPlan, part: PartPlan) -> None:
        self._route_choices[plan.run] = _RouteChoices(self.table, run, plan)
        self.executions[run.number] = PartExecution(self._host, run, plan, part, self._start_operation)

    def stop_run(self, run: int) -> None:
        self.executions.pop(run, None)
        self._route_choices.pop(run, None)
        self.table.stop_run(run)
        self.source.stop_run(run)

    def check_timeouts(self) -> None:
        self.teleporter.check_timeouts()
        self.source.check_timeouts()
        for execution in list(self.executions.values()):
            execution.check_timeouts()

    def _start_operation(self, execution: PartExecution, index: int, number: int, kind: int, ready_ns: int) -> None:
        stops, alternatives = self._route_choices[execution.run.number][kind]
        # Both ends must choose alike. The multiplier spreads any regular pattern of numbers over the routes.
        stop = stops[(number * 0x9E3779B1 >> 16) % len(stops)] if alternatives else stops[0]
        attempt = EndAttempt(execution, index, ready_ns, number << ATTEMPT_BITS, stop, alternatives)
        self.table.attempts[attempt.attempt_id] = attempt
        self.source.request_pairs(attempt, ready_ns, _FIRST_ATTEMPT)
