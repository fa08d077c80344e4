import hashlib
import math
import os
import random
import subprocess
import sys
from decimal import Decimal

import numpy as np
import pytest

from qlease.model.fidelity import compute_pair_fidelity, compute_stored_fidelity
from qlease.model.portable_math import compute_exp, compute_log, sum_logs
from qlease.model.purification import compute_purified_state

WITHOUT_AVX_512 = {"NPY_DISABLE_CPU_FEATURES": "X86_V4 AVX512_ICL AVX512_SPR"}
WITHOUT_FMA = {
    "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4 AVX512_ICL AVX512_SPR",
    "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4,-AVX",
}
# Served results never change, so neither may this digest.
FIDELITY_DIGEST = "4dc12200fc81802b9098ef368cdc8384f17dda852036427ce1ca5551012951d0"


def compute_fidelity_digest():
    storages_ns, coherence_ns = np.arange(100_000) * 7919, 10**9
    fidelities = compute_stored_fidelity(0.98, storages_ns, coherence_ns)
    columns = [
        fidelities,
        *compute_purified_state(0.9, [storages_ns, storages_ns[::-1]], coherence_ns),
        [compute_pair_fidelity([0.99, 0.96], storage_ns, coherence_ns) for storage_ns in storages_ns[::5].tolist()],
        [sum_logs(page) for page in fidelities.reshape(50, -1)],
    ]
    return hashlib.sha256(np.concatenate(columns).astype("<f8").tobytes()).hexdigest()


def measure_error_ulps(value, exact):
    return float(abs(Decimal(value) - exact) / Decimal(math.ulp(value)))


@pytest.mark.parametrize("environment", [{}, WITHOUT_AVX_512, WITHOUT_FMA], ids=["native", "no-avx-512", "no-fma"])
def test_fidelities_do_not_depend_on_the_instruction_set(environment):
    output = subprocess.check_output([sys.executable, __file__], env=os.environ | environment, text=True)
    assert output.strip() == FIDELITY_DIGEST


def test_exponentials_of_floats_and_arrays_are_equal_and_accurate():
    generator, log_base = random.Random(0), Decimal(math.e).ln()
    exponents = [-(10 ** generator.uniform(-10, 2.8)) for _ in range(3000)]
    values = compute_exp(np.array(exponents)).tolist()
    assert values == list(map(compute_exp, exponents))
    exact_values = [(Decimal(exponent) * log_base).exp() for exponent in exponents]
    assert max(map(measure_error_ulps, values, exact_values)) < 0.502


@pytest.mark.parametrize(("exponent", "expected"), [(0, 1), (1, math.e), (-745, 5e-324), (-1e18, 0), (-math.inf, 0)])
def test_exponential_of_boundary_values(exponent, expected):
    assert compute_exp(exponent) == compute_exp(np.array([exponent]))[0] == expected


def test_logarithms_are_accurate():
    generator = random.Random(0)
    values = [5e-324, 1e300, *(1 - 10 ** generator.uniform(-15, 0) for _ in range(3000))]
    assert max(measure_error_ulps(compute_log(value), Decimal(value).ln()) for value in values) < 4
    assert (compute_log(0), compute_log(1)) == (-math.inf, 0)


@pytest.mark.parametrize("count", [1, 1000, 1001, 1_000_001])
@pytest.mark.parametrize("value", [0.25, 0.999, 1.0])
def test_sum_of_logarithms_does_not_underflow(value, count):
    assert sum_logs(np.full(count, value)) == pytest.approx(count * math.log(value), rel=1e-12, abs=0)


if __name__ == "__main__":
    print(compute_fidelity_digest())
