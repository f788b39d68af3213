"""The node process, which assembles the packages below it and drives them with asyncio."""
