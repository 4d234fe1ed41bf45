namespace Leasehold;

/// <summary>Only the code <c>outcome_unknown</c> leaves open whether a request took effect.</summary>
public sealed class LeaseholdException : Exception
{
    internal LeaseholdException(Fields details) : base(details.Get<string>("message")) => Details = details;

    /// <summary>The stable name that the command line and the HTTP API also use.</summary>
    public string Code => Details.Get<string>("code");

    /// <summary>Every field of the error, such as <c>refusal</c> or <c>changed_keys</c>.</summary>
    public Fields Details { get; }

    /// <summary>With <c>rolled_back</c>: the state that was kept, unless the ledger no longer has it.</summary>
    public State? KeptState => Details.Get<Fields?>("state") is { } state ? new State(state) : null;

    /// <summary>Whether <see cref="Client.ResolveTransactionAsync"/> can determine the outcome.</summary>
    public bool IsResolvable => Details.ContainsKey("transaction_id");

    internal static LeaseholdException Create(string code, string message) => new(new Fields { ["code"] = code, ["message"] = message });
}
