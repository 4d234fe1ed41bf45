"""Adds 1 to the gold of its `state` in each move, and prints their count. The argument is a profile."""

import asyncio
import json
import sys
import time
from pathlib import Path

from leasehold import Applied, Client, Delegation, Transaction

MOVE_COUNT = 200


def play_move(game: Delegation) -> asyncio.Future[Applied]:
    gold = game.state.get_integer("gold") + 1
    return game.apply(Transaction().put("gold", gold.to_bytes(8, "little")))


def block_until_step(name: str) -> None:
    while not Path(f"{sys.argv[1]}.{name}").exists():
        time.sleep(0.01)


async def main() -> None:
    async with Client(sys.argv[1]) as client:
        spectator = await client.attach("large", slot=1, subscribe=True)
        game = await client.delegate(
            "match",
            keys=["gold"],
            subscribe=True,
            replay=True,
            checkpoint_interval_s=600,
        )
        for _ in range(MOVE_COUNT):
            await play_move(game)
        await client.write(Transaction().put("ready", b"1"))
        block_until_step("filled")
        move = play_move(game)
        block_until_step("replayed")
        await move
        await play_move(game)
        await game.finish()
        spectator.dispose()
    print(json.dumps(MOVE_COUNT + 2))


asyncio.run(main())
