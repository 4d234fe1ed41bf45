using System.Diagnostics.CodeAnalysis;

namespace Leasehold;

/// <summary>
/// One writer slot, or an observer, of a delegation. It reconnects and follows successors. Any thread may
/// use it.
/// </summary>
public sealed class Delegation : IDisposable
{
    private readonly Driver driver;
    private readonly PendingTransactions pending = new();
    private readonly EventQueue events = new();
    private readonly TaskCompletionSource<LeaseholdException> closed = Driver.CreateSource<LeaseholdException>();
    /// <summary>That of the last notice, to which updates apply.</summary>
    private State noticeState = null!;
    /// <summary>A replay is restoring <see cref="State"/>, which stays until the updates reach it.</summary>
    private bool isReplaying;
    /// <summary>The reverted delegations of the last acknowledged rollback and of the last notice, which can follow it.</summary>
    private ulong acknowledgedRollback, notifiedRollback;

    internal Delegation(Driver driver) => this.driver = driver;

    internal ulong Id { get; set; }

    /// <summary>The number of the delegation that the handle is on. A successor changes it.</summary>
    public ulong Number => noticeState.Delegation;

    /// <summary>The state at the last open or rollback. A subscribed handle keeps it current, ahead of the events.</summary>
    public State State { get; private set; } = null!;

    public ConnectionState ConnectionState { get; private set; }

    /// <summary>The other slots whose holders are connected, ahead of the events.</summary>
    public IReadOnlyList<int> ConnectedSlots { get; private set; } = [];

    /// <summary>Completes with the reason once the handle has closed and every transaction has its outcome.</summary>
    public Task<LeaseholdException> Closed => closed.Task;

    /// <summary>A main loop that takes only this many events ends, however fast new ones arrive.</summary>
    public int UnreadEventCount => events.Count;

    /// <summary>Takes the next event without waiting, as a game's main loop does.</summary>
    public bool TryGetEvent([NotNullWhen(true)] out HandleEvent? handleEvent) => (handleEvent = events.PollEvent()) != null;

    /// <summary>Takes the next event. After a <see cref="ClosedEvent"/>, it returns that again.</summary>
    public Task<HandleEvent> WaitForEventAsync(CancellationToken cancellation = default) => events.WaitForEventAsync(cancellation);

    /// <summary>
    /// Submits the transaction at once, so calls pipeline in order without being awaited. The task has no
    /// timeout. Cancellation ends the wait, and not the transaction.
    /// </summary>
    public Task<Applied> ApplyAsync(Transaction transaction, CancellationToken cancellation = default) =>
        SubmitAsync(transaction, null, cancellation);

    /// <summary>Passes the input to the delegation's program, as a transaction. The result has its reply.</summary>
    public Task<Applied> CallAsync(ReadOnlySpan<byte> input, CancellationToken cancellation = default) =>
        ApplyAsync(Transaction.Call(input), cancellation);

    /// <summary>
    /// Sends the payload to the recipients that are connected, and completes when the executor has passed it on. It is never queued or repeated.
    /// By default it goes to all slots, and to the observers unless <paramref name="slots"/> is given.
    /// </summary>
    public Task SendMessageAsync(ReadOnlySpan<byte> payload, IEnumerable<int>? slots = null, bool? observers = null, CancellationToken cancellation = default) =>
        driver.CallAsync<object?>(Id, "send_message", new() { ["payload"] = payload.ToArray(), ["slots"] = slots, ["observers"] = observers }, cancellation);

    /// <summary>Locks more keys in one ledger transaction, and completes once a checkpoint has them.</summary>
    /// <remarks>Equal requests that change a balance run once, so a second join with the same fee needs a new <c>requestId</c>.</remarks>
    public Task AddKeysAsync(
        IEnumerable<string> keys, Transaction? transaction = null, IEnumerable<Payment>? fees = null, IEnumerable<Payment>? refunds = null,
        CancellationToken cancellation = default, string? requestId = null) =>
        driver.CallAsync<object?>(Id, "add_keys", new()
        {
            ["request_id"] = requestId,
            ["keys"] = keys,
            ["transaction"] = transaction,
            ["fees"] = fees?.Select(fee => fee.ToFields()),
            ["refunds"] = refunds?.Select(refund => refund.ToFields()),
        }, cancellation);

