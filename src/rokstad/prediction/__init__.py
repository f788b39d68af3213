"""Side-information models."""
