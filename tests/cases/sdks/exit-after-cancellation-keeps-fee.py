"""A timeout cancels a `delegate` with a fee, and ends both the client's block and the program."""

import asyncio
import contextlib
import sys

from leasehold import Client, Payment, Transaction


async def main() -> None:
    with contextlib.suppress(TimeoutError):
        async with Client(sys.argv[1]) as client:
            # The next block follows this write's by 400 ms.
            await client.write(Transaction().put("other", "value"))
            async with asyncio.timeout(0.1):
                fee = Payment("wallet", "python", 10)
                await client.delegate("python", keys=["python"], fees=[fee])
            sys.exit("delegate returned before the timeout")


asyncio.run(main())
