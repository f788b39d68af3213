"""The browser dashboard: its files, its sign-in and its sensor lookups."""
