"""Mutual TLS, framed connections and typed requests."""
