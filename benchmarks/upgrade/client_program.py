"""`client_program.py ROW_COUNT NAME...` prints results of the Python client on `PYTHONPATH`.

It runs with every release, so it imports only the client. The output is a JSON object by NAME.
"""

import json
import sys

from rokstad.client import Client

# A sensor of the simulated link. It has ROW_COUNT rows once `rokstad field` has exited.
SENSOR_ID = "måler-1"
_READING_COLUMNS = ["timestamp", "value", "state"]


def read_stream(client: Client, row_count: int) -> list[dict]:
    rows = []
    for batch in client.stream_readings(sensor=SENSOR_ID):
        rows += batch.readings.select(_READING_COLUMNS).to_pylist()
        if len(rows) >= row_count:
            break
    return rows


def read_result(client: Client, name: str, row_count: int) -> list[dict]:
    match name:
        case "stream":
            return read_stream(client, row_count)
        case "readings":
            table = client.read_readings(sensor=SENSOR_ID).select(_READING_COLUMNS)
        case "aggregates":
            table = client.read_readings(sensor=SENSOR_ID, step=300).select(["min", "mean", "max"])
        case "sensors":
            table = client.get_sensors().select(["sensor_id", "link"])
        case "latest":
            table = client.get_latest(sensor=SENSOR_ID).select(["timestamp", "value"])
        case "gaps":
            table = client.get_gaps(sensor="destroyed").select(["start", "end"])
    return table.to_pylist()


def main() -> None:
    row_count, *names = sys.argv[1:]
    with Client.from_directory("cluster") as client:
        results = {name: read_result(client, name, int(row_count)) for name in names}
    print(json.dumps(results, default=str))


if __name__ == "__main__":
    main()
