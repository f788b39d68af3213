"""The keys in etcd. Every node reads those under `STATE_PREFIX`, so their values are small."""

# Held by the node that is changing the configuration.
LOCK_KEY = b"/rokstad/1/lock"
STATE_PREFIX = b"/rokstad/1/state/"
# `Configuration.version` as JSON. A node with another version asks its peers for theirs.
VERSION_KEY = STATE_PREFIX + b"version"
# The owner of each link.
OWNERS_KEY = STATE_PREFIX + b"owners"
# One key for each live node, attached to its lease. The oldest is the coordinator.
NODE_PREFIX = STATE_PREFIX + b"nodes/"
