"""Runs many simulation seeds in parallel."""

import logging
import re
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future

from qlease.model.errors import InvalidInputError
from qlease.verify.parallel import open_executor
from qlease.verify.simulation.combinations import FIRST_COMBINATION_SEED, run_combination_seed
from qlease.verify.simulation.scenario import SeedResult, run_seed

PENDING_SEEDS_PER_PROCESS = 16


def parse_seed_range(text: str) -> range:
    """Return the seeds of `N` or of `FIRST..LAST`, which includes both."""
    match = re.fullmatch(r"([0-9]{1,18})(?:\.\.([0-9]{1,18}))?", text.strip())
    if match is None or not (seeds := range(int(match[1]), int(match[2] or match[1]) + 1)):
        raise InvalidInputError(f"seeds is {text!r}; it must be N or FIRST..LAST with FIRST at most LAST")
    return seeds


def run_seeds(seeds: range, process_count: int) -> Iterator[SeedResult]:
    """Yield the result of each seed, in order."""
    pending: deque[Future[SeedResult]] = deque()
    with open_executor(min(process_count, len(seeds))) as executor:
        for seed in seeds:
            pending.append(executor.submit(_run_seed_quietly, seed))
            if len(pending) > PENDING_SEEDS_PER_PROCESS * process_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


def _run_seed_quietly(seed: int) -> SeedResult:
    """Run `seed` without the log messages in which replicas report the injected disk faults."""
    logging.disable()
    try:
        return run_combination_seed(seed) if seed >= FIRST_COMBINATION_SEED else run_seed(seed)
    finally:
        logging.disable(logging.NOTSET)
