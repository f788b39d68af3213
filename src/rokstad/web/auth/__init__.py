"""Tokens, roles, dam scopes and browser sessions."""
