"""Reads a node's Prometheus metrics."""

from prometheus_client.parser import text_string_to_metric_families

from tests.support.preloaded import create_http_client


def read_metric(cluster, name, node="node-00", **labels):
    """Return the only sample of rokstad_`name` that has `labels`."""
    with create_http_client(cluster, node) as http:
        families = text_string_to_metric_families(http.get("/metrics").text)
    (value,) = (
        sample.value
        for family in families
        for sample in family.samples
        if sample.name == f"rokstad_{name}" and labels.items() <= sample.labels.items()
    )
    return value
