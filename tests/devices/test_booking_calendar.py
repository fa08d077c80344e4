import pytest

from qlease.devices.calendar import Calendar, compute_period_ns, find_free_period
from qlease.devices.throttle import MAX_STRETCH, Throttle
from qlease.model.testbed import LinkOverride, ProcessorOverride, Testbed, TestbedSpec
from qlease.model.time_units import MICROSECOND
from qlease.model.timing import compute_route_timing
from tests.verify.harness import build_line_testbed


def create_calendar(spec, processor):
    testbed = Testbed(spec)
    return Calendar(testbed, processor, compute_period_ns(testbed), 1)


@pytest.mark.parametrize(
    ("busy_mask", "skipped_count", "expected"), [(0, 0, 0), (0b1011, 0, 2), (0b1011, 1, 4), (0b111, 2, 5)]
)
def test_find_free_period(busy_mask, skipped_count, expected):
    assert find_free_period(busy_mask, skipped_count) == expected


def fill_link(calendar, link, period, width):
    for _ in range(3):
        calendar.set_booked(link, period, width, True)


def test_link_is_busy_where_a_fourth_booking_would_overlap_three_others():
    calendar = create_calendar(build_line_testbed(3), 1)
    for period in (8, 9):
        calendar.set_booked(0, period, 4, True)
    assert calendar.get_busy_mask(0, 0, 4, 2) == 0
    calendar.set_booked(0, 10, 4, True)
    assert [calendar.get_busy_mask(0, first_period, 4, 2) for first_period in (0, 9, 12)] == [0b11111 << 7, 0b111, 0]
    assert calendar.get_busy_mask(1, 0, 4, 2) == 0
    calendar.set_booked(0, 9, 4, False)
    assert calendar.get_busy_mask(0, 0, 4, 2) == 0


def test_overbooked_link_stays_busy_when_one_booking_is_released():
    calendar = create_calendar(build_line_testbed(3), 1)
    fill_link(calendar, 0, 2, 1)
    for is_booked in (True, False):
        calendar.set_booked(0, 2, 1, is_booked)
    assert calendar.get_busy_mask(0, 0, 1, 2) == 1 << 2


def test_bookings_of_a_weak_link_do_not_overlap():
    overrides = (LinkOverride((0, 1), success_probability=0.01),)
    calendar = create_calendar(build_line_testbed(4, link_overrides=overrides), 1)
    assert [calendar.compute_width(link, stretch) for link, stretch in ((0, 1), (1, 1), (1, 2))] == [15, 9, 18]
    calendar.set_booked(0, 20, 15, True)
    assert calendar.get_busy_mask(0, 0, 15, 1) == (1 << 29) - 1 << 6


def test_hub_books_no_more_links_than_its_slots_serve():
    spec = TestbedSpec(processor_count=7, links=tuple((0, leaf) for leaf in range(1, 7)))
    calendar = create_calendar(spec, 0)
    for link in range(3):
        fill_link(calendar, link, 2, 1)
    for link in (3, 4):
        calendar.set_booked(link, 2, 1, True)
    assert (calendar.get_busy_mask(5, 0, 1, 1), calendar.get_busy_mask(5, 0, 1, 2)) == (0, 1 << 2)
    calendar.set_booked(3, 2, 1, True)
    assert calendar.get_busy_mask(5, 0, 1, 1) == 1 << 2
    for link in (0, 3):
        calendar.set_booked(link, 2, 1, False)
    assert calendar.get_busy_mask(5, 0, 1, 2) == 0


def test_calendar_forgets_only_past_periods():
    calendar = create_calendar(build_line_testbed(3), 1)
    for period in (5, 1000):
        fill_link(calendar, 0, period, 1)
    calendar.advance_to(999)
    assert calendar.get_busy_mask(0, 0, 1, 2) == 1 << 1000


def test_slow_swapping_processor_shortens_only_the_windows_of_its_own_hops():
    overrides = (ProcessorOverride(2, coordinator_round_trip_ms=30),)
    testbed = Testbed(build_line_testbed(5, coordinator_round_trip_ms=(10, 10), processor_overrides=overrides))
    timing = compute_route_timing(testbed, range(5))
    # The lifetime less 0.1% of drift, the herald, the propagation to the farther end, the measurements and the relay.
    assert [time_ns // MICROSECOND for time_ns in timing.hop_windows_ns] == [28_600, 19_600, 19_600, 28_600]


def test_throttle_rises_with_lag_and_recovers():
    throttle = Throttle(0.04, 1 / 12)
    for _ in range(100):
        throttle.add_sample(True)
    assert throttle.stretch == MAX_STRETCH
    for _ in range(510):
        throttle.add_sample(False)
    assert throttle.stretch == 1
