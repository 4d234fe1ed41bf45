// The C# SDK's adapter. ../README.md has the commands.

using System.Text;
using Leasehold;

// Mono would otherwise follow the locale.
Console.InputEncoding = Console.OutputEncoding = new UTF8Encoding(false);
using var client = new Client(args[0]);
var handles = new Dictionary<string, Delegation>();
var lastApplied = new Dictionary<Delegation, Applied>();

while (Console.ReadLine() is { } line)
{
    try
    {
        Console.WriteLine($"ok {await RunCommandAsync(line.Split(' '))}");
    }
    catch (LeaseholdException error)
    {
        Console.WriteLine($"error {error.Code} {error.Message}");
    }
}

async Task<object> RunCommandAsync(string[] words)
{
    switch (words)
    {
        case ["write", .. var operations]:
            return await client.WriteAsync(BuildTransaction(operations));
        case ["read", .. var keys]:
            return FormatValues(await client.ReadAsync(keys));
        case ["is_private", var key]:
            return (await client.ReadAsync([key])).IsPrivate(key) ? "true" : "false";
        case ["held", var key]:
            return (await client.ReadAsync([key])).GetHeldCredit(key);
        case ["hold_reason", var key]:
            var hold = (await client.ReadAsync([key])).GetCreditHold(key)!;
            return $"{hold.Reason} {hold.Delegation?.ToString() ?? "-"} {(hold.UntilHeight is null ? "false" : "true")}";
        case ["placement", var name]:
            var info = await client.GetDelegationAsync(name);
            return $"{info.Number} {info.Executor} {info.Standby ?? "-"}";
        case ["deploy", var path]:
            return await client.DeployProgramAsync(File.ReadAllBytes(path));
        case ["resume_with", var number, var program, var fuel]:
            return await client.ResumeAsync(ulong.Parse(number), program, int.Parse(fuel));
        case ["outcome", var name]:
            await foreach (var entry in client.FollowOutcomesAsync())
                if (entry.Name == name) return $"{entry.Outcome} {(entry.Result is { } result ? FormatValue(result) : "")}";
            throw new InvalidOperationException("The outcome feed ended.");
        case ["changes", var prefixText, var after, var lastHeight]:
            var changes = new List<Change>();
            await foreach (var batch in client.FollowChangesAsync(prefixText, ParseHeight(after)))
            {
                changes.AddRange(batch.Changes);
                if (batch.Height >= ulong.Parse(lastHeight)) break;
            }
            return FormatChanges(changes);
        case ["history", var key, var after]:
            var history = new List<Change>();
            await foreach (var change in client.ReadHistoryAsync(key, ParseHeight(after))) history.Add(change);
            return FormatChanges(history);
        case ["recording", var name, .. var token]:
            var frames = new List<string>();
            await foreach (var frame in client.ReadRecordingAsync(name, new() { Token = token.FirstOrDefault() }))
            {
                var changedKeys = string.Join(',', frame.ChangedKeys.OrderBy(key => key, StringComparer.Ordinal));
                frames.Add($"{frame.Sequence}:{frame.Writer?.ToString() ?? "-"}:{FormatValue(frame.Input)}:{frame.MissedCount}:{changedKeys}:{FormatRecords(frame.State, ',')}");
            }
            return string.Join(' ', frames);
        case ["delegate", var handle, var name, var keys, var optionList, .. var operations]:
            var options = optionList.Split(',').Select(text => text.Split('=')).ToDictionary(pair => pair[0], pair => pair[^1]);
            return (handles[handle] = await client.DelegateAsync(name, new()
            {
                Keys = keys.Split(','),
                Transaction = BuildTransaction(operations),
                Fees = options.GetValueOrDefault("fee")?.Split(':') is [var source, var target, var amount] ? [new(source, target, ulong.Parse(amount))] : [],
                Prefixes = options.TryGetValue("prefix", out var prefix) ? [prefix] : [],
                PrivatePrefixes = options.TryGetValue("private", out var privatePrefix) ? [privatePrefix] : [],
                Temporary = options.TryGetValue("temporary", out var temporary) ? [temporary] : [],
                Remainders = options.GetValueOrDefault("remainder")?.Split(':') is [var funded, var recipient] ? [new(funded, recipient)] : [],
                Program = options.GetValueOrDefault("program"),
                TickPeriod = options.TryGetValue("tick_hz", out var rate) ? TimeSpan.FromSeconds(1) / int.Parse(rate) : null,
                RandomSeed = options.TryGetValue("seed", out var seed) ? ulong.Parse(seed) : null,
                Fuel = options.TryGetValue("fuel", out var fuelLimit) ? int.Parse(fuelLimit) : null,
                Executor = options.GetValueOrDefault("executor"),
                CheckpointInterval = TimeSpan.FromMilliseconds(int.Parse(options.GetValueOrDefault("interval_ms", "1000"))),
                AutoResume = options.ContainsKey("auto_resume") ? true : null,
                Standby = options.ContainsKey("standby"),
                Reassign = options.ContainsKey("reassign"),
                RecoveryTimeout = options.TryGetValue("recovery_ms", out var recoveryMs) ? TimeSpan.FromMilliseconds(int.Parse(recoveryMs)) : null,
                MaxQueueDelay = options.TryGetValue("queue_ms", out var queueMs) ? TimeSpan.FromMilliseconds(int.Parse(queueMs)) : null,
                Record = options.ContainsKey("record"),
                Replay = options.ContainsKey("replay"),
                Subscribe = options.ContainsKey("subscribe"),
            })).Number;
        case ["attach", var handle, var name]:
            return (handles[handle] = await client.AttachAsync(name)).Number;
        case ["join", var handle, var token]:
            return (handles[handle] = await client.JoinAsync(token, new() { Subscribe = true })).Number;
        default:
            return await RunHandleCommandAsync(handles[words[1]], [words[0], .. words[2..]]);
    }
}

