"""A dry run refuses a runaway loop early, and never one that fits the limits."""

import re
from random import Random

import pytest

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.source import parse_source
from qlease.model.errors import InvalidInputError, LimitExceededError
from tests.expected_failures import expect_failure

HEADER = 'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit[2] c; c = measure q; def f(qubit a) { x a; h a; }'
RUNAWAY_LOOPS = [
    "int n = 0; while (true) { n += 1; x q[0]; if (n * n == 2) break; }",
    "int[32] n = 0; while (n * n != 2) { n = n + 1; if (c[0]) x q[0]; }",
    "for uint i in [0:1900000] { if (i % 7 == 9) break; if (i < 5) continue; f(q[0]); }",
    "float t = 1; while (true) { t += 0.5; float u = sin(t); rz(u) q[0]; if (u > 1 || t < 0) break; }",
    "int n = 0; while (true) { for i in [0:3] { n += i; if (n < 0) break; x q[0]; } if (-n > 0) break; }",
    "def g(qubit a) { int n = 1; while (true) { n += 2; x a; if ((n & 1) == 0) return; } } g(q[0]);",
    "array[int, 1] a = {0}; while (true) { a[0] += 1; x q[0]; if (a[0] * a[0] == 2) break; }",
    "array[int, 2, 2] a; int n = 0; while (true) { n += 1; a[1, n % 2] = n; x q[0]; if (a[1][n % 2] < 0) break; }",
    "int n = 0; while (true) { n += 1; x q[0]; switch (n * n) { case 2, 3 { break; } default { h q[0]; } } }",
    "const int k = 2; def g(int m, qubit a) -> bool { x a; return m * m == k; } int n = 0; while (!g(n, q[0])) n += 1;",
    "int n = 0; while (true) { n += 4; x q[0]; if (n[1] || (n + 1)[1] == 1) break; }",
    "int[40] n = 0; while (true) { n += 1; x q[0]; if (n[-1] == 1 && n[n % 8]) break; }",
    "bit done = 0; int n = 0; while (!done) { n += 1; h q[0]; if (n < 0) done = 1; }",
    'bit[4] b = "0001"; while (b != 0) { b = b << 1 | b >> 3; x q[0]; }',
    "duration d = 1ns; while (d < 1s) { delay[d] q[0]; d += 0.5ns; }",
    "angle t = pi / 8; int n = 0; while (t != 0) { t += pi / 4; n += 1; rz(t) q[0]; }",
    "angle[8] t = 1; int n = 0; while (sin(t) < 2) { t = 3 * t + angle[20](n); n += 1; x q[0]; }",
    "float[32] t = 0; int n = 0; while (t * t >= 0) { t += 0.5; n += 1; x q[0]; }",
    "uint[8] n = 0; int i = 0; while (popcount(n) < 9 && mod(n, 4) < 4) { n += 1; i += 1; x q[0]; }",
]
TYPES = ["int", "int", "uint", "int[5]", "uint[4]", "uint[32]", "float", "bool"]
REAL_TYPES = ["angle", "angle[4]", "angle[7]", "float", "float[16]", "float[32]"]
OPERATORS = ["+", "-", "*", "/", "%", "&", "|", "^", "<<", ">>", "**", "<", "<=", "==", "!=", ">", "&&", "||"]


@pytest.fixture
def builders(monkeypatch):
    created, initialize = [], CircuitBuilder.__init__
    monkeypatch.setattr(CircuitBuilder, "__init__", lambda self: initialize(self) or created.append(self))
    return created


@pytest.mark.parametrize("loop", RUNAWAY_LOOPS)
def test_runaway_loop_is_refused_before_most_of_its_work(loop, builders):
    with pytest.raises(LimitExceededError):
        parse_source(HEADER + loop)
    assert builders[-1].get_work()[1] < 2 * limits.UNCHECKED_STEPS


def test_runaway_loop_that_tests_a_bit_of_an_integer_is_refused_early(builders, monkeypatch):
    monkeypatch.setattr(limits, "MAX_OPERATIONS", 50_000)
    with pytest.raises(LimitExceededError):
        parse_source(HEADER + "uint[32] n = 0; while (true) { n += 2; x q[0]; if (n[0]) break; }")
    assert builders[-1].get_work()[1] < 2 * limits.UNCHECKED_STEPS


def test_runaway_loop_that_tests_a_function_of_bits_is_refused_early(builders, monkeypatch):
    monkeypatch.setattr(limits, "MAX_OPERATIONS", 20_000)
    with pytest.raises(LimitExceededError):
        parse_source(HEADER + "uint[4] n = 1; int i = 0; while (n != 0) { n = rotl(n, 1); i += 1; x q[0]; }")
    assert builders[-1].get_work()[1] < 2 * limits.UNCHECKED_STEPS


UNKNOWN_DURATION = expect_failure("the dry run does not evaluate durations", "2 * limits.UNCHECKED_STEPS")


