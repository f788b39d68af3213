"""A load that ends as that of a killed `rokstad load` does."""

from rokstad.delivery.entry_views import BATCH_PATH, encode_batch


def stage_series(client, series):
    """Send `series`, an argument of `load_series` that fits one batch, and never commit it."""
    client.send_request("POST", BATCH_PATH, content=encode_batch(series))
