"""Measurements of the edge collector. docs/edge.md has the results."""
