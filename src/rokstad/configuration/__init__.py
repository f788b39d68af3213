"""The replicated configuration: nodes, sensors, tokens, placement and their changes."""
