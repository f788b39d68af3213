"""Years of archive on real nodes."""
