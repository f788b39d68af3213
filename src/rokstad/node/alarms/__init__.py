"""The drivers of alarm evaluation on the owner of each link."""
