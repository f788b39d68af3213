"""The asyncio driver of `rokstad.delivery`, by which any node answers for any sensor."""
