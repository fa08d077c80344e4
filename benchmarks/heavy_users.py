"""Legal traffic of one user that once harmed the others. `isolation.py` runs each scenario at a `scale` of 1 or 10."""

import asyncio
import io
import itertools
import random
from collections import Counter
from functools import partial

import aiohttp
import stim

QASM_HEADER = 'OPENQASM 3; include "stdgates.inc";'
FINAL_STATES = ("completed", "failed", "cancelled")


class HttpUser:
    """Sends each request to the next gateway, without retries. `outcomes` counts what happened."""

    def __init__(self, session, urls, token):
        self.session, self.outcomes = session, Counter()
        self._urls, self._headers = itertools.cycle(urls), {"Authorization": f"Bearer {token}"}

    def send_request(self, method, path, body=None):
        return self.session.request(method, next(self._urls) + path, json=body, headers=self._headers)

    async def fetch_json(self, method, path, body=None):
        async with self.send_request(method, path, body) as response:
            return await response.json()

    async def submit_program(self, body):
        """Return the program object, or None if it was not accepted."""
        program = await self.fetch_json("POST", "/v1/programs", body)
        if "id" not in program:
            self.outcomes[f"{program['error']['code']} ({program['error'].get('resource')})"] += 1
            return None
        self.outcomes["accepted"] += 1
        return program

    async def wait_until_final(self, program):
        program_id = program["id"]
        while program.get("state") not in FINAL_STATES:
            program = await self.fetch_json("GET", f"/v1/programs/{program_id}?wait_s=10")
        self.outcomes[program["state"]] += 1
        return program

    async def run_program(self, body):
        program = await self.submit_program(body)
        return program and await self.wait_until_final(program)

    async def repeat_program(self, body):
        while True:
            if await self.run_program(body) is None:
                await asyncio.sleep(1)

    async def repeat_download(self, path, line_count):
        while True:
            try:
                async with self.send_request("GET", path) as response:
                    count = 0
                    async for chunk in response.content.iter_any():
                        count += chunk.count(b"\n")
                        self.outcomes["bytes"] += len(chunk)
                outcome = "downloaded" if count == line_count else f"status {response.status} with other lines"
            except aiohttp.ClientError as error:
                outcome = type(error).__name__
            self.outcomes[outcome] += 1

    async def repeat_request(self, method, path, content=None):
        while True:
            data = content and io.BytesIO(content)
            async with self.session.request(
                method, next(self._urls) + path, data=data, headers=self._headers
            ) as response:
                await response.read()
            self.outcomes[f"status {response.status}"] += 1


