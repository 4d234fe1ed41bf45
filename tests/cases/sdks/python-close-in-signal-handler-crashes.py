"""Closes busy clients from a signal handler. With the second argument `control`, the event loop runs the handler."""

import asyncio
import json
import random
import signal
import sys

from leasehold import Client, LeaseholdError, Transaction

ROUND_COUNT = 100
TIMEOUT_S = 10
KEYS = [f"unit/{index}" for index in range(50)]


async def play_until_signal() -> bool:
    """Returns whether the close has ended the pending wait."""
    async with Client(sys.argv[1]) as client:
        game = await client.attach("match", subscribe=True)
        if sys.argv[2] == "control":
            asyncio.get_running_loop().add_signal_handler(signal.SIGALRM, client.close)
        else:
            signal.signal(signal.SIGALRM, lambda *_: client.close())
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.02, 0.05))
        try:
            async with asyncio.timeout(TIMEOUT_S):
                while True:
                    await game.apply(Transaction().add(KEYS[0], 1))
                    await game.read()
        except (LeaseholdError, TimeoutError) as error:
            return isinstance(error, LeaseholdError)


async def main() -> None:
    async with Client(sys.argv[1]) as client:
        await client.delegate("match", keys=KEYS)
    for index in range(ROUND_COUNT):
        if not await play_until_signal():
            sys.exit(f"in round {index}, a wait outlasted the close by {TIMEOUT_S} s")
    print(json.dumps({"roundCount": ROUND_COUNT}))


asyncio.run(main())