    /// <summary>Takes the keys out of the delegation, and completes once they are writable on the ledger.</summary>
    public Task<Committed> ReleaseKeysAsync(IEnumerable<string> keys, CancellationToken cancellation = default) =>
        CommitAsync(keys.Aggregate(new Transaction(), (transaction, key) => transaction.Release(key)), null, cancellation);

    /// <summary>Applies a last transaction, stores the result in the outcome and hands the records back.</summary>
    public Task<Committed> FinishAsync(Transaction? transaction = null, byte[]? result = null, CancellationToken cancellation = default) =>
        CommitAsync(transaction ?? new(), result ?? [], cancellation);

    /// <summary>Requests a checkpoint of the submitted transactions ahead of the interval.</summary>
    public void RequestCheckpoint() => driver.Call(Id, "request_checkpoint");

    /// <summary>Reads the applied state, which includes every transaction that was acknowledged before.</summary>
    public Task<State> ReadAsync(CancellationToken cancellation = default) => CallForStateAsync("read", cancellation);

    /// <summary>
    /// Returns the state of the rollback that makes the handle refuse transactions, and accepts them again.
    /// The refusal keeps transactions that were computed from lost state off the successor.
    /// </summary>
    public State? AcknowledgeRollback()
    {
        lock (driver.Gate)
        {
            if (driver.Call(Id, "acknowledge_rollback") is not Fields fields) return null;
            var state = new State(fields);
            acknowledgedRollback = fields.Get<ulong>("reverted_delegation");
            if (acknowledgedRollback > notifiedRollback) State = state;
            return state;
        }
    }

    /// <summary>Resumes the delegation if it has ended. Fails with <c>resume_conflict</c> if its records changed.</summary>
    public Task<State> ResumeAsync(CancellationToken cancellation = default) => CallForStateAsync("resume", cancellation);

    /// <summary>Makes the delegation end after this duration from now.</summary>
    public Task ExtendAsync(TimeSpan duration, CancellationToken cancellation = default) =>
        driver.CallAsync<object?>(Id, "extend", new() { ["duration_ms"] = duration }, cancellation);

    /// <summary>Takes the records back and waits until they are writable. The delegation is then resumable.</summary>
    public Task RevokeAsync(CancellationToken cancellation = default) => driver.CallAsync<object?>(Id, "revoke", null, cancellation);

    /// <summary>Revokes the delegation if it is active, and gives its name the outcome <c>abandoned</c>.</summary>
    public Task AbandonAsync(CancellationToken cancellation = default) => driver.CallAsync<object?>(Id, "abandon", null, cancellation);

    /// <summary>Signs a token with which a player opens the slot, on this delegation and its successors.</summary>
    public string IssueToken(int slot, TokenOptions options) => (string)driver.Call(Id, "issue_token", options.ToFields(slot))!;

    /// <summary>Signs a token with which a spectator reads and subscribes. It lasts an hour by default.</summary>
    /// <remarks>With a delay, which needs <c>Record</c>, it sees only committed states that are that old, through a relay.</remarks>
    /// <param name="validity">The time until the token expires.</param>
    /// <param name="delay">The minimum age of the states that its holder sees.</param>
    /// <param name="mayReadPrivate">Shows every private record. A delegation with any needs this or a delay.</param>
    public string IssueObserverToken(TimeSpan? validity = null, TimeSpan? delay = null, bool mayReadPrivate = false) =>
        (string)driver.Call(Id, "issue_observer_token", new()
        {
            ["validity_ms"] = validity,
            ["delay_ms"] = delay,
            ["may_read_private"] = mayReadPrivate,
        })!;

    /// <summary>Switches to a deployed program without unlocking a record. Completes when a checkpoint has its upgrade.</summary>
    public Task ReplaceProgramAsync(string hash, CancellationToken cancellation = default) =>
        driver.CallAsync<object?>(Id, "replace_program", new() { ["hash"] = hash }, cancellation);

