"""Attaches with `slot=None`, and with `read_only=False` unless the second argument is `control`."""

import asyncio
import contextlib
import sys

from leasehold import Client, RefusedError


async def main() -> None:
    options = {} if sys.argv[2] == "control" else {"read_only": False}
    async with Client(sys.argv[1]) as client:
        with contextlib.suppress(TypeError, ValueError, RefusedError):
            await client.attach("match", slot=None, **options)
    print("{}")


asyncio.run(main())
