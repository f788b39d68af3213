"""Black-box fault runs on real processes. See CONTRIBUTING.md.

Only `defects`, `faulty_field`, `stale_sensors`, `schedules` and `sensor_log` patch the product. The
other modules use its commands, files, HTTP API and Python client.
"""
