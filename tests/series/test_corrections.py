"""An operator brings excluded readings into a series, and consumers learn which rows changed."""

import pytest

from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.configuration.model import Incarnation
from rokstad.delivery.cursor import decode_cursor
from rokstad.delivery.selection import Catalog
from rokstad.delivery.snapshots import ResultChangedError, decode_snapshot
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import convert_to_datetime
from rokstad.delivery.views import ChangedRange
from rokstad.errors import ConflictError, InvalidInputError, UnavailableError
from rokstad.protocol.records import StateRecord
from rokstad.series.corrections import Inclusion, include_late_readings, include_readings
from rokstad.series.recoveries import apply_recoveries
from rokstad.storage.summary import LATE_UPLOAD_KEY
from tests.support.delivery import create_block
from tests.support.register import AUTHOR, LINKS, SENSOR_ID, Register, get_values


def create_reassigned_flash(link=LINKS[0], **options):
    """The old address has stored seconds 0 to 19 of 30, and the new one the whole flash."""
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 20)
    register.end_installation(30, link=link, **options)
    register.collect_samples(register.chain[1], 0, 0, 40, 20)
    return register


def create_range(start, end):
    return ChangedRange(SENSOR_ID, convert_to_datetime(start), end and convert_to_datetime(end))


@pytest.mark.parametrize("link", LINKS)
def test_reassigned_flash_supplies_a_backlog_only_by_command(link):
    register = create_reassigned_flash(link)
    assert len(register.read_stream()) == 20
    register.include_readings(1)
    assert list(get_values(register.read_stream()).values()) == [1] * 20 + [2] * 20
    assert register.streamed == register.read_query()
    assert register.changed == [create_range(20, 30)]
    assert register.list_excluded(1) == [(0, 20)]
    entry = register.chain[1].changes[-1]
    assert (entry.action, entry.user, entry.fields[0].new) == ("corrected", "admin", "1")


def test_cursor_past_the_changed_range_is_told_once():
    register = create_reassigned_flash(abandons_backlog=True)
    assert len(register.read_stream()) == 40
    register.include_readings(1)
    for _ in range(2):
        assert len(register.read_stream()) == 40
        assert register.changed == [create_range(20, 30)]
    assert len(get_values(register.read_query())) == 40


def test_readings_of_another_device_are_replaced_only_from_an_explicit_start():
    register = create_reassigned_flash()
    register.include_readings(1)
    with pytest.raises(InvalidInputError, match="give start or end"):
        register.include_readings(1)
    register.include_readings(1, start=5)
    assert list(get_values(register.read_query()).values()) == [1] * 5 + [2] * 35
    assert register.list_excluded(0) == [(5, 20)]
    register.include_readings(0, end=20)
    assert list(get_values(register.read_query()).values()) == [1] * 20 + [2] * 20
    assert register.configuration.register_revision == 3


def test_late_readings_fill_sealed_gaps_and_extend_a_retired_sensor():
    register = Register()
    register.collect_samples(outdated := register.chain[0], 0, 0, 5)
    register.end_installation(10, "retired", abandons_backlog=True)
    register.read_stream()
    for start, end in (7, 9), (12, 14):
        register.collect_samples(outdated, 0, start, end)
    register.include_readings(0)
    assert list(get_values(register.read_query())) == [*range(5), 7, 8, 12, 13]
    assert not register.list_excluded(0)
    register.collect_samples(outdated, 0, 0, 14)
    assert register.list_excluded(0) == [(5, 7), (9, 12)]


def test_installation_without_excluded_readings_is_refused():
    with pytest.raises(InvalidInputError, match="has no excluded readings"):
        create_reassigned_flash().include_readings(0)


def test_command_is_refused_if_the_sensor_has_changed_since_its_reports():
    register = create_reassigned_flash()
    register.seal_installations()
    reports, inclusion = register.report_installations(), Inclusion(LINKS[0], 0)
    register.end_installation(50)
    with pytest.raises(ConflictError):
        include_readings(register.configuration, reports, inclusion, AUTHOR)


def test_query_of_an_earlier_revision_is_neither_read_nor_continued():
    register = create_reassigned_flash(abandons_backlog=True)
    register.seal_installations()
    plan = register.harness.plan_query(sensors=register.chain)
    snapshot = decode_snapshot(plan.encode_snapshot())
    assert snapshot.select_installations(register.chain)
    register.include_readings(1)
    with pytest.raises(UnavailableError, match="have changed"):
        register.harness.execute_query(plan)
    with pytest.raises(ResultChangedError):
        snapshot.select_installations(register.chain)


def test_owner_answers_only_a_poll_of_its_revision():
    register = create_reassigned_flash()
    register.read_stream()
    catalog, source = register.harness.catalog, register.harness.sources[LINKS[0]]
    register.include_readings(1)
    poll = OrderedStream(decode_cursor(register.cursor), register.harness.catalog).build_poll(
        LINKS[0]
    )
    assert not source.accepts_poll(poll, register.configuration)
    assert register.harness.sources[LINKS[0]].accepts_poll(poll, register.configuration)
    register.read_stream()
    with pytest.raises(UnavailableError, match="has revision 1"):
        OrderedStream(decode_cursor(register.cursor), catalog)


