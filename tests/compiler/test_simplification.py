"""Values that are computed from measured bits keep their function when their trees are simplified."""

from random import Random

import pytest

from qlease.analysis.virtual import VirtualCluster
from qlease.compiler.frame import is_parity
from qlease.compiler.qasm import simplification
from qlease.compiler.qasm.predicates import build_constant_predicate, combine_truths, compare_clbits, negate_truth
from qlease.compiler.source import parse_source
from qlease.model.errors import InvalidInputError
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.conditions import evaluate_condition
from qlease.sampler.sampling import sample_counts
from tests.compiler.reference import QASM3
from tests.expected_failures import expect_error
from tests.sampler.circuits import assert_probabilities

BIT_COUNT = 6
ALL_SHOTS = (1 << 2**BIT_COUNT) - 1
# Shot i has the bits of the number i.
CLBIT_MASKS = [sum(1 << shot for shot in range(2**BIT_COUNT) if shot >> clbit & 1) for clbit in range(BIT_COUNT)]
# It succeeds with probability 0.02.
ATTEMPT = "reset a; ry(2 * arcsin(sqrt(0.02))) a;"
HEADER = f"{QASM3}def run_attempt(qubit a) -> bit {{ {ATTEMPT} return measure a; }} qubit a; bit c;"


def build_truth(random, depth):
    if not depth:
        clbits = random.sample(range(BIT_COUNT), random.choice((1, 1, 3)))
        return compare_clbits(random.choice(("equals", "less")), clbits, random.randrange(1 << len(clbits)))
    truth = combine_truths(random.choice(("and", "or", "xor")), [build_truth(random, depth - 1) for _ in range(2)])
    return negate_truth(truth) if random.random() < 0.3 else truth


def compute_truth_table(truth):
    return ALL_SHOTS * truth if isinstance(truth, bool) else evaluate_condition(truth.condition, CLBIT_MASKS, ALL_SHOTS)


def test_random_functions_keep_their_truth_tables():
    changed_count = 0
    for seed in range(300):
        random = Random(seed)
        truth, levels = build_truth(random, 6), dict(enumerate(random.sample(range(BIT_COUNT), BIT_COUNT)))
        simplified = simplification.Simplifier(levels).simplify_truth(truth)
        assert compute_truth_table(simplified) == compute_truth_table(truth)
        changed_count += simplified is not truth
    assert changed_count > 100


@pytest.mark.parametrize("operator", ["and", "or", "xor"])
@pytest.mark.parametrize("value", [False, True])
def test_constant_predicate_combines_as_its_value_but_stays_a_condition(operator, value):
    constant = negate_truth(build_constant_predicate(not value, 0))
    for other in (False, True, compare_clbits("equals", (1,), 1), build_constant_predicate(True, 2)):
        truth = combine_truths(operator, [constant, other])
        assert not isinstance(truth, bool)
        tables = ALL_SHOTS * value, compute_truth_table(other)
        assert compute_truth_table(truth) == getattr(int, f"__{operator}__")(*tables)


@pytest.mark.parametrize("seed", range(20))
def test_parity_stays_a_parity(seed):
    random = Random(seed)
    frame = [compare_clbits("equals", (clbit,), random.randrange(2)) for clbit in range(BIT_COUNT)]
    while (truth := max(frame, key=lambda item: item.size)).size < 200:
        target, source = random.sample(range(BIT_COUNT), 2)
        frame[target] = combine_truths("xor", [frame[target], frame[source], random.random() < 0.3])
    simplified = simplification.Simplifier(dict(enumerate(range(BIT_COUNT)))).simplify_truth(truth)
    assert compute_truth_table(simplified) == compute_truth_table(truth)
    assert is_parity(simplified.condition) and simplified.size <= BIT_COUNT + 2


def test_flat_condition_is_not_deepened_to_the_nesting_limit():
    loop = "for int i in [1:34] { b = b || (r[2 * i] && r[0:2 * i - 1] == 0); }"
    body = f"qubit[70] q; bit[70] r; x q[68]; r = measure q; bool b = bool(r[0]); {loop}"
    source = f"{HEADER}{body} if (r[68]) c = b; if (!c) x a; c = measure a;"
    (key,) = sample_counts(SamplingJob("ab", parse_source(source), 1, 10, True, 1, b"", b"", b""))
    assert key[-1] == "0"


