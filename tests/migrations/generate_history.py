"""Has earlier releases write a random history, and stores their data directory with what they served.

    python -m tests.migrations.generate_history OUTPUT.tar.xz SEED QLEASE [QLEASE ...]

Each QLEASE is the command of an installed release, which opens the data that the one before has left. An odd SEED ends
with SIGKILL. Coordinator 0 never takes a snapshot, 1 takes one in the middle of each release's run, and 2 at its end.
`expected.json` has the administrative changes that were acknowledged, and the programs as the last release served them.
"""

import json
import os
import secrets
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from random import Random

import httpx
import psutil

STEP_COUNT = 120
# The programs are pinned to processors 0 to 2, and only 5 to 7 are drained at random.
DRAINED_DEVICES = [{"processor": 5}, {"processor": 6}, {"link": [6, 7]}]
CLUSTER_OPTIONS = "--testbed small --coordinators 3 --workers 2 --shards 1 --set unavailable_timeout_s=3"
HEADER = 'OPENQASM 3.0; include "stdgates.inc"; qubit[3] q; bit[3] c;\n'
FINAL_STATES = ("completed", "failed", "cancelled")
# Python imports this into every process of the cluster. A replica takes a snapshot when it finds a file of its name.
SNAPSHOT_HOOK = """
from pathlib import Path

try:
    from qlease.raft.replication.snapshots import Snapshotter
except ModuleNotFoundError:  # Up to 0.6.0.
    from qlease.consensus.snapshots import Snapshotter

create_snapshot = Snapshotter.create_snapshot

def get_marker(self):
    return Path(__file__).with_name(self._member.name)

def create_marked_snapshot(self):
    create_snapshot(self)
    get_marker(self).unlink()

Snapshotter.create_snapshot = create_marked_snapshot
Snapshotter.is_due = lambda self: not self._save_count and get_marker(self).exists()
"""


