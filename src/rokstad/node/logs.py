"""Structured logs: one JSON object per line on standard error."""

import logging
import sys

import structlog
from structlog.typing import EventDict, Processor

_SECRET_FIELDS = ("token", "secret", "password", "authorization", "radio_key", "master_key")


def configure_logging(**fields: str) -> None:
    """Add `fields` to every event, and route the warnings of libraries to the same output."""

    def add_fields(_logger: object, _level: str, event: EventDict) -> EventDict:
        return {
            **fields,
            **event,
            **{name: "[redacted]" for name in _SECRET_FIELDS if name in event},
        }

    # A traceback is rendered as text, which contains no values of variables.
    processors: list[Processor] = [
        add_fields,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        structlog.processors.format_exc_info,
    ]
    formatter_type = structlog.stdlib.ProcessorFormatter
    handler = logging.StreamHandler(sys.stderr)
    renderer = structlog.processors.JSONRenderer()
    handler.setFormatter(formatter_type(processor=renderer, foreign_pre_chain=processors))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.captureWarnings(True)
    # A failed write, for example to a full disk, raises no exception in `logging`.
    logger = logging.getLogger("rokstad")
    logger.setLevel(logging.INFO)
    structlog.configure(
        processors=[*processors, formatter_type.wrap_for_formatter],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=lambda *_: logger,
    )
