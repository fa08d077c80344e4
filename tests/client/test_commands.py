"""The program and admin commands against a stub gateway."""

import json
import signal
import subprocess
import sys
import threading
from types import SimpleNamespace

import pytest

import qlease
from qlease.cli import output
from qlease.cli.main import main
from qlease.model.batch import build_batch_status
from qlease.model.program import PointRange
from tests.client.stub_gateway import PAUSE, Stream, build_error, build_status, encode_results

COMPLETED = build_status(state="completed", name="[red]\x1b[2J", counts={"00": 6, "11": 2}, shots=8)
USER = {"name": "bob", "role": "user", "weight": 2.0, "max_active_programs": None, "token": "issued"}


@pytest.fixture
def circuit(tmp_path):
    path = tmp_path / "circuit.qasm"
    path.write_text('OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\nh q;\n')
    return path


@pytest.fixture
def run_command(capsys, start_gateway):
    def run(*arguments):
        with pytest.raises(SystemExit) as exit_info:
            main(list(map(str, arguments)))
        return exit_info.value.code, *capsys.readouterr()

    return run


def test_run_sends_its_options_and_prints_the_program_object(start_gateway, run_command, circuit, tmp_path):
    gateway = start_gateway((201, COMPLETED))
    (tmp_path / "parts").write_text("3 4")
    options = ["--partition", tmp_path / "parts", "--pinned", "--shots", 8, "--executions", 2, "--ideal", "--seed", 5]
    exit_status, stdout, _ = run_command("run", circuit, "--url", gateway.url, "--json", *options)
    assert (exit_status, json.loads(stdout)["counts"]) == (0, {"00": 6, "11": 2})
    assert gateway.requests[0].body == {
        "source": circuit.read_text(),
        "partition": [3, 4],
        "pinned": True,
        "shots": 8,
        "executions": 2,
        "ideal": True,
        "seed": 5,
        "name": "circuit.qasm",
    }


def test_summary_shows_counts_and_escapes_user_text(start_gateway, run_command, circuit, monkeypatch):
    monkeypatch.setenv("QLEASE_URL", start_gateway((201, COMPLETED)).url)
    _, stdout, _ = run_command("run", circuit)
    assert "75.0%" in stdout
    assert r"[red]\x1b[2J" in stdout


@pytest.mark.parametrize(
    ("response", "expected_status", "message"),
    [
        ((201, build_status(state="failed", error="link 1-2 is down")), 1, "link 1-2 is down"),
        (build_error(401, "unauthenticated"), 1, "QLEASE_TOKEN"),
        (build_error(400, "invalid_input"), 2, "invalid_input message"),
        (build_error(422, "infeasible"), 3, "infeasible message"),
        (build_error(429, "overloaded", retry_after_s=1.5), 3, "retry after 1.5 s"),
    ],
)
def test_exit_status_follows_the_error(start_gateway, run_command, circuit, response, expected_status, message):
    exit_status, _, stderr = run_command("run", circuit, "--url", start_gateway(response).url)
    assert exit_status == expected_status
    assert message in stderr


def test_missing_url_and_token_name_their_source(start_gateway, run_command):
    assert "qlease cluster status" in run_command("list")[2]
    gateway = start_gateway(build_error(401, "unauthenticated"))
    assert "admin.token" in run_command("list", "--url", gateway.url)[2]


def test_invalid_input_is_reported_before_a_cluster_starts(run_command, circuit, monkeypatch):
    monkeypatch.setattr("qlease.cluster.launcher.start_cluster", lambda *_: pytest.fail("a cluster was started"))
    assert run_command("run", circuit, "--pinned")[0] == 2
    assert run_command("run", circuit, "--testbed", "unknown")[0] == 2
    assert run_command("run", circuit.with_name("missing.qasm"))[0] == 2
    circuit.write_text(circuit.read_text() + "h r[0];\n")
    exit_status, _, stderr = run_command("run", circuit)
    assert exit_status == 2
    assert "line 5" in stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupt_cancels_the_program(start_gateway, circuit, signal_number):
    is_waiting = threading.Event()

    def respond(request):
        if request.method == "GET":
            is_waiting.set()
        return 200, build_status(state="cancelled" if request.path.endswith("/cancel") else "running")

    command = [sys.executable, "-m", "qlease", "run", circuit, "--url", start_gateway(respond).url]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert is_waiting.wait(120)
        process.send_signal(signal_number)
        _, stderr = process.communicate(timeout=120)
    assert (process.returncode, stderr) == (1, "error: program ab12 was cancelled\n")


