"""Long computations as generators, so that a node's event loop keeps running between their steps."""

from collections.abc import Callable, Generator
from typing import TypeVar, cast

T = TypeVar("T")
# A computation that yields every few milliseconds, and returns a `T`.
Steps = Generator[None, None, T]


def run_steps(steps: Steps[T]) -> T:
    """Return the result of `steps` at once."""
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            return cast(T, stop.value)


def advance_task(task: Steps[None]) -> bool:
    """Run one step and return whether more follow."""
    try:
        next(task)
    except StopIteration:
        return False
    return True


def process_slices(length: int, slice_length: int, process_slice: Callable[[slice], object]) -> Steps[None]:
    """Pass consecutive slices of `range(length)` to `process_slice`. A single slice takes no step of its own."""
    for start in range(0, length, slice_length):
        if length > slice_length:
            yield
        process_slice(slice(start, min(start + slice_length, length)))
