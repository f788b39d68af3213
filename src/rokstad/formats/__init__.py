"""The files that users write: inventories, scenarios, readings and delimited text."""
