"""The control plane of a node: owner election and the configuration."""