@pytest.mark.parametrize(
    "loop",
    [
        "uint[32] n = 0; while (n[0:1] == 0) { n += 4; x q[0]; }",
        "array[int, 3] a; int n = 0; while (n * n != sizeof(a)) { n += 1; x q[0]; }",
        "const int w = 2; int n = 0; while (uint[w](n) == 0) { n += 4; x q[0]; }",
        pytest.param("int n = 0; while (n * n * 1ns != 2ns) { n += 1; x q[0]; }", marks=UNKNOWN_DURATION),
    ],
)
def test_runaway_loop_that_tests_a_derived_value_is_refused_early(builders, monkeypatch, loop):
    monkeypatch.setattr(limits, "MAX_OPERATIONS", 20_000)
    with pytest.raises(LimitExceededError):
        parse_source(HEADER + loop)
    assert builders[-1].get_work()[1] < 2 * limits.UNCHECKED_STEPS


def test_loop_over_durations_is_accepted_up_to_the_limit(monkeypatch):
    monkeypatch.setattr(limits, "MAX_OPERATIONS", 5002)
    source = HEADER + "duration d = 0.5ns; while (d <= 2.5us) { delay[d] q[0]; d += 0.5ns; }"
    assert parse_source(source).operation_count == 5002


def build_expression(random, depth=2):
    if not depth or random.random() < 0.2:
        return random.choice([*"abdabd1237", "true", "2.5"][: random.choice((10, 12))])
    left, right = build_expression(random, depth - 1), build_expression(random, depth - 1)
    unary = f"{random.choice([*'-!~+', *TYPES])}({left})"
    if random.random() < 0.06:
        return f"{random.choice([*'abd', f'int[5]({left})', f'({left})'])}[{random.choice((0, 1, 3, -1))}]"
    return unary if random.random() < 0.25 else f"({left} {random.choice(OPERATORS)} {right})"


def build_statement(random, depth):
    name, value = random.choice("abd"), build_expression(random)
    choices = [
        "x q[0];",
        f"{name} {random.choice(('=', '+=', '-=', '*='))} {value};",
        f"if ({value}) {random.choice(('break', 'continue', 'f(q[1])', 'x q[1]'))};",
    ]
    if depth:
        body, other = (" ".join(build_statement(random, depth - 1) for _ in range(2)) for _ in range(2))
        choices += [
            f"if ({value}) {{ {body} }} else {{ {other} }}",
            f"for {random.choice(TYPES[:6])} {name} in [0:int({value}) % 4] {{ {body} }}",
            f"{{ {random.choice(TYPES)} {name} = {value}; {body} }}",
            random.choice((f"if (c[0]) {{ {body} }}", f"switch (int({name})) {{ case 1 {{ {body} }} }}")),
        ]
    return random.choice(choices)


def build_loop(seed):
    random = Random(seed)
    declarations = " ".join(f"{random.choice(TYPES)} {name} = {random.randint(1, 9)};" for name in "abd")
    body = " ".join(build_statement(random, 2) for _ in range(2))
    header = random.choice(("for n in [1:12] {", "int n = 0; while (n < 12) { n += 1;"))
    return f"{HEADER} {declarations} {header} a = a + n; x q[0]; {body} }}"


def build_array_loop(seed):
    """Return a random loop whose `b` is an array element, which a second parameter of its subroutine shares."""
    random = Random(seed)
    scalar_type, (first, second) = random.choice(TYPES), (build_statement(random, 2) for _ in range(2))
    first, second = (
        re.sub(r"(?<![]tl] )(?<!\w)b\b(?! in)", element, text)
        for element, text in (("u[n % 2, 1]", first), ("v[1][-1]", second))
    )
    array_type = f"mutable array[{scalar_type}, 2, 2]"
    return (
        f"{HEADER} array[{scalar_type}, 2, 2] w = {{{{1, 2}}, {{3, 4}}}};"
        f"def g({array_type} u, {array_type} v) {{ int a = 1; int b = 2; int d = 3;"
        f"for n in [1:12] {{ a = a + n; x q[0]; {first} {second} }} }} g(w, w);"
    ).replace("f(q[1])", "h q[1]")


def build_calling_loop(seed):
    """Return a random loop whose control depends on the results of a subroutine, which emits operations too."""
    random = Random(seed)
    body = re.sub("break|continue", lambda _: f"return {build_expression(random)}", build_statement(random, 2))
    body = body.replace("c[0]", "a")
    parameters = ", ".join(f"{random.choice(TYPES)} {name}" for name in "abd")
    return (
        f"{HEADER} def g({parameters}) -> {random.choice(TYPES)} {{ x q[0]; {body} return a + b; }}"
        "int a = 1; for n in [1:12] { a = int(g(n, a % 5, 3)); x q[0]; if (g(a, n, g(1, 2, n)) > 20) continue;"
        "switch (int(g(2, n, a)) % 3) { case 0, 2 { x q[1]; } default { h q[0]; h q[1]; } } }"
    )