class HistoryWriter:
    def __init__(self, directory, seed):
        self.data_directory, self.hook_directory = directory / "data", directory / "hook"
        self.hook_directory.mkdir()
        (self.hook_directory / "sitecustomize.py").write_text(SNAPSHOT_HOOK)
        self.random = Random(seed)
        self.users = {"admin": {"name": "admin", "role": "admin", "weight": 1.0, "max_active_programs": None}}
        self.token_owners, self.withdrawn_tokens, self.drained_devices = {}, [], []
        self.program_ids, self.deleted_ids, self.retention_s = [], [], None

    def run_command(self, *arguments):
        environment = os.environ | {"PYTHONPATH": str(self.hook_directory)}
        command = [self.command, "cluster", *arguments, "--data-dir", self.data_directory]
        return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE).stdout

    def start_release(self, command, options=CLUSTER_OPTIONS):
        self.command = command
        self.run_command("up", *([] if self.data_directory.exists() else options.split()))
        status = json.loads(self.run_command("status", "--json"))
        token = (self.data_directory / "admin.token").read_text().strip()
        self.token_owners[token] = "admin"
        headers = {"Authorization": f"Bearer {token}"}
        self.http = httpx.Client(base_url=f"{status['urls'][0]}/v1", headers=headers, timeout=60, trust_env=False)
        # Batches came with 0.4.0, as did delays and detectors.
        self.has_batches = self.http.get("/batches").status_code == 405

    def send_request(self, method, path, body=None):
        """Repeat the request while its outcome is unknown, and return the decoded response."""
        headers = {"Idempotency-Key": secrets.token_hex(16)}
        while (response := self.http.request(method, path, json=body, headers=headers)).status_code in (429, 503):
            time.sleep(0.2)
        return response.raise_for_status().json() if response.status_code != 204 else None

    def change_user(self):
        random, name = self.random, f"user-{self.random.randrange(5)}"
        values = {
            "role": random.choice(["admin", "user"]),
            "weight": random.randint(1, 9),
            "max_active_programs": random.choice([None, 10, 20]),
        }
        if name not in self.users:
            self.users[name] = {"name": name, **values}
            self.token_owners[self.send_request("POST", "/users", self.users[name])["token"]] = name
        elif random.random() < 0.5:
            changes = dict(random.sample(sorted(values.items()), random.randint(1, 3)))
            self.send_request("PATCH", f"/users/{name}", changes)
            self.users[name] |= changes
        else:
            response = self.send_request(random.choice(["POST", "POST", "DELETE"]), f"/users/{name}/token")
            self.withdrawn_tokens += [token for token, owner in self.token_owners.items() if owner == name]
            self.token_owners = {token: owner for token, owner in self.token_owners.items() if owner != name}
            self.token_owners |= {response["token"]: name} if response else {}

    def toggle_drain(self, device=None):
        device = device or self.random.choice(DRAINED_DEVICES)
        is_drained = device not in self.drained_devices
        self.send_request("POST", "/drain", device | {"drained": is_drained})
        (self.drained_devices.append if is_drained else self.drained_devices.remove)(device)

    def set_retention(self, retention_s):
        self.send_request("PUT", "/retention", {"retention_s": retention_s})
        self.retention_s = retention_s

    def submit_program(self, gate_count=None, source=None, **fields):
        if source is None:
            gates = ["cx q[0], q[1];", "cz q[1], q[2];", "cx q[2], q[0];", "h q[0];", "x q[1];", "s q[2];"]
            body = self.random.choices(gates, k=gate_count or self.random.randint(2, 20))
            source = HEADER + "\n".join([*body, "c = measure q;"])
        submission = {"source": source, "partition": [0, 1, 2], "pinned": True, "shots": 16} | fields
        self.program_ids.append(self.send_request("POST", "/programs", submission)["id"])
        return self.program_ids[-1]

    def wait_for_program(self, program_id):
        while self.send_request("GET", f"/programs/{program_id}?wait_s=10")["state"] not in FINAL_STATES:
            pass

    def delete_program(self, program_id):
        self.wait_for_program(program_id)
        self.send_request("DELETE", f"/programs/{program_id}")
        self.program_ids.remove(program_id)
        self.deleted_ids.append(program_id)

    def take_random_step(self):
        draw = self.random.random()
        if draw < 0.55:
            self.change_user()
        elif draw < 0.75:
            self.toggle_drain()
        elif draw < 0.8:
            self.set_retention(self.random.choice([None, 3e9, 4e9]))
        elif draw < 0.94 or not self.program_ids:
            self.wait_for_program(self.submit_program(executions=self.random.randint(1, 2)))
        elif draw < 0.97:
            self.send_request("POST", f"/programs/{self.submit_program(executions=200)}/cancel")
        else:
            self.delete_program(self.random.choice(self.program_ids))

    def expire_programs(self):
        self.wait_for_program(self.submit_program())
        self.set_retention(1)
        while self.send_request("GET", "/programs")["programs"]:
            time.sleep(0.2)
        self.set_retention(None)
        self.program_ids, self.deleted_ids = [], self.program_ids

    def cause_rare_commands(self):
        """Cause what the random steps do not: an eviction, a failure, a rollback, a refusal, uploads and a move."""
        self.delete_program(self.submit_program())
        self.submit_program(20, executions=1000, shots=0)
        self.toggle_drain({"processor": 1})
        self.wait_for_program(self.program_ids[-1])
        self.toggle_drain({"processor": 1})
        self.submit_program(20, executions=10)
        self.run_command("stop-node", "worker-0")
        time.sleep(5 if self.has_batches else 0)
        self.run_command("start-node", "worker-0")
        self.wait_for_program(self.program_ids[-1])
        infeasible = {"source": HEADER + "cx q[0], q[1];", "deadline_s": 1e-6}
        assert self.http.post("/programs", json=infeasible, headers={"Idempotency-Key": "refused"}).status_code == 422
        if self.has_batches:
            self.submit_program(source=HEADER + "cx q[0], q[1]; delay[4s] q; c = measure q;")
            self.submit_program(source="H 0\nCX 0 1\nCX 1 2\nM 0 1 2\nDETECTOR rec[-1] rec[-2]")
            source = HEADER + "input float x; rx(x) q[0]; cx q[0], q[1]; c = measure q;"
            batch = self.send_request("POST", "/batches", {"source": source, "bindings": {"x": [0, 1, 2]}, "shots": 8})
            self.program_ids += [program["id"] for program in batch["programs"]]
        for program_id in self.program_ids:
            self.wait_for_program(program_id)

    def take_snapshots(self, coordinator):
        markers = [self.hook_directory / f"{group}-c{coordinator}" for group in ("catalog", "ledger-0")]
        for marker in markers:
            marker.touch()
        while any(marker.exists() for marker in markers):
            time.sleep(0.02)

    def write_history(self):
        for step in range(STEP_COUNT):
            self.take_random_step()
            if step == STEP_COUNT // 3:
                self.cause_rare_commands()
            elif step == STEP_COUNT // 2:
                self.take_snapshots(1)

    def read_program(self, program_id):
        path = f"/programs/{program_id}"
        program = {"status": self.send_request("GET", path)}
        for stream in ("results", "pairs"):
            lines = self.http.get(f"{path}/{stream}").raise_for_status().text.splitlines()
            program[stream] = [row for row in map(json.loads, lines) if row.get("state") != "live"]
        names = program["status"].get("outputs") or ()
        return program | {"outputs": {name: self.http.get(f"{path}/outputs/{name}").content.hex() for name in names}}

    def finish_history(self):
        """Start a program that runs for some seconds, across the upgrade, and return the expected state."""
        # A finished program lists late heralds until it is archived.
        time.sleep(3)
        programs = list(map(self.read_program, self.program_ids))
        program_id = self.submit_program(20, executions=200 if self.has_batches else 20)
        while not self.send_request("GET", f"/programs/{program_id}")["acknowledged_remote_operation_count"]:
            time.sleep(0.01)
        self.take_snapshots(2)
        time.sleep(0.3)
        programs.append(self.read_program(program_id))
        assert programs[-1]["status"]["state"] == "running"
        fields = ("users", "token_owners", "withdrawn_tokens", "drained_devices", "deleted_ids", "retention_s")
        return {field: getattr(self, field) for field in fields} | {"programs": programs}

    def kill_cluster(self, node_pid):
        supervisor = psutil.Process(node_pid).parent()
        processes = [supervisor, *supervisor.children(recursive=True)]
        for process in processes:
            process.kill()
        psutil.wait_procs(processes, 10)


