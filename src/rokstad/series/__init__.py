"""Interprets the register: which stream supplies each second of a sensor. It performs no I/O."""
