"""The links that a scenario needs, found by simulating candidate assignments."""
