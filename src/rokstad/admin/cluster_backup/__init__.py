"""The backup of a whole cluster to a directory or an object store, and its restore."""
