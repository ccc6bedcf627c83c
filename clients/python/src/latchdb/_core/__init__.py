"""The protocol, retry and session logic. It performs no I/O except through a `Transport`."""
