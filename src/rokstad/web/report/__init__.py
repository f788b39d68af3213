"""The periodic report of a dam. No I/O: a node collects its inputs."""
