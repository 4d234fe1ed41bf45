"""The subscriber for clients/typescript/bench/updates.js."""

import asyncio
import sys
import time

from leasehold import Client, UpdateEvent


async def main(profile, warmup_s, duration_s):
    update_count = 0

    async def count_updates(token):
        nonlocal update_count
        async for event in (await client.join(token, subscribe=True)).events:
            update_count += isinstance(event, UpdateEvent)

    async with Client(profile) as client:
        readers = asyncio.gather(*map(count_updates, sys.stdin.read().split()))
        await asyncio.sleep(float(warmup_s))
        start_s, start_count = time.process_time(), update_count
        await asyncio.sleep(float(duration_s))
        count = update_count - start_count
        print(f"{count} updates, {1e6 * (time.process_time() - start_s) / count:.1f} µs each")
    await readers


asyncio.run(main(*sys.argv[1:]))