    /// <summary>Invalidates every token for the slots, and disconnects their holders.</summary>
    public Task CloseSlotsAsync(IEnumerable<int> slots, CancellationToken cancellation = default) =>
        driver.CallAsync<object?>(Id, "close_slots", new() { ["slots"] = slots }, cancellation);

    /// <summary>
    /// Frees the slot for a new player: its tokens so far end, and their holder is disconnected. It ends <paramref name="generation"/>,
    /// or else the present one, and returns the next. Ending one again changes nothing.
    /// </summary>
    public Task<ulong> ResetSlotAsync(int slot, ulong? generation = null, CancellationToken cancellation = default) =>
        driver.CallAsync<ulong>(Id, "reset_slot", new() { ["slot"] = slot, ["generation"] = generation }, cancellation);

    /// <summary>Replaces the token of a joined handle without a reconnect. After an error it keeps its own.</summary>
    public Task RenewTokenAsync(string token, CancellationToken cancellation = default) =>
        driver.CallAsync<object?>(Id, "renew_token", new() { ["token"] = token }, cancellation);

    /// <summary>Releases the slot, and leaves the delegation active. Sent transactions still get their outcomes.</summary>
    public void Close() => driver.Call(Id, "close");

    /// <summary>As <see cref="Close"/>, but frees the handle at once. Uncommitted transactions fail with <c>outcome_unknown</c>.</summary>
    public void Dispose() => driver.Release(Id);

    /// <summary>The caller holds the driver's lock.</summary>
    internal void HandleEvent(in NativeEvent nativeEvent, Fields? value)
    {
        if (nativeEvent.Kind == EventKind.Applied) pending.MarkApplied(nativeEvent);
        else if (nativeEvent.Kind == EventKind.Committed) pending.MarkCommitted(nativeEvent);
        else if (nativeEvent.Kind == EventKind.Failed) MarkFailed(nativeEvent, new LeaseholdException(value!));
        else if (value!.Get<string>("type") == "closed") MarkClosed(new LeaseholdException(value.Get<Fields>("reason")));
        else if (ApplyNotice(value) is { } handleEvent) events.AddEvent(handleEvent);
    }

    /// <summary>The caller holds the driver's lock.</summary>
    internal void MarkClosed(LeaseholdException reason)
    {
        if (closed.Task.IsCompleted) return;
        ConnectionState = ConnectionState.Disconnected;
        pending.MarkAllFailed(LeaseholdException.Create("outcome_unknown", $"the transaction's outcome is unknown: {reason.Message}"));
        events.AddEvent(new ClosedEvent(reason));
        closed.SetResult(reason);
    }

    internal void DropUpdates() => events.DropUpdates();

    private void MarkFailed(in NativeEvent nativeEvent, LeaseholdException error)
    {
        // A task can continue before the rollback's notice.
        if (error.KeptState is { } state)
        {
            isReplaying = false;
            SetState(state);
        }
        pending.MarkFailed(nativeEvent.First, nativeEvent.Last, error);
    }

    private void SetState(State state)
    {
        noticeState = state;
        isReplaying = isReplaying && state.Sequence < State.Sequence;
        if (!isReplaying && acknowledgedRollback <= notifiedRollback) State = state;
    }

