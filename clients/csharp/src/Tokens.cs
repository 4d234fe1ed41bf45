namespace Leasehold;

/// <summary>The records with one of these keys, or whose key starts with one of these prefixes.</summary>
public sealed class KeySet(IReadOnlyList<string> keys, IReadOnlyList<string>? prefixes = null)
{
    public static implicit operator KeySet(string key) => new([key]);

    public static implicit operator KeySet(string[] keys) => new(keys);

    public static KeySet FromPrefix(string prefix) => new([], [prefix]);

    internal Fields ToFields() => new() { ["keys"] = keys, ["prefixes"] = prefixes };
}

/// <summary>One kind of change that a token allows on some records.</summary>
public sealed class TokenRule
{
    internal readonly Fields Fields;

    private TokenRule(string action, KeySet keys, params (string Name, object? Value)[] details)
    {
        Fields = keys.ToFields();
        Fields["allow"] = action;
        foreach (var (name, value) in details) Fields[name] = value;
    }

    /// <summary>Allows patches of the bytes from <paramref name="start"/> to before <paramref name="end"/>.</summary>
    public static TokenRule Patch(KeySet keys, int start = 0, int? end = null) => new("patch", keys, ("start", start), ("end", end));

    public static TokenRule Put(KeySet keys) => new("put", keys);

    public static TokenRule Delete(KeySet keys) => new("delete", keys);

    public static TokenRule Release(KeySet keys) => new("release", keys);

    public static TokenRule Increase(KeySet keys, int offset = 0) => new("increase", keys, ("offset", offset));

    public static TokenRule Decrease(KeySet keys, int offset = 0) => new("decrease", keys, ("offset", offset));

    /// <summary>Allows transfers in this direction only.</summary>
    public static TokenRule Transfer(KeySet sources, KeySet targets, int offset = 0, int targetOffset = 0) =>
        new("transfer", sources, ("to", targets.ToFields()), ("offset", offset), ("target_offset", targetOffset));
}

/// <summary>A token allows guards, and only the changes that its rules list.</summary>
public sealed class TokenOptions(params TokenRule[] rules)
{
    /// <summary>The records that the holder sees. The others look absent. All by default.</summary>
    public KeySet? Readable { get; set; }

    /// <summary>Allows <see cref="Readable"/> to hide public records, which anyone can still read on the ledger.</summary>
    public bool FilterOnly { get; set; }

    /// <summary>Shows every private record. A delegation with any needs this or <see cref="Readable"/>.</summary>
    public bool MayReadPrivate { get; set; }

    public bool MayFinish { get; set; }

    /// <summary>Allows inputs to the delegation's program.</summary>
    public bool MayCall { get; set; }

    /// <summary>Allows messages. They count toward the rates as transactions do.</summary>
    public bool MaySend { get; set; }

    /// <summary>The total size to which the holder may grow its records. 16 KiB by default.</summary>
    public int? MaxBytes { get; set; }

    /// <summary>250 by default. Transactions beyond a rate wait in the holder's handle.</summary>
    public int? TransactionsPerSecond { get; set; }

    /// <summary>256 KiB by default.</summary>
    public int? BytesPerSecond { get; set; }

    /// <summary>One hour by default.</summary>
    public TimeSpan? Validity { get; set; }

    internal Fields ToFields(int slot) => new()
    {
        ["slot"] = slot,
        ["rules"] = rules.Select(rule => rule.Fields),
        ["may_finish"] = MayFinish,
        ["readable"] = Readable?.ToFields(),
        ["filter_only"] = FilterOnly,
        ["may_read_private"] = MayReadPrivate,
        ["may_call"] = MayCall,
        ["may_send"] = MaySend,
        ["max_bytes"] = MaxBytes,
        ["transactions_per_second"] = TransactionsPerSecond,
        ["bytes_per_second"] = BytesPerSecond,
        ["validity_ms"] = Validity,
    };
}
