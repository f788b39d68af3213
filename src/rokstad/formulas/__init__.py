"""Formulas that define a sensor from others: their syntax, dates, values and error bounds."""
