"""Seeds whose submissions combine all fields, and include batches."""

import pytest

from qlease.verify.simulation.combinations import FIRST_COMBINATION_SEED
from qlease.verify.simulation.seeds import run_seeds
from tests.verify.test_seeds import check_seed_results


@pytest.mark.parametrize("index", [0, 3, 6, 9, 12, 16, 19, 25, 64, 73])
def test_promises_hold_for_combinations_of_fields(index):
    (result,) = run_seeds(range(FIRST_COMBINATION_SEED + index, FIRST_COMBINATION_SEED + index + 1), 1)
    check_seed_results([result])
    assert result.report.counts["accepted_submissions"]
