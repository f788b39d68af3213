"""An inventory in columns, and a lazy selection, must act exactly like tuples of sensors."""

import pytest
from msgspec.structs import replace

from rokstad.configuration import encoding
from rokstad.configuration.encoding import decode_inventory, encode_compressed
from rokstad.delivery import selection
from rokstad.delivery.selection import Catalog, Selection, group_addresses
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo, group_by_link
from rokstad.protocol.sensor_columns import SensorColumns, count_in_service

# In result order.
SENSORS = [
    SensorInfo("måler", "north", "x", "strain", (1.5, -0.0, 1e300), "µm", "Crest", address=0),
    SensorInfo("b", "south", "x", "strain", address=2, valid_until=9),
    SensorInfo("moved", "south", "y", "seepage", address=0, valid_until=5),
    SensorInfo("moved", "south", "x", "seepage", address=1, valid_from=5),
    SensorInfo("007", "north", "y", "strain", (0.0, 0.0, 0.0), address=1),
]
LINKS = group_by_link(SENSORS)


@pytest.fixture
def inventory(monkeypatch):
    monkeypatch.setattr(encoding, "_MAX_EXPANDED_INVENTORY_BYTES", 0)
    monkeypatch.setattr(selection, "_MAX_LISTED_INSTALLATIONS", 0)
    return decode_inventory(encode_compressed(LINKS), {})


def test_columns_equal_their_tuples_and_have_the_same_encoding(inventory):
    assert isinstance(inventory["x"], SensorColumns)
    assert inventory == LINKS
    assert (inventory["x"][-1], inventory["x"][1:]) == (LINKS["x"][-1], LINKS["x"][1:])
    assert encode_compressed(inventory) == encode_compressed(LINKS)
    with pytest.raises(IndexError):
        inventory["y"][2]


@pytest.mark.parametrize("change", [{"sensor_id": "008"}, {"position": None}, {"valid_until": 1}])
def test_only_unchanged_links_are_shared(inventory, change):
    changed = group_by_link([*SENSORS[:-1], replace(SENSORS[-1], **change)])
    decoded = decode_inventory(encode_compressed(changed), inventory)
    assert decoded == changed
    assert decoded["x"] is inventory["x"]


@pytest.mark.parametrize("hash_function", [hash, lambda _: 7])
@pytest.mark.parametrize(
    ("selectors", "expected_indices"),
    [
        ({}, [0, 1, 2, 3, 4]),
        ({"links": ("x",)}, [0, 1, 3]),
        ({"dams": ("north",)}, [0, 4]),
        ({"sensors": ("007", "moved", "b")}, [1, 2, 3, 4]),
        ({"origin_link": "y", "dams": ("south",)}, [2, 3]),
        ({"sensors": ("b",), "links": ("y",)}, []),
    ],
)
def test_selection_is_in_result_order(
    inventory, monkeypatch, hash_function, selectors, expected_indices
):
    monkeypatch.setattr(selection, "hash", hash_function, raising=False)
    catalog = Catalog(inventory, generation=1)
    selected = catalog.select_installations(Selection(**selectors))
    expected = [SENSORS[index] for index in expected_indices]
    assert list(selected) == [selected[index] for index in range(len(selected))] == expected
    assert group_addresses(selected) == {
        link: sorted(addresses) for link, addresses in group_addresses(expected).items()
    }
    with pytest.raises(InvalidInputError, match="'unknown'"):
        catalog.get_sort_key("unknown")


def test_columns_count_the_sensors_in_service_by_dam():
    bounds = [{}, {}, {"valid_from": 11}, {"valid_until": 10}, {"valid_from": 10}, {}]
    sensors = [
        SensorInfo(f"s{address}", dam, "link", "strain", address=address, **fields)
        for address, (dam, fields) in enumerate(zip("aabcda", bounds, strict=True))
    ]
    assert dict(count_in_service(SensorColumns(sensors), 10)) == {"a": 3, "b": 0, "c": 0, "d": 1}
