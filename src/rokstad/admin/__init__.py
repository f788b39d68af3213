"""What an administrator runs: certificates, the cluster directory, backup and restore."""
