namespace Leasehold;

/// <summary>Whether transactions reach an executor. While reconnecting or suspended, they wait in the handle.</summary>
public enum ConnectionState { Connected, Reconnecting, Suspended, Disconnected, Recovering }

/// <summary>What <see cref="Delegation.TryGetEvent"/> returns.</summary>
public abstract class HandleEvent;

/// <summary>The executor granted a channel: the first, on a successor, or after a lost connection.</summary>
public sealed class OpenedEvent(State state) : HandleEvent
{
    public State State { get; } = state;
}

/// <summary>A transaction of any writer, for a subscribed handle.</summary>
public sealed class UpdateEvent(State state, IReadOnlyList<string> changedKeys, int? writer) : HandleEvent
{
    public State State { get; } = state;

    public IReadOnlyList<string> ChangedKeys { get; } = changedKeys;

    /// <summary>The slot that submitted the transaction, or null for a tick or added keys.</summary>
    public int? Writer { get; } = writer;
}

/// <summary>
/// Updates were left out because too many were unread. <see cref="Delegation.State"/> has them, or another such event follows once it does.
/// Directly after an <see cref="EndedEvent"/>, the handle may have missed the last updates, which only the ledger's records have.
/// </summary>
public sealed class UpdatesDroppedEvent : HandleEvent;

/// <summary>Another slot has got or lost its holder. One slot's events alternate, and begin with a connect.</summary>
public sealed class PresenceEvent(int slot, bool isConnected) : HandleEvent
{
    public int Slot { get; } = slot;

    public bool IsConnected { get; } = isConnected;
}

/// <summary>It arrives at most once, in order with the updates.</summary>
public sealed class MessageEvent(int? writer, byte[] payload) : HandleEvent
{
    /// <summary>The sender's slot, or null for the program and for an owner without one.</summary>
    public int? Writer { get; } = writer;

    public byte[] Payload { get; } = payload;
}

public sealed class ConnectionEvent(ConnectionState state) : HandleEvent
{
    public ConnectionState State { get; } = state;
}

/// <summary>A standby was attached or lost. Without one, a failure of the executor rolls back.</summary>
public sealed class StandbyEvent(string? standby) : HandleEvent
{
    public string? Standby { get; } = standby;
}

/// <summary>The standby has taken over, and nothing was rolled back. An <see cref="OpenedEvent"/> follows.</summary>
public sealed class FailedOverEvent(string previousExecutor, string executor) : HandleEvent
{
    public string PreviousExecutor { get; } = previousExecutor;

    public string Executor { get; } = executor;
}

/// <summary>The handle refuses transactions until <see cref="Delegation.AcknowledgeRollback"/>.</summary>
public sealed class RolledBackEvent(State state) : HandleEvent
{
    public State State { get; } = state;
}

/// <summary>The lost transactions were submitted again, to this successor.</summary>
public sealed class ReplayedEvent(ulong delegation) : HandleEvent
{
    public ulong Delegation { get; } = delegation;
}

/// <summary>The delegation ended. A successor may follow.</summary>
public sealed class EndedEvent(DelegationInfo delegation) : HandleEvent
{
    public DelegationInfo Delegation { get; } = delegation;
}

/// <summary>The last event. After a finish, the reason's code is <c>stale_delegation</c>.</summary>
public sealed class ClosedEvent(LeaseholdException reason) : HandleEvent
{
    public LeaseholdException Reason { get; } = reason;
}
