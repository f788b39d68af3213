"""What the connections to a user's own servers share: TLS verification and retry delays."""

import functools
import random
import ssl

from rokstad.errors import InvalidInputError

_FIRST_RETRY_SECONDS = 0.5
_MAX_RETRY_SECONDS = 30.0


@functools.lru_cache(maxsize=64)
def get_tls_context(ca_certificate: str | None) -> ssl.SSLContext:
    """Return a context that trusts `ca_certificate` (PEM), or the system's CAs if it is None."""
    try:
        return ssl.create_default_context(cadata=ca_certificate)
    except (ssl.SSLError, TypeError) as error:
        raise InvalidInputError(f"ca_certificate must be a PEM certificate: {error}") from None


def compute_retry_delay(failure_count: int) -> float:
    """Return the seconds to wait after `failure_count` consecutive failures, with jitter."""
    delay = min(_FIRST_RETRY_SECONDS * (1 << min(failure_count - 1, 16)), _MAX_RETRY_SECONDS)
    return delay * random.uniform(0.5, 1.0)