def build_layers(qubit_count, layer_count, remote_period):
    """Return a circuit on two processors with about `qubit_count` operations in each layer, in a short source."""
    half = qubit_count // 2
    layer = f"for int i in [1:{remote_period - 1}] {{ h q; }} cx q[0], q[{half}]; h q[1:{half - 1}]; h q[{half + 1}:];"
    source = f"{QASM_HEADER} qubit[{qubit_count}] q; for int j in [1:{layer_count // remote_period}] {{ {layer} }}"
    return {"source": source, "partition": [qubit // half for qubit in range(qubit_count)], "shots": 0}


def build_random_gates(operation_count, qubit_count, remote_share):
    """Return a Stim circuit on two processors that compresses badly."""
    generator, half, lines = random.Random(operation_count), qubit_count // 2, []
    for _ in range(operation_count):
        first, second = generator.sample(range(half), 2)
        side = generator.choice((0, half))
        if generator.random() < remote_share:
            lines.append(f"CX {first + side} {second + half - side}")
        else:
            lines.append(generator.choice((f"H {first + side}", f"CX {first + side} {second + side}")))
    return {"source": "\n".join(lines), "partition": [qubit // half for qubit in range(qubit_count)], "shots": 0}


def build_noisy_state_vector(qubit_count=18, layer_count=20):
    generator, lines = random.Random(1), [f"{QASM_HEADER} qubit[{qubit_count}] q; bit[{qubit_count}] c;"]
    for layer in range(layer_count):
        lines += [f"U({generator.random()}, {generator.random()}, 0) q[{qubit}];" for qubit in range(qubit_count)]
        lines += [f"cx q[{qubit}], q[{qubit + 1}];" for qubit in range(layer % 2, qubit_count - 1, 2)]
    return {"source": "\n".join([*lines, "c = measure q;"]), "partition": [qubit // 3 for qubit in range(qubit_count)]}


def build_surface_code(round_count):
    noise = dict.fromkeys(("after_clifford_depolarization", "before_measure_flip_probability"), 0.001)
    circuit = stim.Circuit.generated("surface_code:rotated_memory_z", distance=11, rounds=round_count, **noise)
    return {"source": str(circuit), "optimize": False}


async def prepare_programs(user, body, count):
    return [partial(user.repeat_program, body)] * count


async def prepare_downloads(user, count, kind):
    program = await user.run_program(build_random_gates(20_000, 200, 0.03))
    line_count = program["operation_count" if kind == "results" else "heralded_pair_count"]
    return [partial(user.repeat_download, f"/v1/programs/{program['id']}/{kind}", line_count)] * count


async def prepare_followers(user, count):
    program = await user.submit_program(build_layers(100, 9900, 30))
    path = f"/v1/programs/{program['id']}/results?follow=true"
    return [partial(user.repeat_download, path, program["operation_count"])] * count


async def prepare_listings(user, count):
    for _ in range(40):
        await asyncio.gather(*(user.run_program({"source": "H 0", "shots": 0}) for _ in range(50)))
    return [partial(user.repeat_request, "GET", "/v1/programs?limit=10000")] * count


async def prepare_status_reads(user, count):
    program = await user.run_program(UNIFORM_BITS | {"shots": 900})
    return [partial(user.repeat_request, "GET", f"/v1/programs/{program['id']}")] * count


async def prepare_large_bodies(user, count):
    body = b'{"source": "H 0\\n#%b", "shots": 0}' % (b"x" * (60 << 20))
    return [partial(user.repeat_request, "POST", "/v1/programs", body)] * count


def prepare_all_pairs(user, scale):
    gates = (f"CX {first} {second}" for first, second in itertools.combinations(range(96), 2))
    return prepare_programs(user, {"source": "\n".join(gates), "partition": list(range(96)), "shots": 0}, scale)


def prepare_wide_program(user, scale):
    qubit_count = 96 * 256
    source = f"{QASM_HEADER} qubit[{qubit_count}] q; h q; for int i in [1:5000] {{ cx q[0], q[256]; }}"
    partition = [qubit // 256 for qubit in range(qubit_count)]
    return prepare_programs(user, {"source": source, "partition": partition, "shots": 0}, scale)


NOISE_CHANNELS = {"source": "H 0\nREPEAT 995000 {\nDEPOLARIZE2(0.01) 0 1 2 3\n}\nM 0 1"}
RUNAWAY_LOOP = {"source": f"{QASM_HEADER} qubit q; int n = 0; while (n >= 0) {{ n += 1; }}"}
UNIFORM_BITS = {"source": f"{QASM_HEADER} qubit[60] q; bit[60] c; h q; c = measure q;", "shots": 120_000}

# Each takes the user and the scale, and returns the functions that then run concurrently until they are cancelled.
SCENARIOS = {
    "none": lambda user, scale: prepare_programs(user, None, 0),
    "noise-channels": lambda user, scale: prepare_programs(user, NOISE_CHANNELS, scale),
    "large-programs": lambda user, scale: prepare_programs(user, build_layers(100, 9900, 30), 4 * scale),
    "random-programs": lambda user, scale: prepare_programs(user, build_random_gates(990_000, 100, 0.001), 4 * scale),
    "surface-code": lambda user, scale: prepare_programs(user, build_surface_code(100), scale),
    "large-counts": lambda user, scale: prepare_programs(user, UNIFORM_BITS, scale),
    "few-downloads": lambda user, scale: prepare_downloads(user, 32 * scale, "results"),
    "downloads": lambda user, scale: prepare_downloads(user, 200 * scale, "results"),
    "pair-downloads": lambda user, scale: prepare_downloads(user, 200 * scale, "pairs"),
    "followers": lambda user, scale: prepare_followers(user, 200 * scale),
    "listings": lambda user, scale: prepare_listings(user, 20 * scale),
    "status-reads": lambda user, scale: prepare_status_reads(user, 200 * scale),
    "large-bodies": prepare_large_bodies,
    "all-pairs": prepare_all_pairs,
    "sampling": lambda user, scale: prepare_programs(user, build_noisy_state_vector(), 20 * scale),
    "data-qubits": prepare_wide_program,
    "runaway-loop": lambda user, scale: prepare_programs(user, RUNAWAY_LOOP, 5 * scale),
}


def open_session():
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout())


async def run_heavy_user(urls, token, scenario, scale, connection):
    """Send "ready", start at a message, and stop at the next. Then send the outcomes."""
    async with open_session() as session:
        user = HttpUser(session, urls, token)
        actions = await SCENARIOS[scenario](user, scale)
        connection.send("ready")
        await asyncio.to_thread(connection.recv)
        tasks = [asyncio.create_task(action()) for action in actions]
        await asyncio.to_thread(connection.recv)
        for task in tasks:
            task.cancel()
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(result, Exception):
                user.outcomes[type(result).__name__] += 1
        connection.send(dict(user.outcomes))
