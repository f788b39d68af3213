"""What the services of a node share: its settings, resources and view of the cluster."""
