"""The two implementations of `Transport`."""
