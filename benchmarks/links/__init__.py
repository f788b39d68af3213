"""Measurements of one radio link, from the files that `rokstad simulate` writes."""