async Task<object> RunHandleCommandAsync(Delegation game, string[] words)
{
    switch (words)
    {
        case ["apply", .. var operations]:
            return (lastApplied[game] = await game.ApplyAsync(BuildTransaction(operations))).Sequence;
        case ["increment", var key, var count]:
            for (var remaining = int.Parse(count); remaining > 0;)
            {
                try
                {
                    await game.ApplyAsync(new Transaction().Put(key, BitConverter.GetBytes(game.State.GetInteger(key) + 1)));
                    remaining--;
                }
                catch (LeaseholdException error) when (error.Code == "rolled_back")
                {
                    game.AcknowledgeRollback();
                }
            }
            return "";
        case ["call", var input]:
            return Encoding.UTF8.GetString((await game.CallAsync(Encoding.UTF8.GetBytes(input))).Reply!);
        case ["add_keys", var keys, .. var operations]:
            await game.AddKeysAsync(keys.Split(','), BuildTransaction(operations));
            return "";
        case ["add_paying_key", var key, var wallet, var pool, var amount, var id]:
            await game.AddKeysAsync([key], fees: [new(wallet, pool, ulong.Parse(amount))], requestId: id);
            return "";
        case ["copy"]:
            await game.ReadAsync();
            return FormatRecords(game.State, ' ');
        case ["commit"]:
            game.RequestCheckpoint();
            await lastApplied[game].Committed;
            return "";
        case ["finish", var result, .. var operations]:
            await game.FinishAsync(BuildTransaction(operations), Encoding.UTF8.GetBytes(result));
            return "";
        case ["replace_program", var hash]:
            await game.ReplaceProgramAsync(hash);
            return "";
        case ["reset_slot", var resetSlot]:
            return await game.ResetSlotAsync(int.Parse(resetSlot));
        case ["renew_token", var token]:
            await game.RenewTokenAsync(token);
            return "";
        case ["revoke"]:
            await game.RevokeAsync();
            return "";
        case ["abandon"]:
            await game.AbandonAsync();
            return "";
        case ["state"]:
            return FormatState(await game.ReadAsync());
        case ["resume"]:
            return FormatState(await game.ResumeAsync());
        case ["acknowledge"]:
            return FormatState(game.AcknowledgeRollback()!);
        case ["token", var slot, var key]:
            return game.IssueToken(int.Parse(slot), new TokenOptions(TokenRule.Put(key)));
        case ["sender_token", var slot]:
            return game.IssueToken(int.Parse(slot), new TokenOptions { MaySend = true });
        case ["send", var text, "observers"]:
            await game.SendMessageAsync(Encoding.UTF8.GetBytes(text), [], observers: true);
            return "";
        case ["send", var text, .. var slots]:
            await game.SendMessageAsync(Encoding.UTF8.GetBytes(text), slots.Length > 0 ? slots.Select(int.Parse) : null);
            return "";
        case ["connected"]:
            return string.Join(' ', game.ConnectedSlots);
        case ["leave"]:
            game.Close();
            return "";
        case ["observer_token"]:
            return game.IssueObserverToken();
        case ["observer_token", var delayMs]:
            return game.IssueObserverToken(delay: TimeSpan.FromMilliseconds(int.Parse(delayMs)));
        case ["event", var type]:
            // This polls, as a game's main loop does.
            while (true)
            {
                if (!game.TryGetEvent(out var handleEvent)) await Task.Delay(5);
                else if (DescribeEvent(type, handleEvent) is { } description) return description;
            }
        default:
            throw new ArgumentException($"The command {words[0]} is unknown.");
    }
}

