"""A link's replicas: their votes, writes and repair, and the messages between nodes."""
