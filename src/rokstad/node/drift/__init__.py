"""The drivers of drift surveillance on a node."""
