"""The fleet on separate machines. See docs/fleet.md."""
