namespace Leasehold;

/// <summary>A transaction that the executor applied. A revert can still roll it back.</summary>
public readonly struct Applied(ulong delegation, ulong sequence, bool isSequenceExact, byte[]? reply, Task<Committed> committed)
{
    public ulong Delegation { get; } = delegation;

    public ulong Sequence { get; } = sequence;

    /// <summary>False if the acknowledgement was lost, so that the sequence is only an upper bound.</summary>
    public bool IsSequenceExact { get; } = isSequenceExact;

    /// <summary>What the program replied to a call. Null without a reply, or if the acknowledgement was lost.</summary>
    public byte[]? Reply { get; } = reply;

    /// <summary>Completes when the ledger has the transaction, or fails with <c>rolled_back</c>.</summary>
    public Task<Committed> Committed { get; } = committed;
}

/// <summary>A checkpoint on the ledger that includes a transaction.</summary>
public readonly struct Committed(ulong delegation, ulong sequence, ulong height)
{
    public ulong Delegation { get; } = delegation;

    public ulong Sequence { get; } = sequence;

    public ulong Height { get; } = height;
}

/// <summary>A delegation as the ledger has it.</summary>
public sealed class DelegationInfo(Fields details)
{
    /// <summary>Every field, including those without a property.</summary>
    public Fields Details { get; } = details;

    public ulong Number => Details.Get<Fields>("assignment").Get<ulong>("number");

    public string Name => Details.Get<string>("name");

    public string Executor => Details.Get<string>("executor");

    /// <summary>The region that it was requested in, or else that of its first executor.</summary>
    public string? Region => Details.Get<string?>("region");

    /// <summary>The attached standby. While it is null, a failure of the executor rolls back.</summary>
    public string? Standby => Details.Get<string?>("standby");

    /// <summary>The ledger deletes the records under these with the outcome. Null if the keys were not requested, or are no longer retained.</summary>
    public string[]? TemporaryPrefixes => Details.Get<Fields?>("temporary")?.GetList<string>("prefixes");

    public ulong CommittedSequence => Details.Get<ulong>("committed_sequence");

    public bool IsActive => End == null;

    /// <summary>True if no final checkpoint arrived, so that uncommitted transactions were rolled back.</summary>
    public bool IsReverted => End?.Get<bool>("is_reverted") ?? false;

    /// <summary><c>finished</c>, <c>timed_out</c>, <c>moved</c>, <c>revoked</c>, <c>lease_expired</c>, <c>program_failed</c>, or null while active.</summary>
    public string? EndReason => End?.Get<string>("reason");

    /// <summary>Why its program has failed, or why its ticks were not applied as of the last checkpoint, or null.</summary>
    public string? ProgramError => Details.Get<string?>("program_error");

    /// <summary>Why the last replacement of its program has failed, or null.</summary>
    public string? UpgradeError => Details.Get<string?>("upgrade_error");

    private Fields? End => Details.Get<Fields?>("end");
}

/// <summary>How a name ended. Each name has exactly one.</summary>
public sealed class OutcomeEntry(Fields details)
{
    /// <summary>Every field, including those without a property.</summary>
    public Fields Details { get; } = details;

    public ulong Cursor => Details.Get<ulong>("cursor");

    public string Name => Details.Get<string>("name");

    /// <summary><c>finished</c>, <c>timed_out</c> or <c>abandoned</c>.</summary>
    public string Outcome => Details.Get<Fields>("outcome").Get<string>("type");

    /// <summary>The result of the finish, or null.</summary>
    public byte[]? Result => Details.Get<Fields>("outcome").Get<object?>("value") as byte[];
}

/// <summary>What one block changed within a watch's filter.</summary>
public sealed class WatchBlock(Fields fields)
{
    public Records Records { get; } = new(fields.Get<Fields>("records"));

    public ulong Height => Records.Height;

    public IReadOnlyList<DelegationInfo> Delegations { get; } = Array.ConvertAll(fields.GetList<Fields>("delegations"), item => new DelegationInfo(item));
}
