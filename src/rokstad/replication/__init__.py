"""The data plane: ownership of links, quorum writes and repair."""