    private HandleEvent? ApplyNotice(Fields notice)
    {
        var type = notice.Get<string>("type");
        if (type == "replied") pending.SetReply(notice.Get<ulong>("number"), notice.Get<byte[]>("value"));
        if (type == "replayed") isReplaying = true;
        if (type == "rolled_back") (notifiedRollback, isReplaying) = (notice.Get<ulong>("reverted_delegation"), false);
        if (notice.Get<Fields?>("state") is { } state) SetState(new State(state));
        return type switch
        {
            "opened" => new OpenedEvent(noticeState),
            "rolled_back" => new RolledBackEvent(noticeState),
            "updates_dropped" or "state_replaced" => new UpdatesDroppedEvent(),
            "update" => ApplyUpdate(notice),
            "connection" => new ConnectionEvent(ConnectionState = Enum.Parse<ConnectionState>(notice.Get<string>("connection_state"), ignoreCase: true)),
            "presence" => ApplyPresence((int)notice.Get<ulong>("slot"), notice.Get<bool>("is_connected")),
            "message" => new MessageEvent((int?)notice.Get<ulong?>("writer"), notice.Get<byte[]>("payload")),
            "standby" => new StandbyEvent(notice.Get<string?>("standby")),
            "failed_over" => new FailedOverEvent(notice.Get<string>("previous_executor"), notice.Get<string>("executor")),
            "replayed" => new ReplayedEvent(notice.Get<ulong>("delegation")),
            "ended" => new EndedEvent(new DelegationInfo(notice.Get<Fields>("delegation"))),
            _ => null,
        };
    }

    private PresenceEvent ApplyPresence(int slot, bool isConnected)
    {
        ConnectedSlots = [.. isConnected ? ConnectedSlots.Append(slot).OrderBy(other => other) : ConnectedSlots.Where(other => other != slot)];
        return new(slot, isConnected);
    }

    private UpdateEvent ApplyUpdate(Fields notice)
    {
        var writtenKeys = new List<string>();
        SetState(new State(noticeState, notice, writtenKeys));
        IReadOnlyList<string> changedKeys = notice.Get<object?>("keys") == null ? writtenKeys : notice.GetList<string>("changed_keys");
        return new UpdateEvent(noticeState, changedKeys, (int?)notice.Get<ulong?>("writer"));
    }

    /// <summary>Repeats the call if a rollback has outdated its result before the task continues.</summary>
    private async Task<State> CallForStateAsync(string method, CancellationToken cancellation)
    {
        while (true)
        {
            var previous = GetLastRollback();
            var state = new State(await driver.CallAsync<Fields>(Id, method, null, cancellation).ConfigureAwait(false));
            var last = GetLastRollback();
            if (last == previous || last < state.Delegation) return state;
        }
    }

    private ulong GetLastRollback()
    {
        lock (driver.Gate) return Math.Max(acknowledgedRollback, notifiedRollback);
    }

    private async Task<Committed> CommitAsync(Transaction transaction, byte[]? result, CancellationToken cancellation)
    {
        var applied = await SubmitAsync(transaction, result, cancellation).ConfigureAwait(false);
        return await WaitAsync(applied.Committed, cancellation).ConfigureAwait(false);
    }

    private Task<Applied> SubmitAsync(Transaction transaction, byte[]? result, CancellationToken cancellation)
    {
        if (cancellation.IsCancellationRequested) return Task.FromCanceled<Applied>(cancellation);
        try
        {
            lock (driver.Gate) return WaitAsync(pending.AddTransaction(driver.Submit(Id, transaction.Encoding, result)), cancellation);
        }
        catch (LeaseholdException error)
        {
            // These refusals change nothing about the handle, so they need not wait for its events.
            var isImmediate = error.Code is "overloaded" or "invalid" or "too_large" or "malformed";
            return isImmediate ? Task.FromException<Applied>(error) : ReportRefusalAsync(error);
        }
    }

    /// <summary>Fails once <see cref="State"/> has the events that led to the error.</summary>
    private async Task<Applied> ReportRefusalAsync(LeaseholdException error)
    {
        try
        {
            // The refusal of this call follows those events.
            await driver.CallAsync<object?>(Driver.ClientTarget, "", null, default).ConfigureAwait(false);
        }
        catch (Exception barrierError) when (barrierError is LeaseholdException or ObjectDisposedException) { }
        throw error;
    }

    /// <summary>netstandard2.1 has no <c>Task.WaitAsync</c>.</summary>
    internal static Task<T> WaitAsync<T>(Task<T> task, CancellationToken cancellation) => cancellation.CanBeCanceled
        ? task.ContinueWith(completed => completed, cancellation, TaskContinuationOptions.None, TaskScheduler.Default).Unwrap()
        : task;
}