def test_results_prints_one_json_line_each(start_gateway, run_command):
    gateway = start_gateway((200, COMPLETED), Stream(encode_results([3, 4])))
    _, stdout, _ = run_command("results", "ab12", "--start", 3, "--json", "--url", gateway.url)
    assert [json.loads(line)["sequence"] for line in stdout.splitlines()] == [3, 4]


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("user create bob --weight 2", ("POST", "/v1/users", {"name": "bob", "weight": 2.0})),
        ("user update bob --max-active-programs none", ("PATCH", "/v1/users/bob", {"max_active_programs": None})),
        ("user rotate bob", ("POST", "/v1/users/bob/token", None)),
        ("user revoke bob", ("DELETE", "/v1/users/bob/token", None)),
        ("drain --processor 0", ("POST", "/v1/drain", {"processor": 0, "drained": True})),
        ("drain --link 3 4 --undo", ("POST", "/v1/drain", {"link": [3, 4], "drained": False})),
        ("retention 2d", ("PUT", "/v1/retention", {"retention_s": 172_800.0})),
        ("retention none", ("PUT", "/v1/retention", {"retention_s": None})),
    ],
)
def test_admin_command_sends_its_request(start_gateway, run_command, command, expected):
    gateway = start_gateway((200, USER))
    assert run_command(*command.split(), "--url", gateway.url)[0] == 0
    assert [(request.method, request.path, request.body) for request in gateway.requests] == [expected]


@pytest.mark.parametrize("command", ["run", "bench"])
def test_interrupt_before_acceptance_exits_with_status_1_and_no_traceback(start_gateway, circuit, command):
    requested = threading.Event()
    gateway = start_gateway(lambda request: requested.set() or PAUSE)
    arguments = [command, circuit if command == "run" else "adjacent", "--url", gateway.url]
    with subprocess.Popen([sys.executable, "-m", "qlease", *arguments], stderr=subprocess.PIPE, text=True) as process:
        assert requested.wait(60)
        process.send_signal(signal.SIGINT)
        expected = "error: interrupted\n"
        if command == "run":
            assert "Ctrl-C exits now" in process.stderr.readline()
            process.send_signal(signal.SIGINT)
            expected = "error: interrupted, and the program may still run; `qlease list --unfinished` shows it\n"
        assert (process.communicate(timeout=60)[1], process.returncode) == (expected, 1)


def test_retention_period_without_a_unit_is_refused(start_gateway, run_command):
    gateway = start_gateway((200, {}))
    status, _, stderr = run_command("retention", "90", "--url", gateway.url)
    assert (status, gateway.requests) == (2, []) and "unit" in stderr


def test_retention_prints_a_change_that_a_shard_lacks(start_gateway, run_command):
    gateway = start_gateway((200, {"retention_s": 0.25, "requested_retention_s": None}))
    stdout = run_command("retention", "--url", gateway.url)[1]
    assert "for 0.25 s after" in stdout and "change to none has not reached" in stdout


@pytest.mark.parametrize(("retention_s", "expected"), [(7_776_000, "90 days"), (3600, "1 hour"), (90, "90 s")])
def test_retention_is_printed_in_its_largest_unit(start_gateway, run_command, retention_s, expected):
    gateway = start_gateway((200, {"retention_s": retention_s, "requested_retention_s": retention_s}))
    assert f"for {expected} after" in run_command("retention", "--url", gateway.url)[1]


@pytest.mark.parametrize("group", [(), ("cluster",), ("user",), ("archive",), ("testbed",)])
def test_help_truncates_no_summary(run_command, group):
    summaries = run_command(*group, "--help")[1].partition("Commands:")[2]
    assert summaries and "..." not in summaries


@pytest.mark.parametrize("is_terminal", [True, False])
def test_slow_start_is_reported_only_at_a_terminal(monkeypatch, is_terminal):
    is_written = threading.Event()
    monkeypatch.setattr(output, "_SLOW_START_S", 0)
    monkeypatch.setattr(sys, "stderr", SimpleNamespace(isatty=lambda: is_terminal, write=lambda _: is_written.set()))
    with output.report_slow_start():
        assert is_written.wait(60 if is_terminal else 0.1) == is_terminal


def test_batch_without_its_first_program_is_found_and_is_never_complete(start_gateway, run_command):
    program = build_status(id="ab13", state="completed", points=PointRange(2, 2, 4), executions=2)
    batch = build_batch_status([program], "ab12")

    def respond(request):
        if request.path.endswith("/results"):
            return Stream(encode_results([0]))
        return (200, batch) if request.path.startswith("/v1/batches/") else build_error(404, "not_found")

    url = start_gateway(respond).url
    assert "incomplete" in run_command("status", "ab12", "--url", url)[1]
    status, stdout, stderr = run_command("results", "ab12", "--url", url)
    assert (status, stdout.split()[0]) == (1, "ab13") and "2 of 4 points" in stderr
    with qlease.Client(url, "secret") as client:
        handle = client.get_batch("ab12")
        assert handle.locate_point(3) == (handle.jobs[0], range(1, 2))
        with pytest.raises(qlease.NotFoundError, match="point 0"):
            handle.locate_point(0)
        with pytest.raises(qlease.ProgramFailedError, match="incomplete"):
            handle.result()
