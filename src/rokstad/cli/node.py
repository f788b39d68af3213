"""The node command."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer


def start_node(
    directory: Annotated[Path, typer.Argument(help="A node's directory, such as DIR/node-00.")],
) -> None:
    """Run one node in the foreground, until SIGINT or SIGTERM."""
    from rokstad.context.settings import load_settings

    settings = load_settings(directory)

    from rokstad.kernel_loading import call_with_cached_kernels, compile_kernels
    from rokstad.node.logs import configure_logging
    from rokstad.node.process import run_node

    configure_logging(node=settings.name)
    with contextlib.suppress(KeyboardInterrupt):
        call_with_cached_kernels(compile_kernels)
        run_node(settings)
