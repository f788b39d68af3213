"""Drift surveillance: measured values against those that a sensor's neighbours predict. No I/O."""
