"""Takeovers at a second FIX engine, the `executor` example of QuickFIX."""
