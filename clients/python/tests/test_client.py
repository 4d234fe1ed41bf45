"""What the conformance suite does not cover: asyncio's conventions, and Python's values.

LEASEHOLD_BINARY is the path of the binary, and LEASEHOLD_LIBRARY that of the native library.
"""

import asyncio
import gc
import os
import pickle
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

import leasehold
from leasehold import (
    Client,
    ClosedEvent,
    KeySet,
    OutcomeUnknownError,
    Payment,
    PresenceEvent,
    RefusedError,
    TokenRule,
    Transaction,
    UpdateEvent,
    UpdatesDroppedEvent,
)

TIMEOUT_S = 90


def setUpModule():
    global profile
    directory = unittest.enterModuleContext(tempfile.TemporaryDirectory())
    command = [os.environ["LEASEHOLD_BINARY"], "dev", "--dir", directory, "--executors", "1"]
    cluster = unittest.enterModuleContext(subprocess.Popen(command, stdout=subprocess.PIPE))
    unittest.addModuleCleanup(cluster.terminate)
    if not cluster.stdout.readline().startswith(b"ready"):
        raise RuntimeError("the cluster did not start")
    profile = Path(directory, "client.toml")


def drain_events(handle):
    return list(iter(handle.events.poll_event, None))


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.client = await self.enterAsyncContext(Client(profile))
        self.key = self.id().rpartition(".")[2]
        loop = asyncio.get_running_loop()
        loop.set_debug(False)
        loop_errors = []
        loop.set_exception_handler(lambda _, context: loop_errors.append(context))
        self.loop_errors = loop_errors
        self.addCleanup(lambda: self.assertEqual(loop_errors, []))
        # Closing the client ends every wait, so a test fails instead of hanging.
        loop.call_later(TIMEOUT_S, self.client.close)

    async def delegate_key(self, **options):
        return await self.client.delegate(self.key, keys=[self.key], **options)

    async def test_transactions_pipeline_without_being_awaited(self):
        game = await self.delegate_key()
        futures = [game.apply(Transaction().add(self.key, 1)) for _ in range(500)]
        results = await asyncio.gather(*futures)
        self.assertEqual([applied.sequence for applied in results], list(range(1, 501)))
        self.assertEqual((await results[-1].wait_until_committed()).sequence, 500)
        self.assertEqual((await self.client.read([self.key])).get_integer(self.key), 500)

    async def test_cancellation_ends_a_wait_and_not_the_transaction(self):
        game = await self.delegate_key(checkpoint_interval_s=1000)
        game.apply(Transaction().add(self.key, 1)).cancel()
        applied = await game.apply(Transaction().add(self.key, 1))
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(applied.wait_until_committed(), 0.05)
        game.request_checkpoint()
        self.assertEqual((await applied.wait_until_committed()).sequence, 2)

    async def test_a_cancelled_call_leaves_the_client_usable(self):
        game = await self.delegate_key()
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(self.client.wait_until_writable([self.key]), 0.2)
        self.assertEqual(self.client._driver._calls, {})
        await game.finish(Transaction().put(self.key, "é"))
        records = await self.client.wait_until_writable([self.key])
        self.assertEqual(
            (records.get_text(self.key), records.get_delegation(self.key)), ("é", None)
        )

    async def test_a_delegate_that_is_cancelled_after_its_result_returns_the_fee(self):
        wallet = f"{self.key}/wallet"
        await self.client.write(Transaction().add(wallet, 10))
        task = asyncio.create_task(self.delegate_key(fees=[Payment(wallet, self.key, 10)]))
        await asyncio.sleep(0)
        # This callback replaces the task's wakeup with one that follows the cancellation.
        (future,) = self.client._driver._calls.values()
        ((wake_task, _),) = future._callbacks
        future.remove_done_callback(wake_task)
        future.add_done_callback(lambda _: task.cancel())
        future.add_done_callback(wake_task)
        with self.assertRaises(asyncio.CancelledError):
            await task
        self.assertEqual((await self.client.read([wallet])).get_integer(wallet), 0)
        while (await self.client.read([wallet])).get_integer(wallet) != 10:
            await asyncio.sleep(0.5)

    async def test_cancelled_waits_skip_no_item_of_a_stream(self):
        heights, cancellation_count = [], 0
        start_height = await self.client.get_height()
        async with self.client.watch(self.key, after_height=start_height) as blocks:
            while len(heights) < 5:
                task = asyncio.ensure_future(anext(blocks))
                await asyncio.sleep(0)
                task.cancel()
                try:
                    heights.append((await task).height)
                except asyncio.CancelledError:
                    cancellation_count += 1
        self.assertGreater(cancellation_count, 5)
        self.assertEqual(heights, list(range(start_height + 1, start_height + 6)))
        self.assertEqual([block async for block in blocks], [])

    async def test_a_watch_starts_before_its_first_iteration(self):
        blocks = self.client.watch(self.key)
        await self.client.get_height()
        version = await self.client.write(Transaction().put(self.key, b"\0"))
        async for block in blocks:
            if self.key in block.records:
                break
        self.assertEqual(block.records.get_version(self.key), version)

    async def test_closing_a_stream_ends_its_wait(self):
        outcomes = self.client.follow_outcomes(owner=2**31)
        task = asyncio.ensure_future(anext(outcomes, "ended"))
        await asyncio.sleep(0.1)
        outcomes.close()
        self.assertEqual(await task, "ended")

    async def test_a_listing_ends_after_its_last_page(self):
        keys = [f"{self.key}/{index}" for index in range(3)]
        await self.client.write(Transaction().put(keys[2], "c").put(keys[0], "").put(keys[1], "b"))
        pages = [dict(page) async for page in self.client.list_records(self.key)]
        self.assertEqual(pages, [dict(zip(keys, [b"", b"b", b"c"], strict=True))])

    async def test_unreferenced_streams_and_closed_handles_are_freed(self):
        game = await self.delegate_key()
        await game.finish()
        await game.wait_closed()
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(anext(self.client.follow_outcomes(owner=2**31)), 0.1)
        del game
        await asyncio.sleep(0.01)
        gc.collect()
        await asyncio.sleep(0.01)
        self.assertEqual((self.client._driver.listeners, self.client._driver._calls), ({}, {}))

    async def test_events_end_after_the_closed_event_and_keep_their_states(self):
        game = await self.delegate_key(subscribe=True, prefixes=[f"{self.key}/"])
        unit = f"{self.key}/unit"
        game.apply(Transaction().put(self.key, "a").put(unit, "archer"))
        await game.finish(Transaction().put(self.key, "b").delete(unit))
        events = [event async for event in game.events]
        states = [event.state for event in events if isinstance(event, UpdateEvent)]
        expected = [{self.key: b"a", unit: b"archer"}, {self.key: b"b"}]
        self.assertEqual(list(map(dict, states)), expected)
        self.assertIsNone(states[1][unit])
        with self.assertRaises(KeyError):
            states[1]["other"]
        self.assertIsInstance(events[-1], ClosedEvent)
        self.assertEqual(events[-1].reason.delegation.end_reason, "finished")

    async def test_unread_updates_are_bounded_by_count(self):
        game = await self.delegate_key(subscribe=True)
        for _ in range(10):
            await asyncio.gather(*(game.apply(Transaction().add(self.key, 1)) for _ in range(500)))
        await game.read()
        events = drain_events(game)
        self.assertEqual((len(events), events[-1]), (4097, UpdatesDroppedEvent()))
        self.assertEqual(game.state.get_integer(self.key), 5000)

    async def test_unread_updates_are_bounded_by_bytes(self):
        game = await self.delegate_key(subscribe=True)
        await game.apply(Transaction().put(self.key, bytes(60_000)))
        for _ in range(1500):
            await game.apply(Transaction().add(self.key, 1))
        events = drain_events(game)
        self.assertLess(len(events) * 60_000, 65 << 20)
        self.assertEqual(events[-1], UpdatesDroppedEvent())

    async def test_a_refusal_follows_the_updates_that_preceded_it(self):
        game = await self.delegate_key(subscribe=True)

        async def finish_match():
            async with Client(profile) as client:
                other = await client.attach(self.key, slot=1)
                for _ in range(200):
                    other.apply(Transaction().add(self.key, 1))
                await other.finish()
                await asyncio.sleep(1)

        # This blocks the loop until the handle has closed.
        thread = threading.Thread(target=asyncio.run, args=[finish_match()])
        thread.start()
        thread.join()
        with self.assertRaises(leasehold.EndedError):
            await game.apply(Transaction().add(self.key, 1))
        self.assertEqual(game.state.get_integer(self.key), 200)

    async def test_a_nested_call_leaves_the_event_that_is_being_read(self):
        game = await self.delegate_key(transaction=Transaction().put(self.key, b"a\xff"))
        get_length = leasehold._native.get_length
        is_nested = False

        def interrupt_read(value):
            nonlocal is_nested
            if not is_nested:
                is_nested = True
                game.issue_observer_token()
                is_nested = False
            return get_length(value)

        with mock.patch.object(leasehold._native, "get_length", interrupt_read):
            states = await asyncio.gather(*(game.read() for _ in range(50)))
        self.assertEqual({state.get_text(self.key) for state in states}, {"a\ufffd"})

    async def test_token_rules_limit_a_player(self):
        unit, wallet, pool = (f"{self.key}/{name}" for name in ("unit", "wallet", "pool"))
        setup = Transaction().put(unit, "abcd").add(wallet, 5)
        game = await self.client.delegate(self.key, keys=[unit, wallet, pool], transaction=setup)
        rules = [TokenRule.patch(KeySet(prefixes=[unit]), 0, 2), TokenRule.transfer(wallet, [pool])]
        token = game.issue_token(1, rules, validity_s=60, readable=[unit, wallet], filter_only=True)
        async with await self.client.join(token) as player:
            await player.apply(Transaction().patch(unit, 0, "xy").transfer(wallet, pool, 2))
            self.assertIsNone((await player.read())[pool])
            for transaction in Transaction().patch(unit, 1, "xy"), Transaction().put(unit, ""):
                with self.assertRaises(RefusedError) as raised:
                    await player.apply(transaction)
                self.assertEqual(raised.exception.code, "unauthorized")
        state = await game.read()
        self.assertEqual((state[unit], state.get_integer(pool)), (b"xycd", 2))

    async def test_an_error_has_details_and_can_be_pickled(self):
        records = await self.client.read([self.key])
        await self.client.write(Transaction().put(self.key, "first"))
        with self.assertRaises(RefusedError) as raised:
            await self.client.write(Transaction().expect_unchanged(records).delete(self.key))
        error = pickle.loads(pickle.dumps(raised.exception))
        self.assertEqual((error.code, str(error)), ("operation_failed", str(raised.exception)))
        self.assertEqual(error.details["refusal"]["value"]["key"], self.key)

    async def test_bad_arguments_are_refused_by_name(self):
        for error_type, pattern, options in [
            (TypeError, "duration_ms", {"duration_ms": 5}),
            (TypeError, "duration_s", {"duration_s": "5"}),
            (ValueError, "duration_s", {"duration_s": float("nan")}),
            (ValueError, "tick_period_s", {"tick_period_s": -1}),
            (ValueError, "amount", {"fees": [Payment("a", "b", 2**64 + 1)]}),
            (ValueError, "weight", {"weight": -1}),
            (TypeError, "weight", {"weight": 1.5}),
            (TypeError, "transaction", {"transaction": b""}),
            (RefusedError, "prefixes", {"prefixes": "one/"}),
            (UnicodeEncodeError, "surrogate", {"prefixes": ["\ud800"]}),
        ]:
            with self.subTest(options), self.assertRaisesRegex(error_type, pattern):
                await self.delegate_key(**options)
        self.assertEqual(self.client._driver.listeners, {})
        with self.assertRaisesRegex(ValueError, "delta"):
            Transaction().add("key", 2**63)
        with self.assertRaisesRegex(ValueError, "offset"):
            Transaction().patch("key", -1, b"")
        with self.assertRaises(TypeError):
            Transaction().put("key", 5)
        with self.assertRaisesRegex(RefusedError, "missing.toml"):
            Client("missing.toml")

    async def test_closing_the_client_ends_every_wait_and_its_thread(self):
        game = await self.delegate_key(checkpoint_interval_s=1000)
        applied = await game.apply(Transaction().add(self.key, 1))
        waits = [
            applied.wait_until_committed(),
            self.client.wait_until_writable([self.key]),
            anext(self.client.follow_outcomes(owner=2**31)),
        ]
        results = asyncio.gather(*waits, return_exceptions=True)
        await asyncio.sleep(0.1)
        self.client.close()
        self.assertEqual(list(map(type, await results)), [OutcomeUnknownError] * 3)
        self.assertIsInstance([event async for event in game.events][-1], ClosedEvent)
        self.assertNotIn("leasehold", [thread.name for thread in threading.enumerate()])
        with self.assertRaisesRegex(RefusedError, "closed"):
            await game.apply(Transaction())

    async def test_a_failed_dispatch_closes_the_client(self):
        game = await self.delegate_key(subscribe=True)
        with (
            mock.patch.object(leasehold._handle_state, "apply_update", side_effect=MemoryError),
            self.assertRaisesRegex(OutcomeUnknownError, "MemoryError"),
        ):
            await game.finish(Transaction().add(self.key, 1))
        self.assertIsInstance(self.loop_errors.pop()["exception"], MemoryError)

    async def test_another_event_loop_is_refused(self):
        with self.assertRaisesRegex(RuntimeError, "event loop that created it"):
            await asyncio.to_thread(asyncio.run, self.client.get_height())
        with self.assertRaisesRegex(RuntimeError, "event loop that created it"):
            await asyncio.to_thread(self.client.close)

    async def test_a_client_releases_its_slots_when_its_loop_closes(self):
        game = await self.delegate_key()
        token = game.issue_token(1, may_send=True)

        async def join_without_closing():
            return await Client(profile).join(token)

        player = await asyncio.to_thread(asyncio.run, join_without_closing())
        presences = (event async for event in game.events if isinstance(event, PresenceEvent))
        self.assertEqual(await anext(presences), PresenceEvent(1, True))
        self.assertEqual(await anext(presences), PresenceEvent(1, False))
        player.dispose()
