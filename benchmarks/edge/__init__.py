"""Measurements of the edge collector. docs/benchmarks.md has the results."""
