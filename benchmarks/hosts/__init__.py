"""The fleet on separate machines. See docs/benchmarks.md."""
