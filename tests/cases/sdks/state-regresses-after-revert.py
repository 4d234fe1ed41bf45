"""Samples two handles' states across a revert. The arguments are a profile, and `control` or `trigger`."""

import asyncio
import json
import sys
import time

from leasehold import Client, Delegation, Transaction

MOVE_COUNT = 200
IS_CONTROL = sys.argv[2] == "control"


async def sample_values(game: Delegation, key: str) -> set[int]:
    """Returns the values that `state` has until the handle has answered a read."""
    values, read = set(), asyncio.ensure_future(game.read())
    while not read.done():
        values.add(game.state.get_integer(key))
        await asyncio.sleep(0)
    await read
    return values | {game.state.get_integer(key)}


def block_until_acknowledged(game: Delegation) -> None:
    while game.acknowledge_rollback() is None:
        time.sleep(0.01)


async def main() -> None:
    async with Client(sys.argv[1]) as client:
        options = {"subscribe": True, "auto_resume": True, "checkpoint_interval_s": 600}
        reverting = await client.delegate("reverting", keys=["a"], **options)
        replaying = await client.delegate(
            "replaying", keys=["b"], replay=True, **options
        )
        for _ in range(MOVE_COUNT):
            await reverting.apply(Transaction().add("a", 1))
            await replaying.apply(Transaction().add("b", 1))
        await client.write(Transaction().put("ready", b"1"))
        if not IS_CONTROL:
            block_until_acknowledged(reverting)
        first_value = reverting.state.get_integer("a")
        reverted_values, replayed_values = await asyncio.gather(
            sample_values(reverting, "a"), sample_values(replaying, "b")
        )
    violations = []
    if reverted_values | {first_value} != {MOVE_COUNT if IS_CONTROL else 0}:
        violations.append(
            f"after the acknowledgement: {first_value}, {reverted_values}"
        )
    if replayed_values != {MOVE_COUNT}:
        violations.append(f"during the replay: {replayed_values}")
    print(json.dumps(violations))


asyncio.run(main())
