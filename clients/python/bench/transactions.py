"""Prints the latency of one transaction at a time, and the processor time of pipelined ones.

Usage: transactions.py PROFILE
"""

import asyncio
import statistics
import sys
import time
import uuid

from leasehold import Client, Transaction

TRANSACTION_COUNT, PIPELINE_LENGTH, VALUE = 5000, 100, bytes(31)


async def measure_transactions(client, record_count):
    name = uuid.uuid4().hex[:8]
    keys = [f"{name}/{index}" for index in range(record_count)]
    game = await client.delegate(name, keys=keys, buffer_bytes=64 << 20)

    def submit_tick():
        transaction = Transaction()
        for key in keys:
            transaction.put(key, VALUE)
        return game.apply(transaction)

    latencies_s = []
    for _ in range(TRANSACTION_COUNT):
        start_s = time.perf_counter()
        applied = await submit_tick()
        latencies_s.append(time.perf_counter() - start_s)
    await applied.wait_until_committed()
    start_s = time.process_time()
    for _ in range(TRANSACTION_COUNT // PIPELINE_LENGTH):
        await asyncio.gather(*(submit_tick() for _ in range(PIPELINE_LENGTH)))
    cost_us = 1e6 * (time.process_time() - start_s) / TRANSACTION_COUNT
    median_us = 1e6 * statistics.median(latencies_s)
    print(f"{record_count} records: median latency {median_us:.0f} µs, {cost_us:.1f} µs each")
    await game.finish()


async def main():
    async with Client(sys.argv[1]) as client:
        for record_count in (1, 51):
            await measure_transactions(client, record_count)


asyncio.run(main())