static string? DescribeEvent(string type, HandleEvent handleEvent) => (type, handleEvent) switch
{
    ("update", UpdateEvent update) => $"{update.Writer} {string.Join(' ', update.ChangedKeys)}",
    ("presence", PresenceEvent presence) => $"{presence.Slot} {(presence.IsConnected ? "true" : "false")}",
    ("message", MessageEvent message) => $"{message.Writer?.ToString() ?? "-"} {Encoding.UTF8.GetString(message.Payload)}",
    ("connection", ConnectionEvent connection) => connection.State.ToString().ToLowerInvariant(),
    ("rolled_back", RolledBackEvent rollback) => FormatState(rollback.State),
    ("standby", StandbyEvent standby) => standby.Standby ?? "-",
    ("failed_over", FailedOverEvent failover) => $"{failover.PreviousExecutor} {failover.Executor}",
    ("ended", EndedEvent ended) => ended.Delegation.EndReason,
    ("closed", ClosedEvent closed) => closed.Reason.Code,
    ("opened", OpenedEvent) or ("replayed", ReplayedEvent) => "",
    _ => null,
};

static string FormatRecords(State state, char separator) =>
    string.Join(separator, state.Keys.OrderBy(key => key, StringComparer.Ordinal).Select(key => $"{key}={FormatValue(state.GetValue(key))}"));

static Transaction BuildTransaction(string[] operations) => operations.Aggregate(new Transaction(), (transaction, text) => text.Split(':') switch
{
    ["put", var key, var value] => transaction.Put(key, value),
    ["patch", var key, var offset, var value] => transaction.Patch(key, int.Parse(offset), Encoding.UTF8.GetBytes(value)),
    ["delete", var key] => transaction.Delete(key),
    ["add", var key, var delta] => transaction.Add(key, long.Parse(delta)),
    ["transfer", var source, var target, var amount] => transaction.Transfer(source, target, ulong.Parse(amount)),
    ["credit", var source, var target, var amount] => transaction.Credit(source, target, ulong.Parse(amount)),
    ["expect_value", var key, var value] => transaction.ExpectValue(key, Encoding.UTF8.GetBytes(value)),
    ["expect_version", var key, var version] => transaction.ExpectVersion(key, version),
    ["release", var key] => transaction.Release(key),
    ["expect_absent", var key] => transaction.ExpectAbsent(key),
    _ => throw new ArgumentException($"The operation {text} is unknown."),
});

static string FormatValue(byte[]? value) => value == null ? "-" : BitConverter.ToString(value).Replace("-", "").ToLowerInvariant();

static string FormatValues(RecordTable records) => string.Join(' ', records.Keys.Select(key => FormatValue(records.GetValue(key))));

static string FormatState(State state) => $"{state.Sequence} {FormatValues(state)}";

static ulong? ParseHeight(string word) => word == "-" ? null : ulong.Parse(word);

static string FormatChanges(IEnumerable<Change> changes) => string.Join(' ', changes.Select(change =>
    $"{change.Key}:{FormatValue(change.Value)}:{change.Version ?? "-"}:{change.Cause}:{change.Delegation?.ToString() ?? "-"}:{change.HeldCredit}"));
