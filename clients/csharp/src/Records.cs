using System.Buffers.Binary;
using System.Text;

namespace Leasehold;

/// <summary>Values and versions by key. Both are null for an absent record. It never changes.</summary>
public abstract class RecordTable
{
    /// <summary>Estimates the memory of a key's string and of its entry in the index, without its characters.</summary>
    private const int KeyOverheadBytes = 64;

    private readonly Dictionary<string, int> indexes;
    private readonly string[] prefixes;
    private readonly byte[]?[] values;
    private readonly string?[] versions;

    private protected RecordTable(Fields fields)
    {
        Keys = fields.GetList<string>("keys");
        values = fields.GetList<byte[]?>("values");
        versions = fields.GetList<string?>("versions");
        // A ledger checkpoint has no versions.
        Array.Resize(ref versions, values.Length);
        indexes = CreateIndexes(Keys);
        prefixes = fields.GetList<string>("prefixes");
    }

    /// <summary>Copies <paramref name="previous"/> with the changes of an update, whose keys it adds to <paramref name="writtenKeys"/>.</summary>
    private protected RecordTable(RecordTable previous, Fields update, List<string> writtenKeys)
    {
        (Keys, indexes, prefixes, values, versions) = (previous.Keys, previous.indexes, previous.prefixes, [.. previous.values], [.. previous.versions]);
        if (update.Get<object?>("keys") != null)
        {
            Keys = update.GetList<string>("keys");
            indexes = CreateIndexes(Keys);
            UnsharedBytes = Keys.Sum(key => KeyOverheadBytes + sizeof(char) * key.Length);
            values = [.. Keys.Select(key => previous.indexes.TryGetValue(key, out var index) ? previous.values[index] : null)];
            versions = [.. Keys.Select(key => previous.indexes.TryGetValue(key, out var index) ? previous.versions[index] : null)];
        }
        var (changes, version) = (update.Get<byte[]>("changes"), update.Get<string>("version"));
        // Each written record has its index in 2 bytes, a length in 4, and its value.
        for (var offset = 0; offset < changes.Length;)
        {
            var index = BinaryPrimitives.ReadUInt16LittleEndian(changes.AsSpan(offset));
            var length = BinaryPrimitives.ReadInt32LittleEndian(changes.AsSpan(offset + 2));
            values[index] = length < 0 ? null : changes.AsSpan(offset + 6, length).ToArray();
            versions[index] = length < 0 ? null : version;
            writtenKeys.Add(Keys[index]);
            offset += 6 + Math.Max(length, 0);
        }
        UnsharedBytes += 2 * IntPtr.Size * values.Length + changes.Length + KeyOverheadBytes * writtenKeys.Count;
    }

    /// <summary>The memory that the copy after an update does not share with its predecessor.</summary>
    internal long UnsharedBytes { get; }

    /// <summary>Returns the memory that it retains if it shares nothing.</summary>
    internal long CountBytes() =>
        Keys.Sum(key => (long)KeyOverheadBytes + sizeof(char) * key.Length) + values.Sum(value => 2L * IntPtr.Size + (value?.Length ?? 0));

    /// <summary>Of the keys under a delegation's prefixes, it has only those of present records.</summary>
    public IReadOnlyList<string> Keys { get; }

    /// <summary>Other states share the array, so do not change it.</summary>
    public byte[]? GetValue(string key) => IsAbsentUnderPrefix(key) ? null : values[GetIndex(key)];

    public string? GetText(string key) => GetValue(key) is { } value ? Encoding.UTF8.GetString(value) : null;

    /// <summary>Returns the unsigned 64-bit integer at the offset, or 0 for an absent record.</summary>
    public virtual ulong GetInteger(string key, int offset = 0) =>
        GetValue(key) is { } value ? BinaryPrimitives.ReadUInt64LittleEndian(value.AsSpan(offset)) : 0;

    public string? GetVersion(string key) => IsAbsentUnderPrefix(key) ? null : versions[GetIndex(key)];

