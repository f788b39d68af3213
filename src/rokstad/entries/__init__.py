"""The write path of loaded and manual readings."""