def build_bit_loop(seed):
    """Return a random loop whose `b` is a `bit` variable, and whose `d` can be an alias of it."""
    random = Random(seed)
    outer, inner = random.choices([("int d = 2;", ""), ("let d = b;", ""), ("", "let d = b;")], (8, 1, 1))[0]
    body = " ".join(build_statement(random, 2) for _ in range(2))
    return (
        f"{HEADER} int a = 1; {random.choice(('bit', 'bit[4]'))} b = 1; {outer}"
        f"for n in [1:12] {{ {inner} a = a + n; x q[0]; {body} }}"
    )


def build_typed_expression(random, depth):
    if not depth:
        return random.choice([*"aabbn3", "0.7", "pi"])
    left, right = (build_typed_expression(random, random.randrange(depth)) for _ in range(2))
    unary = f"{random.choice([*'-~', 'popcount', 'sin', 'floor', *REAL_TYPES, 'bit[4]', 'bool'])}({left})"
    call = f"{random.choice(('rotl', 'rotr', 'mod', 'pow'))}({left}, {right})"
    return random.choices([unary, call, f"({left} {random.choice(OPERATORS)} {right})"], (2, 1, 4))[0]


def test_angles_narrow_floats_and_functions_have_the_values_of_the_interpreter(builders, monkeypatch):
    valid_count = exact_count = 0
    for seed in range(1500):
        random = Random(seed)
        types, value = random.choices([*REAL_TYPES, "int[5]", "uint[4]"], k=2), build_typed_expression(random, 2)
        # The first loop stores the interpreter's values. A dry run that computes another counts one more gate.
        source = (
            f"{HEADER} {types[0]} a = {random.randint(-9, 9)}; {types[1]} b = {random.randint(1, 9)};"
            f"array[float, 9] values; for n in [0:8] values[n] = {value};"
            f"for n in [0:8] {{ x q[0]; if (float({value}) != values[n]) x q[1]; }}"
        )
        try:
            operation_count = parse_source(source).operation_count
        except InvalidInputError:
            continue
        valid_count += 1
        with monkeypatch.context() as patch:
            patch.setattr(limits, "UNCHECKED_STEPS", 0)
            patch.setattr(limits, "MAX_OPERATIONS", operation_count)
            assert parse_source(source).operation_count == operation_count == 11
            with pytest.raises(LimitExceededError):
                parse_source(source.replace("!= values", "== values"))
            exact_count += len(builders[-1].rows) == 2
    # The dry run omits operators whose result type depends on the values.
    assert exact_count > 0.85 * valid_count > 700


@pytest.mark.parametrize("build_source", [build_loop, build_array_loop, build_calling_loop, build_bit_loop])
def test_counts_of_random_loops_are_lower_bounds_and_mostly_exact(builders, monkeypatch, build_source):
    valid_count = exact_count = 0
    for seed in range(500):
        source = build_source(seed)
        try:
            operation_count = parse_source(source).operation_count
        except InvalidInputError:
            continue
        valid_count += 1
        with monkeypatch.context() as patch:
            patch.setattr(limits, "UNCHECKED_STEPS", seed % 2)
            patch.setattr(limits, "MAX_LOOP_ITERATIONS", builders[-1].get_work()[0])
            patch.setattr(limits, "MAX_OPERATIONS", operation_count)
            assert parse_source(source).operation_count == operation_count, source
            patch.setattr(limits, "MAX_OPERATIONS", operation_count - 1)
            with pytest.raises(LimitExceededError):
                parse_source(source)
            exact_count += len(builders[-1].rows) < operation_count - 2
    assert exact_count > 0.6 * valid_count > 100


@pytest.mark.parametrize("scalar_type", ["int[6]", "uint[6]", "bit[6]", "angle[6]"])
@pytest.mark.parametrize(
    "value",
    [
        *(f"a[{span}]" for span in ("1:3", "w:", ":-2", "-1:-2:0", "0:w:5", "5:5")),
        "uint[w](n)",
        "sizeof(u, 1) + sizeof(u)",
    ],
)
@pytest.mark.parametrize("declaration", ["", "const int w = 3; array[int, 4, 5] u;"])
def test_slices_sizes_and_named_widths_have_the_values_of_the_interpreter(
    builders, monkeypatch, scalar_type, value, declaration
):
    """`declaration` hides the outer names. A dry run that computes another value counts one more gate."""
    statements = f"{declaration} {scalar_type} a = {scalar_type}(uint[6](n * 7));"
    source = (
        f"{HEADER} const int w = 2; array[int, 2, 3] u; array[int, 9] values;"
        f"for n in [0:8] {{ {statements} values[n] = int({value}); }}"
        f"for n in [0:8] {{ {statements} x q[0]; if (int({value}) != values[n]) x q[1]; }}"
    )
    monkeypatch.setattr(limits, "UNCHECKED_STEPS", 0)
    monkeypatch.setattr(limits, "MAX_OPERATIONS", 11)
    assert parse_source(source).operation_count == 11
    # The dry run does not follow a `bit` variable that the loop declares.
    if not declaration and scalar_type != "bit[6]":
        with pytest.raises(LimitExceededError):
            parse_source(source.replace("!= values", "== values"))
        assert len(builders[-1].rows) == 2
