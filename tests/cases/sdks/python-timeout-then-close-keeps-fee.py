"""A timeout cancels a `delegate` with a fee. It also ends the client's block, unless the second argument is `control`."""

import asyncio
import contextlib
import json
import sys

from leasehold import Client, Payment, Transaction

WAIT_S = 40


async def main() -> None:
    async with Client(sys.argv[1]) as reader:
        await reader.write(Transaction().add("wallet", 100))
        with contextlib.suppress(TimeoutError):
            async with Client(sys.argv[1]) as client:
                # The next block follows this write's by 400 ms.
                await client.write(Transaction().put("other", "value"))
                try:
                    async with asyncio.timeout(0.2):
                        fee = Payment("wallet", "pool", 10)
                        await client.delegate("match", keys=["pool"], fees=[fee])
                    sys.exit("delegate returned before the timeout")
                finally:
                    if sys.argv[2] == "control":
                        await asyncio.sleep(WAIT_S)
        if sys.argv[2] != "control":
            await asyncio.sleep(WAIT_S)
        is_active = (await reader.get_delegation("match")).is_active
        balance = (await reader.read(["wallet"])).get_integer("wallet")
        print(json.dumps({"isActive": is_active, "balance": balance}))


asyncio.run(main())
