"""Benchmarks of a whole fleet on one machine. docs/benchmarks.md has the commands and results."""