def test_change_that_is_repeated_after_a_restore_continues_the_cursor():
    original, restored = Register(), Register()
    original.collect_samples(original.chain[0], 0, 0, 10)
    original.end_installation(10)
    original.collect_samples(original.chain[1], 12, 12, 15, 20)
    restored.streamed, restored.cursor = list(original.read_stream()), original.cursor

    configuration = restored.configuration.replace_incarnation(Incarnation(1000, 1))
    restored.set_configuration(configuration)
    restored.harness.catalog = Catalog(configuration.links, 5, 1000, 1000)
    restored.collect_samples(restored.chain[0], 0, 0, 40)
    assert len(restored.read_stream()) == 15
    assert restored.changed == [ChangedRange(None, None, None)]

    restored.end_installation(10, replaces_readings=True)
    restored.collect_samples(restored.chain[1], 12, 12, 50, 20)
    assert restored.read_stream() == restored.read_query()
    assert restored.changed[1:] == [create_range(10, None)]
    assert restored.configuration.register_revision == 1001
    assert restored.list_excluded(0) == [(10, 40)]


def create_late_upload():
    """Return a register whose seconds 5 to 15 were streamed as lost, before a spool supplied 5."""
    register = Register()
    for start, end, symbol in (0, 5, 10), (5, 15, OVERWRITTEN), (15, 20, 10):
        register.collect_samples(register.chain[0], 0, start, end, symbol)
    register.read_stream()
    blocks = create_block(0, 5, [1] * 3), create_block(0, 10, [1] * 2)
    register.harness.commit_records(LINKS[0], StateRecord(LATE_UPLOAD_KEY, (0, 0), b""), *blocks)
    return register


def include_spool(register, bounds=(0, 100)):
    reports = register.report_installations()
    register.set_configuration(
        include_late_readings(register.configuration, reports, bounds, AUTHOR)
    )


@pytest.mark.parametrize("is_abandoned", [False, True])
@pytest.mark.parametrize("has_address", [False, True])
def test_readings_of_an_abandoned_spool_are_excluded_until_a_command(has_address, is_abandoned):
    register = create_late_upload()
    if is_abandoned:
        register.end_installation(30, "retired")
        register.abandon_backlogs(100)
    assert not register.harness.find_recoveries()
    assert register.read_query() == register.read_new_stream() == register.read_stream()
    assert list(get_values(register.read_query())) == [*range(5), *range(15, 20)]
    assert register.list_excluded(0) == [(5, 8), (10, 12)]
    assert len(get_values(register.read_device(0))) == 15
    assert register.configuration.register_revision == 0

    register.include_readings(0) if has_address else include_spool(register)
    assert list(get_values(register.read_query())) == [*range(8), 10, 11, *range(15, 20)]
    assert register.read_new_stream() == register.read_query()
    register.read_stream()
    assert register.changed == [create_range(5, 12)]
    assert register.chain[0].changes[-1].user == AUTHOR.user
    with pytest.raises(InvalidInputError, match="no selected sensor has excluded readings"):
        include_spool(register)


def test_inclusion_of_a_spool_takes_only_the_selected_and_stored_seconds():
    register = create_late_upload()
    include_spool(register, (6, 11))
    register.harness.commit_records(LINKS[0], create_block(0, 8, [1]))
    assert register.list_excluded(0) == [(5, 6), (8, 9), (11, 12)]
    assert list(get_values(register.read_query())) == [*range(5), 6, 7, 10, *range(15, 20)]


def test_imported_readings_of_overwritten_seconds_are_withheld_until_a_revision_has_them():
    register = Register()
    for start, end, symbol in (0, 5, 10), (5, 15, OVERWRITTEN), (15, 20, 10):
        register.collect_samples(register.chain[0], 0, start, end, symbol)
    assert [row[3] for row in register.read_stream()].count("lost") == 10
    assert not register.harness.find_recoveries()
    for revision, (start, end) in enumerate([(5, 8), (10, 12)], start=1):
        register.harness.commit_records(LINKS[0], create_block(0, start, [1] * (end - start)))
        with pytest.raises(UnavailableError, match="not yet sealed"):
            register.read_query()
        assert len(register.read_new_stream()) == start
        recoveries = register.harness.find_recoveries()
        register.set_configuration(apply_recoveries(register.configuration, recoveries, AUTHOR))
        assert apply_recoveries(register.configuration, recoveries) is register.configuration
        assert register.configuration.register_revision == revision
        assert len(register.read_stream()) == 20
        assert register.changed[-1] == create_range(5, end)
    assert list(get_values(register.read_query())) == [*range(8), 10, 11, *range(15, 20)]
    assert register.read_new_stream() == register.read_query()
    assert [each.action for each in register.chain[0].changes] == ["recovered"]