def write_archive(output_path, seed, commands):
    with tempfile.TemporaryDirectory() as temporary_directory:
        writer = HistoryWriter(Path(temporary_directory), seed)
        for index, command in enumerate(commands):
            try:
                writer.start_release(command)
                node_pid = json.loads(writer.run_command("status", "--json"))["nodes"][0]["pid"]
                if not index:
                    writer.expire_programs()
                # Releases 0.4.0 and 0.5.0 can restore a drain when they replay an earlier log.
                writer.send_request("POST", "/drain", {"processor": 1, "drained": False})
                for program_id in writer.program_ids:
                    writer.wait_for_program(program_id)
                writer.write_history()
                expected = writer.finish_history()
                if seed % 2:
                    writer.kill_cluster(node_pid)
            finally:
                writer.run_command("down")
        (writer.data_directory / "expected.json").write_text(json.dumps(expected))
        assert len(list(writer.data_directory.glob("nodes/*/snapshot"))) == 4
        with tarfile.open(output_path, "w:xz", preset=9) as archive:
            for name in ("cluster.json", "admin.token", "credentials", "nodes", "expected.json"):
                archive.add(writer.data_directory / name, name)


if __name__ == "__main__":
    write_archive(sys.argv[1], int(sys.argv[2]), sys.argv[3:])
