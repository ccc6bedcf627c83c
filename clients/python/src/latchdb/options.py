"""The settings of a client."""

from __future__ import annotations

import os
import ssl
from dataclasses import dataclass, field

_MAX_TIMEOUT_SECONDS = 7 * 24 * 3600


@dataclass(frozen=True, kw_only=True)
class ClientOptions:
    """Credentials and timeouts."""

    auth_token: str | None = field(default=None, repr=False)
    ca_file: str | os.PathLike[str] | None = None
    """Enables TLS, and trusts exactly the certificate authorities in this PEM file."""
    ssl_context: ssl.SSLContext | None = None
    """Enables TLS with a context of your own, instead of `ca_file`."""
    request_timeout_seconds: float = 10.0
    """Bounds a request with all its retries. A query's `wait_seconds` is added to it."""
    connect_timeout_seconds: float = 2.0
    """Bounds one attempt to connect, including the handshake."""
    silence_timeout_seconds: float = 2.0
    """A connection that has requests in flight, and receives nothing for this long despite a `PING`, is closed."""
    max_retry_count: int = 32

    def __post_init__(self) -> None:
        for name in ("request_timeout_seconds", "connect_timeout_seconds", "silence_timeout_seconds"):
            if not 0 < getattr(self, name) <= _MAX_TIMEOUT_SECONDS:
                raise ValueError(
                    f"{name} {getattr(self, name)} is out of range: expected above 0 and at most {_MAX_TIMEOUT_SECONDS}"
                )
        if self.max_retry_count < 0:
            raise ValueError(f"max_retry_count {self.max_retry_count} is negative")
        if self.ca_file is not None and self.ssl_context is not None:
            raise ValueError("ca_file and ssl_context are both set: expected at most one")

    def build_ssl_context(self) -> ssl.SSLContext | None:
        """Returns `None` if TLS is disabled."""
        if self.ca_file is None:
            return self.ssl_context
        context = ssl.create_default_context(cafile=self.ca_file)
        # As for a replica, each certificate of the file is a trust anchor, even an intermediate one.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        return context
