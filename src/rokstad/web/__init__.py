"""What a node serves over HTTPS: the API, the dashboard and the periodic report."""
