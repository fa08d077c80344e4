import pytest

from qlease.model.errors import InvalidInputError
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed
from qlease.model.testbed_file import load_testbed, write_testbed

CUSTOM = """# A line of three processors, próba
processor_count = 3
links = [[0, 1], [2, 1]]
success_probability = 1e-5

[[link_overrides]]
link = [1, 2]
success_probability = 0.02

[[processor_overrides]]
processor = 2
data_qubits = 0
"""


@pytest.fixture
def load_text(tmp_path):
    def load(text):
        (path := tmp_path / "testbed.toml").write_bytes(text.encode(errors="surrogateescape"))
        return load_testbed(path)

    return load


def test_empty_file_is_the_reference_testbed(load_text):
    assert load_text("") == load_text("processor_count = 96") == load_testbed("reference")


def test_overrides_apply_and_line_endings_and_byte_order_mark_do_not_matter(load_text):
    spec = load_text(CUSTOM)
    assert [link.success_probability for link in Testbed(spec).links] == [1e-5, 0.02]
    assert load_text("\ufeff" + CUSTOM.replace("\n", "\r\n")) == spec


@pytest.mark.parametrize(("processor_count", "link_count"), [(1, 0), (2, 1), (7, 7), (8, 12), (100, 190)])
def test_processor_count_without_links_gives_a_grid(load_text, processor_count, link_count):
    assert len(load_text(f"processor_count = {processor_count}").links) == link_count


def test_written_file_reads_back(load_text, tmp_path):
    for spec in (*BUILT_IN_TESTBEDS.values(), load_text(CUSTOM)):
        write_testbed(spec, tmp_path / "written.toml")
        assert load_testbed(tmp_path / "written.toml") == spec


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("pair_lifetime = 40", "nearest valid key is 'pair_lifetime_ms'"),
        ("[[link_overrides]]\nlink = [0, 1]\nsucess_probability = 1", r"overrides\[0\].*is 'success_probability'"),
        ("links = [[0, 96]]", "names processor 96, but processor_count is 96"),
        ("links = [[3, 3]]", "to itself"),
        ("links = [[0, 1], [1, 0]]", "listed twice"),
        ("links = [[0, -1]]", ">= 0"),
        ("[[link_overrides]]\nlink = [0, 50]", "does not contain it"),
        ("[[link_overrides]]\nlink = [0, 1]\n[[link_overrides]]\nlink = [1, 0]", "twice"),
        ("[[processor_overrides]]\nprocessor = 96", "processor_count is 96"),
        ("coordinator_round_trip_ms = [25, 5]", r"not \[min, max\]"),
        ("coordinator_round_trip_ms = [5, inf]", "not a finite number"),
        ("pair_lifetime_ms = nan", "pair_lifetime_ms: nan is not a finite number"),
        ("t1_ms = 1\nt2_ms = 2.1", "t2_ms of processor 0 exceeds twice its t1_ms"),
        ("t2_ms = 9\n[[processor_overrides]]\nprocessor = 3\nt1_ms = 4", "t2_ms of processor 3"),
        ("readout_error = 0.6", "<= 0.5"),
        ("success_probability = 0", "success_probability"),
        ("success_probability = 1e-320", "mean generation time"),
        ("attempt_period_us = 0.0004\nsuccess_probability = 0.5", "clock resolution"),
        ("attempt_period_us = 1e-300\ntime_scale = 1e-300", "clock resolution"),
        ("processor_count = 1000000000000", "<= 4096"),
        ("seed = 'one'", "Expected `int`"),
        ("seed = 100000000000000000000000000", "seed"),
        ("seed = ", "line 1|end of document"),
        ("# \udcff", "UTF-8"),
    ],
)
def test_invalid_file_is_refused_with_the_reason(load_text, text, message):
    with pytest.raises(InvalidInputError, match=message):
        load_text(text)


def test_unknown_name_lists_the_built_in_testbeds():
    with pytest.raises(InvalidInputError, match="reference, small"):
        load_testbed("referense")
