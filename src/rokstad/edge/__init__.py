"""The collector at a dam, which takes over its links while they have no owner."""
