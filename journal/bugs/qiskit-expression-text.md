# A batch computed `x / -(a * b)` as `(x / -a) * b`

**Found by.** An independent model, testing the Qiskit adapter against its promises.

**Symptom.** `ry(pi / -(a * b))` gave wrong counts and expectation values in a batch, and right ones for single points.
The parameters of a `for_loop` had the same error without a batch.

**Cause.** Qiskit's exporter prints an angle with `str`, which omits the parentheses of a negated divisor.

**Fix.** `client/qiskit_printer.py` prints each angle from its expression tree. The batch keeps its inputs, points and seeds.
An angle with a complex coefficient, or whose tree Qiskit lists inconsistently, is refused, so that the primitives bind each point.

A comparison of random classical expressions with their values found that a `Float` literal holding a Python `int` was divided
as an integer. Integer literals in the duration of a delay or box lost their width. Both now have explicit types.

**Cost.** Printing 20,000 compound angles takes 1.6 s instead of 0.8 s. The printer uses two private members of Qiskit,
`_qpy_replay` and `_rebind_scoped_parameters`, which 2.4.0 and 2.6.3 both have.

**Tests.** `tests/client/test_qiskit_expressions.py`.

**Attempts and limits.** A column of values for each expression was rejected: the request would grow with the number of angles
times the number of points, and a loop's parameter has no column. So a batch with a complex intermediate value, such as
`abs(c ** 0.5)` at a negative `c`, is still refused.
