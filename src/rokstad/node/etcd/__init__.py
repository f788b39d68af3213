"""A node's etcd member, and its client, lease and lock."""
