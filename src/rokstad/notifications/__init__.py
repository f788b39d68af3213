"""Delivery of alarm events by webhook and email, and of readings by MQTT."""