def test_function_is_kept_once_the_steps_are_spent(monkeypatch):
    monkeypatch.setattr(simplification, "_MAX_TOTAL_STEPS", 10)
    truth = build_truth(Random(0), 6)
    assert simplification.Simplifier(dict(enumerate(range(BIT_COUNT)))).simplify_truth(truth) is truth


@pytest.mark.parametrize(
    "loop",
    [
        "for int i in [1:40] { if (!c) c = run_attempt(a); }",
        "bool done = false; for int i in [1:40] { if (!done) done = run_attempt(a); } c = done;",
        "for int i in [1:40] { if (!c) { bit b = run_attempt(a); if (b) c = 1; } }",
        "int n = 0; for int i in [1:41] { if (!c) { n += 1; c = run_attempt(a); } } c = n <= 40;",
    ],
)
def test_long_repeat_until_success_loop_with_assignments(loop):
    counts = sample_counts(SamplingJob("ab", parse_source(HEADER + loop), 1, 1000, True, 1, b"", b"", b""))
    assert_probabilities(counts, {"0": 0.98**40, "1": 1 - 0.98**40})


@pytest.mark.parametrize(("one_count", "expected"), [(10, "0"), (11, "1")])
def test_majority_of_many_measured_bits(one_count, expected):
    body = f"qubit[21] q; bit[21] r; x q[1:{one_count}]; r = measure q; c = popcount(r) > 10;"
    (key,) = sample_counts(SamplingJob("ab", parse_source(HEADER + body), 1, 10, True, 1, b"", b"", b""))
    assert key[-1] == expected


WIDE_POPCOUNT = expect_error("only a loop stores its partial sums", InvalidInputError, "terms")


@pytest.mark.parametrize("width", [*range(1, 18), 49, 60, pytest.param(80, marks=WIDE_POPCOUNT)])
def test_popcount_of_measured_bits_matches_the_number_of_ones(width):
    circuit = parse_source(f"{QASM3}bit[{width}] r; bit c = popcount(r) > {width // 2};")
    ((_, condition),), random = circuit.computed_bits, Random(width)
    # Shot i has i ones.
    shots = [set(random.sample(range(width), count)) for count in range(width + 1)]
    masks = [sum(1 << len(ones) for ones in shots if clbit in ones) for clbit in range(width)]
    all_shots = (2 << width) - 1
    assert evaluate_condition(condition, masks, all_shots) == all_shots & -(2 << width // 2)


@pytest.mark.parametrize("update", ["if (r[i]) n += uint[8](1);", "n += uint[8](r[i]);"])
def test_running_count_of_many_measured_bits(update):
    loop = f"for int i in [0:39] {{ reset a; h a; r[i] = measure a; {update} }}"
    source = f"{QASM3}qubit a; bit[40] r; bit[8] total; uint[8] n = 0; {loop} total = n;"
    counts = sample_counts(SamplingJob("ab", parse_source(source), 1, 200, True, 1, b"", b"", b""))
    assert len(counts) == 200
    assert all(int(total, 2) == bits.count("1") for total, bits in map(str.split, counts))


def test_running_count_over_several_processors_controls_a_gate():
    loop = "for int i in [0:19] { reset q; h q[0]; cx q[0], q[1]; cx q[0], q[2]; r[i] = measure q[i % 3];"
    body = f"uint[8] n = 0; {loop} if (r[i]) n += uint[8](1); }} reset q; if (n > 10) x q[0]; c = measure q[0];"
    with VirtualCluster("small") as cluster:
        job = cluster.submit(f"{QASM3}qubit[3] q; bit[20] r; bit c; {body}", partition=[0, 1, 1], ideal=True, shots=200)
        outcomes = list(map(str.split, job.wait().counts))
    assert {flag for flag, _ in outcomes} == {"0", "1"}
    assert all(int(flag) == (bits.count("1") > 10) for flag, bits in outcomes)


def test_short_running_count_adds_no_operation():
    circuit = parse_source(f"{HEADER}uint[8] n = 0; for int i in [1:9] {{ if (run_attempt(a)) n += uint[8](1); }}")
    assert circuit.operation_count == 27
