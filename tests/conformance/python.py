"""The Python SDK's adapter. README.md has the commands."""

import asyncio
import sys
from pathlib import Path

import leasehold
from leasehold import Client, LeaseholdError, Payment, Remainder, TokenRule, Transaction


def build_transaction(operations):
    transaction = Transaction()
    for operation in operations:
        match operation.split(":"):
            case ["patch", key, offset, text]:
                transaction.patch(key, int(offset), text)
            case ["add" | "transfer" | "credit" as name, *keys, amount]:
                getattr(transaction, name)(*keys, int(amount))
            case [name, *arguments]:
                getattr(transaction, name)(*arguments)
    return transaction


def parse_delegate_option(text):
    name, _, value = text.partition("=")
    match [name, *value.split(":")]:
        case [_, ""]:
            return name, True
        case ["executor" | "program", _]:
            return name, value
        case ["fuel", _]:
            return name, int(value)
        case ["seed", _]:
            return "random_seed", int(value)
        case ["tick_hz", _]:
            return "tick_period_s", 1 / int(value)
        case ["interval_ms", _]:
            return "checkpoint_interval_s", int(value) / 1000
        case ["recovery_ms", _]:
            return "recovery_timeout_s", int(value) / 1000
        case ["queue_ms", _]:
            return "max_queue_delay_s", int(value) / 1000
        case ["prefix", _]:
            return "prefixes", [value]
        case ["private", _]:
            return "private_prefixes", [value]
        case ["temporary", _]:
            return name, [value]
        case ["fee", source, target, amount]:
            return "fees", [Payment(source, target, int(amount))]
        case ["remainder", prefix, target]:
            return "remainders", [Remainder(prefix, target)]
    raise ValueError(f"the option {text} is unknown")


def parse_height(word):
    return None if word == "-" else int(word)


def format_records(state):
    return [f"{key}={format_word(value)}" for key, value in sorted(state.items())]


def format_frame(frame):
    fields = map(format_word, [frame.sequence, frame.writer, frame.input, frame.missed_count])
    lists = map(",".join, [sorted(frame.changed_keys), format_records(frame.state)])
    return ":".join([*fields, *lists])


def format_word(value):
    match value:
        case None:
            return "-"
        case bool():
            return str(value).lower()
        case bytes():
            return value.hex()
        case leasehold.State():
            return format_words([value.sequence, *value.values()])
        case leasehold.Change(key=key, version=version, cause=cause, delegation=delegation):
            fields = [key, value.value, version, cause, delegation, value.held_credit]
            return ":".join(map(format_word, fields))
    return str(value)


def format_words(values):
    return " ".join(map(format_word, values))


def describe_event(event_type, event):
    match event_type, event:
        case "update", leasehold.UpdateEvent(_, changed_keys, writer):
            return [writer, *changed_keys]
        case "presence", leasehold.PresenceEvent(slot, is_connected):
            return [slot, is_connected]
        case "message", leasehold.MessageEvent(writer, payload):
            return [writer, payload.decode()]
        case "connection", leasehold.ConnectionEvent(state):
            return [state]
        case "rolled_back", leasehold.RolledBackEvent(state):
            return [state]
        case "standby", leasehold.StandbyEvent(standby):
            return [standby]
        case "failed_over", leasehold.FailedOverEvent(previous_executor, executor):
            return [previous_executor, executor]
        case "ended", leasehold.EndedEvent(delegation):
            return [delegation.end_reason]
        case "closed", leasehold.ClosedEvent(reason):
            return [reason.code]
        case ("opened", leasehold.OpenedEvent()) | ("replayed", leasehold.ReplayedEvent()):
            return []
    return None


