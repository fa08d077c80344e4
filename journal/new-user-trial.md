# Trial as a new user

The package was installed outside the checkout twice: from a built wheel on Python 3.11.7, and from a git URL on 3.13.0.
Both ran the README's and the tutorial's code as printed. The trial went on with a shared cluster, the command line, Python,
curl, the dashboard in Chromium, about 60 ordinary mistakes, and Ctrl-C at four points of a run. No mistake gave a traceback,
and no process or temporary directory outlived Ctrl-C. The machine had 32 cores at a load average of 45 to 55.

## What got in the way

| Problem | Change |
|---|---|
| After `make run`, the README used `qlease` without putting it on `PATH`. Its `cluster up` example did not say how to use that cluster. | The README activates the environment, exports the variables and creates a user. |
| "no token: pass one" asked for something that the command line has no option for. | The messages for a missing token and URL say where each comes from. |
| A partition from `numpy.savetxt` (`1.000000000000000000e+00`), or with a spreadsheet's quotes or semicolons, was refused. With CR line ends, a comment hid the rest of the file. | All are read. |
| A misspelled option named the nearest valid one over HTTP, but not in `Client.submit`. A misspelled policy did not list the choices. | Both do. |
| A sweep printed a fidelity of `0.9893 ± 3.4e-16`. | A half-width below 1e-12 of the mean is printed as 0. |
| `plot -o new/figure.png` failed where `sweep` creates the directory. | It creates it. |
| The documented limit on bits read by conditions was the parser's 4,000,000, but the dependency graph refuses above 1,000,000. | The page gives the lower one. |

## What looked wrong and was not

Circuits with `unitary`, `initialize`, multi-controlled gates, `switch`, and transpiled ones with physical qubits matched Qiskit's
state vector, as objects and, where Qiskit can export them, as OpenQASM 3. A `PauliEvolutionGate` was off by a total variation
distance of 0.05. Qiskit's matrix for that gate is the exact exponential, while its definition is one Trotter step; the counts
match the definition.

## Left as it is

- `examples/grover.qasm` gets about 270 shots by default, because its noisy non-Clifford sampling exceeds the budget. The
  summary says so and how to get more.
- Qiskit's OpenQASM 2 exporter renames a second `delay` to an opaque `delay_<number>`, which is refused with its line.
  OpenQASM 3 and circuit objects are not affected.
- An empty cell of a partition file is skipped. The entry count then differs from the qubit count, and that is the error.
- Files with a title row, a Markdown fence or quoted numbers in TOML or JSON are refused with the line or the key.
