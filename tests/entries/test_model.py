"""Random loads, corrections, withdrawals and failovers, against a list of all commands."""

import math
import random
from collections import defaultdict

import pytest

from rokstad.delivery import entry_pages
from rokstad.delivery.grids import CalendarGrid, FixedGrid
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import group_addresses
from rokstad.delivery.serving import calls
from rokstad.delivery.snapshots import decode_snapshot
from rokstad.entries import trimming, writer
from rokstad.errors import ConflictError
from rokstad.protocol.inventory import SensorInfo
from rokstad.series import entry_checkpoints, entry_index, entry_reader, part_deletion
from rokstad.storage import entry_parts
from tests.support.entries import AUTHOR, EntryNode, build_table, list_rows

SENSORS = [SensorInfo(name, "A" if name < "c" else "B", "", "weir", valid_max=8) for name in "abc"]
# Six hours apart, on both sides of 1970.
SECONDS = range(-100 * 21_600, 100 * 21_600, 21_600)
GRIDS = [FixedGrid(86_400), FixedGrid(1_000_003, 17), CalendarGrid("month", "America/New_York")]


class Model:
    def __init__(self):
        # (load id, values by sensor id and second). None withdraws a value.
        self.commands = []

    def get_values(self):
        values = {key: value for _, each in self.commands for key, value in each.items()}
        return {key: value for key, value in sorted(values.items()) if value is not None}


@pytest.fixture(autouse=True)
def _use_small_units(monkeypatch):
    monkeypatch.setattr(entry_parts, "MAX_PART_ROWS", 70)
    for module in (entry_parts, entry_reader, entry_checkpoints):
        monkeypatch.setattr(module, "BLOCK_ROWS", 16)
    monkeypatch.setattr(entry_reader, "_CACHED_ROWS", 64)
    monkeypatch.setattr(entry_checkpoints, "_LONG_RUN_ROWS", 45)
    monkeypatch.setattr(entry_checkpoints, "_BATCH_ROWS", 100)
    monkeypatch.setattr(writer, "_MAX_INLINE_ROWS", 10)
    monkeypatch.setattr(trimming, "_BATCH_ROWS", 30)
    monkeypatch.setattr(part_deletion, "GRACE_SECONDS", 0)
    monkeypatch.setattr(entry_pages, "_PAGE_ROWS", 300)
    defaults = entry_index.split_runs.__defaults__
    monkeypatch.setattr(entry_index.split_runs, "__defaults__", (*defaults[:2], 30))