class Adapter:
    """Its commands return the words of their results."""

    def __init__(self, client):
        self.client = client
        self.handles = {}
        self.last_applied = {}

    async def run_command(self, words):
        client = self.client
        match words:
            case ["write", *operations]:
                return [await client.write(build_transaction(operations))]
            case ["read", *keys]:
                return (await client.read(keys)).values()
            case ["is_private", key]:
                return [(await client.read([key])).is_private(key)]
            case ["held", key]:
                return [(await client.read([key])).get_held_credit(key)]
            case ["hold_reason", key]:
                hold = (await client.read([key])).get_credit_hold(key)
                return [hold.reason, hold.delegation, hold.until_height is not None]
            case ["placement", name]:
                info = await client.get_delegation(name)
                return [info.number, info.executor, info.standby]
            case ["deploy", path]:
                return [await client.deploy_program(Path(path).read_bytes())]
            case ["resume_with", number, program, fuel]:
                return [await client.resume(int(number), program=program, fuel=int(fuel))]
            case ["outcome", name]:
                async for entry in client.follow_outcomes():
                    if entry.name == name:
                        return [entry.outcome, entry.result or b""]
            case ["changes", prefix, after, last]:
                changes = []
                async for batch in client.follow_changes(prefix, after_height=parse_height(after)):
                    changes += batch.changes
                    if batch.height is not None and batch.height >= int(last):
                        return changes
            case ["history", key, after]:
                history = client.read_history(key, after_height=parse_height(after))
                return [change async for change in history]
            case ["recording", name, *token]:
                frames = client.read_recording(name, token=next(iter(token), None))
                return [format_frame(frame) async for frame in frames]
            case ["delegate", handle, name, keys, options, *operations]:
                self.handles[handle] = await client.delegate(
                    name,
                    keys=keys.split(","),
                    transaction=build_transaction(operations),
                    **dict(map(parse_delegate_option, options.split(","))),
                )
                return [self.handles[handle].number]
            case ["attach", handle, name]:
                self.handles[handle] = await client.attach(name)
                return [self.handles[handle].number]
            case ["join", handle, token]:
                self.handles[handle] = await client.join(token, subscribe=True)
                return [self.handles[handle].number]
            case [command, handle, *arguments]:
                return await self.run_handle_command(self.handles[handle], [command, *arguments])

    async def run_handle_command(self, game, words):
        match words:
            case ["apply", *operations]:
                self.last_applied[game] = await game.apply(build_transaction(operations))
                return [self.last_applied[game].sequence]
            case ["increment", key, count]:
                remaining = int(count)
                while remaining > 0:
                    value = (game.state.get_integer(key) + 1).to_bytes(8, "little")
                    try:
                        await game.apply(Transaction().put(key, value))
                        remaining -= 1
                    except leasehold.RolledBackError:
                        game.acknowledge_rollback()
            case ["call", text]:
                return [(await game.call(text)).reply.decode()]
            case ["add_keys", keys, *operations]:
                await game.add_keys(keys.split(","), transaction=build_transaction(operations))
            case ["add_paying_key", key, wallet, pool, amount, request_id]:
                fees = [Payment(wallet, pool, int(amount))]
                await game.add_keys([key], fees=fees, request_id=request_id)
            case ["copy"]:
                await game.read()
                return format_records(game.state)
            case ["commit"]:
                game.request_checkpoint()
                await self.last_applied[game].wait_until_committed()
            case ["finish", result, *operations]:
                await game.finish(build_transaction(operations), result)
            case ["replace_program" | "renew_token" | "revoke" | "abandon" as name, *arguments]:
                await getattr(game, name)(*arguments)
            case ["reset_slot", slot]:
                return [await game.reset_slot(int(slot))]
            case ["state"]:
                return [await game.read()]
            case ["resume"]:
                return [await game.resume()]
            case ["acknowledge"]:
                return [game.acknowledge_rollback()]
            case ["token", slot, key]:
                return [game.issue_token(int(slot), [TokenRule.put(key)])]
            case ["sender_token", slot]:
                return [game.issue_token(int(slot), may_send=True)]
            case ["observer_token"]:
                return [game.issue_observer_token()]
            case ["observer_token", delay_ms]:
                return [game.issue_observer_token(delay_s=int(delay_ms) / 1000)]
            case ["send", text, "observers"]:
                await game.send_message(text, slots=[], observers=True)
            case ["send", text, *slots]:
                await game.send_message(text, slots=list(map(int, slots)) or None)
            case ["connected"]:
                return sorted(game.connected_slots)
            case ["leave"]:
                game.close()
            case ["event", event_type]:
                async for event in game.events:
                    if (description := describe_event(event_type, event)) is not None:
                        return description
                raise EOFError(f"the handle closed without an event of type {event_type}")
            case _:
                raise ValueError(f"the command {words[0]} is unknown")
        return []


async def main():
    sys.stdin.reconfigure(encoding="utf-8")
    sys.stdout.reconfigure(encoding="utf-8", line_buffering=True)
    async with Client(sys.argv[1]) as client:
        adapter = Adapter(client)
        while line := await asyncio.to_thread(sys.stdin.readline):
            try:
                print("ok", format_words(await adapter.run_command(line.rstrip("\n").split(" "))))
            except LeaseholdError as error:
                print("error", error.code, error)


asyncio.run(main())
