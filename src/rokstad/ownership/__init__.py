"""What the owner of a link does: it hosts the collector and commits its records."""
