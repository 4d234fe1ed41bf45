"""A subscriber falls behind twice. Reports what it learns of the update of the second time."""

import asyncio
import json
import sys

from leasehold import Client, Transaction, UpdateEvent, UpdatesDroppedEvent

MESSAGE_COUNT = 4200


async def main() -> None:
    async with Client(sys.argv[1]) as client:
        game = await client.delegate("match", keys=["score"])
        subscriber = await client.attach("match", slot=1, subscribe=True)

        async def read_backlog(message_count: int, expected_score: int) -> list[str]:
            for _ in range(message_count):
                await game.send_message(b"cursor")
            await game.apply(Transaction().add("score", 1))
            while subscriber.state.get_integer("score") < expected_score:
                await asyncio.sleep(0.05)
            events = iter(subscriber.events.poll_event, None)
            kinds = (UpdateEvent, UpdatesDroppedEvent)
            return [
                type(event).__name__ for event in events if isinstance(event, kinds)
            ]

        first = await read_backlog(0 if sys.argv[2] == "control" else MESSAGE_COUNT, 1)
        print(
            json.dumps({"first": first, "second": await read_backlog(MESSAGE_COUNT, 2)})
        )


asyncio.run(main())
