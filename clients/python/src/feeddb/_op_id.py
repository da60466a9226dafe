"""UUIDv7 op ids."""

import hashlib
import os
import time
from datetime import UTC, datetime, timedelta

from ._requests import require_time_zone

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def generate_op_id() -> str:
    """Return a random UUIDv7 with the current time."""
    return generate_op_id_at(time.time_ns() // 1_000_000)


def generate_op_id_at(unix_ms: int) -> str:
    """Return a random UUIDv7 with the time unix_ms."""
    return _format_op_id(unix_ms, os.urandom(10))


def derive_op_id(event_time: datetime, key: str) -> str:
    """Return the UUIDv7 of an event, so that a replay of the event counts once.

    The key identifies the event, for example "views/3/1042" for a topic, partition and offset.
    The event_time must be stored with the event, not read from the clock on delivery.
    The other clients derive the same id.
    """
    unix_ms = (require_time_zone(event_time) - _EPOCH) // timedelta(milliseconds=1)
    return _format_op_id(unix_ms, hashlib.sha256(key.encode()).digest())


def _format_op_id(unix_ms: int, suffix: bytes) -> str:
    octets = bytearray((unix_ms % (1 << 48)).to_bytes(6, "big") + suffix[:10])
    octets[6] = 0x70 | octets[6] & 0x0F  # Version.
    octets[8] = 0x80 | octets[8] & 0x3F  # Variant.
    digits = octets.hex()
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"
