"""Reads a history of three changes. The first wait times out, unless the second argument is `control`."""

import asyncio
import json
import sys

from leasehold import Client, Transaction


async def main() -> None:
    async with Client(sys.argv[1]) as client:
        for _ in range(3):
            await client.write(Transaction().add("wallet", 1))
        while len([change async for change in client.read_history("wallet")]) < 3:
            await asyncio.sleep(0.2)

        history = client.read_history("wallet")
        timeout_s, change_count, timeout_count = (
            (30 if sys.argv[2] == "control" else 0),
            0,
            0,
        )
        while True:
            try:
                async with asyncio.timeout(timeout_s):
                    await anext(history)
                change_count += 1
            except TimeoutError:
                timeout_s, timeout_count = 30, timeout_count + 1
            except StopAsyncIteration:
                break
        print(json.dumps({"changeCount": change_count, "timeoutCount": timeout_count}))


asyncio.run(main())