async def write_random_load(node, model, rng):
    first, stored = rng.randrange(len(SECONDS)), model.get_values()
    seconds = SECONDS[first :: rng.choice([1, 1, 3])][: rng.choice([1, 3, 40, 150])]
    keys = [(name, second) for name in rng.sample("abc", rng.randint(1, 3)) for second in seconds]
    has_conflicts, is_correction = rng.random() < 0.5, rng.random() < 0.4
    values = {key: rng.random() * 10 for key in keys}
    if not has_conflicts:
        values |= {key: stored[key] for key in keys if key in stored}
    rows = [(*key, value) for key, value in rng.sample(list(values.items()), len(values))]
    conflict_count = sum(stored.get(key, value) != value for key, value in values.items())
    counts = len(values), len(values.keys() - stored.keys()), conflict_count
    checked = await node.writer.check_entries(build_table(rows), is_correction=is_correction)
    assert (checked.row_count, checked.new_count, checked.conflict_count) == counts
    if rng.random() < 0.5:
        write = node.writer.write_entries(build_table(rows), AUTHOR, is_correction=is_correction)
    else:
        batches = rows[: len(rows) // 2 + 1], rows[len(rows) // 2 :]
        parts = [p for each in batches for p in await node.writer.stage_entries(build_table(each))]
        write = node.writer.commit_load(parts, AUTHOR, is_correction=is_correction)
    if conflict_count and not is_correction:
        with pytest.raises(ConflictError, match="Nothing was stored"):
            await write
        return
    result = await write
    assert (result.row_count, result.new_count, result.conflict_count) == counts
    # A link on which nothing differs records no commit.
    changed = {key[0] < "c" for key, value in values.items() if stored.get(key) != value}
    assert result.is_stored == bool(changed)
    if changed:
        # A load has only the rows that it has added.
        committed = {
            key: value
            for key, value in values.items()
            if (key[0] < "c") in changed and (is_correction or key not in stored)
        }
        model.commands.append((result.load_id, committed))


async def apply_random_command(node, model, rng):
    choice, load_ids = rng.random(), [load_id for load_id, _ in model.commands if load_id]
    if choice < 0.15 and load_ids:
        load_id = rng.choice(load_ids)
        assert (await node.writer.withdraw_load(load_id, AUTHOR)).is_stored
        assert not (await node.writer.withdraw_load(load_id, AUTHOR)).is_stored
        model.commands = [each for each in model.commands if each[0] != load_id]
    elif choice < 0.3:
        name, start = rng.choice("abc"), rng.choice(SECONDS)
        end = start + rng.choice([1, 500_000])
        keys = [(name, second) for second in SECONDS if start <= second < end]
        result = await node.writer.withdraw_entries(name, start, end, AUTHOR)
        assert result.row_count == len(model.get_values().keys() & keys)
        if result.is_stored:
            model.commands.append((None, dict.fromkeys(keys)))
    elif choice < 0.4:
        node.begin_epoch()
    elif choice < 0.55:
        for link in node.owned_links:
            await node.entry_handlers.sweep_parts(link)
    else:
        await write_random_load(node, model, rng)


def round_means(table):
    return [row | {"mean": round(row.get("mean") or 0, 9)} for row in table.to_pylist()]


async def check_queries(node, values, rng):
    start, end = sorted(rng.randrange(SECONDS[0] - 9, SECONDS[-1] + 9) for _ in range(2))
    selected = [(*key, value) for key, value in values.items() if start <= key[1] < end]
    assert await node.read_rows(start=start, end=end) == selected

    grid, groups = rng.choice(GRIDS), defaultdict(list)
    for name, second, value in selected:
        groups[name, grid.get_start(grid.find_index(second))].append(value)
    table = await node.read_table(start=start, end=end, grid=grid)
    rows = list_rows(table, "ok_count", "invalid_count", "min", "max", "mean")
    assert [row[:2] for row in rows] == list(groups)
    for row, group in zip(rows, groups.values(), strict=True):
        valid = [value for value in group if value <= 8]
        extremes = min(valid, default=None), max(valid, default=None)
        assert row[2:6] == (len(group), len(group) - len(valid), *extremes)
        assert row[6] == (pytest.approx(math.fsum(valid) / len(valid)) if valid else None)

    sensors = await node.select_sensors()
    request = GatherRequest(group_addresses(sensors))
    replies = await calls.gather_from_owners(node.context, calls.LATEST, request)
    reports = {each.sensor_id: replies[each.link].get(each.address) for each in sensors}
    assert {name: (each.second, each.value) for name, each in reports.items() if each} == {
        name: (second, value) for (name, second), value in values.items()
    }


async def list_history(node):
    versions = [await node.writer.list_versions(name, SECONDS[0], 1 << 30) for name in "abc"]
    return versions, await node.writer.list_loads()


@pytest.mark.parametrize("seed", range(16))
async def test_queries_and_announced_changes_match_the_model(seed, monkeypatch):
    monkeypatch.setattr(entry_checkpoints, "MERGE_COMMIT_COUNT", [1, 2, 4, 100][seed % 4])
    rng, node, model = random.Random(seed), EntryNode(SENSORS), Model()
    for _ in range(50):
        before, grid = model.get_values(), rng.choice([None, *GRIDS])
        plan = await node.plan_query(grid=grid)
        snapshot, earlier = decode_snapshot(plan.encode_snapshot()), await node.execute_query(plan)
        await apply_random_command(node, model, rng)
        values = model.get_values()
        assert await node.read_rows() == [(*key, value) for key, value in values.items()]
        await check_queries(node, values, rng)

        changes = [
            change
            for link, served in node.delivery.served.links.items()
            for change in (await served.entries.get_index()).list_changes(
                plan.entry_revisions.get(link, 0)
            )
        ]
        assert bool(changes) >= (before != values)
        for (name, second), _ in before.items() ^ values.items():
            assert any(c.sensor_id == name and c.start <= second < c.end for c in changes)

        if earlier.num_rows:
            index = rng.randrange(earlier.num_rows)
            plan = await node.plan_query(grid=grid, entry_revisions=snapshot.entry_revisions)
            catalog = await node.delivery.get_catalog()
            plan.continue_result(catalog, list_rows(earlier)[index], snapshot)
            # The last bit of a mean depends on the pieces in which it is summed.
            assert round_means(await node.execute_query(plan)) == round_means(earlier)[index + 1 :]

    for served in node.delivery.served.links.values():
        reader = await served.entries.create_reader()
        for name in "abc":
            expected = {
                each.revision - 1 for each in reader.index.list_changes(0) if each.sensor_id == name
            }
            assert set(reader._iterate_commits({name}, 0)) == expected
    merged_history = await list_history(node)
    monkeypatch.setattr(entry_checkpoints, "MERGE_COMMIT_COUNT", 100)
    node.begin_epoch()
    assert await list_history(node) == merged_history