    private protected int GetIndex(string key) =>
        indexes.TryGetValue(key, out var index) ? index : throw new KeyNotFoundException($"Key \"{key}\" is not one of these records' keys.");

    private static Dictionary<string, int> CreateIndexes(IReadOnlyList<string> keys)
    {
        var indexes = new Dictionary<string, int>(keys.Count);
        for (var index = 0; index < keys.Count; index++) indexes[keys[index]] = index;
        return indexes;
    }

    private bool IsAbsentUnderPrefix(string key) =>
        !indexes.ContainsKey(key) && prefixes.Any(prefix => key.StartsWith(prefix, StringComparison.Ordinal));
}

/// <summary>Ledger records at one height.</summary>
public sealed class Records : RecordTable
{
    private readonly Fields?[] locks;
    private readonly bool[] privateFlags;
    private readonly ulong[] heldCredits;
    private readonly byte[]?[] heldCreditExcesses;
    private readonly Fields?[] creditHolds;

    internal Records(Fields fields) : base(fields)
    {
        Height = fields.Get<ulong>("height");
        locks = fields.GetList<Fields?>("delegations");
        privateFlags = fields.GetList<bool>("private");
        heldCredits = fields.GetList<ulong>("held_credits");
        heldCreditExcesses = fields.GetList<byte[]?>("held_credit_excesses");
        creditHolds = fields.GetList<Fields?>("credit_holds");
    }

    public ulong Height { get; }

    /// <summary>Returns the number of the active delegation that locks the key.</summary>
    public ulong? GetDelegation(string key) => locks[GetIndex(key)]?.Get<ulong>("number");

    /// <summary>Returns whether the ledger withheld the record from this client. Its value is then null.</summary>
    public bool IsPrivate(string key) => privateFlags[GetIndex(key)];

    /// <summary>Throws for a private record, which is not known to be 0.</summary>
    public override ulong GetInteger(string key, int offset = 0) =>
        IsPrivate(key) ? throw LeaseholdException.Create("invalid", $"Key \"{key}\" is private.") : base.GetInteger(key, offset);

    /// <summary>Returns the sum of the credits that the ledger holds for the key, up to <see cref="ulong.MaxValue"/>.</summary>
    public ulong GetHeldCredit(string key) => heldCredits[GetIndex(key)];

    /// <summary>Returns the part of that sum beyond <see cref="ulong.MaxValue"/>.</summary>
    public System.Numerics.BigInteger GetHeldCreditExcess(string key) =>
        new(heldCreditExcesses[GetIndex(key)] ?? [], isUnsigned: true);

    /// <summary>Returns why the ledger holds a credit for the key, if it holds one.</summary>
    public CreditHold? GetCreditHold(string key) => creditHolds[GetIndex(key)] is { } hold
        ? new(hold.Get<string>("reason"), hold.Get<ulong?>("delegation"), hold.Get<ulong?>("until_height"))
        : null;
}

/// <summary>Why the ledger holds a record's credit.</summary>
public sealed class CreditHold(string reason, ulong? delegation, ulong? untilHeight)
{
    /// <summary>locked, resumable, joining, too_short, overflow or queued.</summary>
    public string Reason { get; } = reason;

    /// <summary>The delegation that the credit waits for, with the first three reasons.</summary>
    public ulong? Delegation { get; } = delegation;

    /// <summary>The height at which it times out (locked) or is abandoned (resumable).</summary>
    public ulong? UntilHeight { get; } = untilHeight;
}

/// <summary>All records of a delegation at one sequence.</summary>
public sealed class State : RecordTable
{
    internal State(Fields fields) : base(fields) => (Delegation, Sequence) = (fields.Get<ulong>("delegation"), fields.Get<ulong>("sequence"));

    internal State(State previous, Fields update, List<string> writtenKeys) : base(previous, update, writtenKeys) => (Delegation, Sequence) = (update.Get<ulong?>("delegation") ?? previous.Delegation, update.Get<ulong>("sequence"));

    public ulong Delegation { get; }

    public ulong Sequence { get; }
}
