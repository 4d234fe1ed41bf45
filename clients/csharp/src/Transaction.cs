using System.Buffers;
using static System.Buffers.Binary.BinaryPrimitives;

namespace Leasehold;

/// <summary>
/// Atomic operations and guards, for the ledger and for executors alike. Integers are unsigned, 64 bits
/// wide and little-endian, and an absent record counts as 0. Text is stored as UTF-8.
/// </summary>
public sealed class Transaction
{
    /// <summary><c>LeaseholdOperationKind</c>.</summary>
    private enum Kind : byte { Patch, Put, Delete, Add, Transfer, ExpectValue, ExpectVersion, ExpectAbsent, Credit, Release, Call = 0x7e }

    /// <summary>The kind, the offset, the value's length and the key's length.</summary>
    private const int HeaderBytes = 13;

    private readonly ArrayBufferWriter<byte> buffer = new();

    internal ReadOnlySpan<byte> Encoding => buffer.WrittenSpan;

    /// <summary>An input for the delegation's program. It takes no other operation.</summary>
    public static Transaction Call(ReadOnlySpan<byte> input) => new Transaction().Append(Kind.Call, "", 0, input);

    /// <summary>Removes the operations and keeps the allocation. A submitted transaction was copied.</summary>
    public Transaction Clear()
    {
        buffer.Clear();
        return this;
    }

    public Transaction Put(string key, ReadOnlySpan<byte> value) => Append(Kind.Put, key, 0, value);

    public Transaction Put(string key, string value) => Put(key, Values.StrictUtf8.GetBytes(value));

    /// <summary>Overwrites bytes inside an existing record.</summary>
    public Transaction Patch(string key, int offset, ReadOnlySpan<byte> bytes) => Append(Kind.Patch, key, offset, bytes);

    public Transaction Delete(string key) => Append(Kind.Delete, key, 0, default);

    /// <summary>Fails the transaction if the result is negative or overflows.</summary>
    public Transaction Add(string key, long delta, int offset = 0)
    {
        Span<byte> value = stackalloc byte[8];
        WriteInt64LittleEndian(value, delta);
        return Append(Kind.Add, key, offset, value);
    }

    /// <summary>Fails the transaction if the source has less than the amount.</summary>
    public Transaction Transfer(string source, string target, ulong amount, int sourceOffset = 0, int targetOffset = 0)
    {
        Span<byte> value = new byte[12 + Values.StrictUtf8.GetByteCount(target)];
        WriteUInt64LittleEndian(value, amount);
        WriteInt32LittleEndian(value[8..], CheckOffset(targetOffset));
        Values.StrictUtf8.GetBytes(target, value[12..]);
        return Append(Kind.Transfer, source, sourceOffset, value);
    }

    /// <summary>
    /// Moves the amount to a record that may be locked or outside the delegation: the ledger holds the credit
    /// until the target is free. On an executor, only the owner's finish may have one.
    /// </summary>
    public Transaction Credit(string source, string target, ulong amount)
    {
        Span<byte> value = new byte[8 + Values.StrictUtf8.GetByteCount(target)];
        WriteUInt64LittleEndian(value, amount);
        Values.StrictUtf8.GetBytes(target, value[8..]);
        return Append(Kind.Credit, source, 0, value);
    }

    /// <summary>Takes the key out of the delegation after the last operation. The commit unlocks it.</summary>
    public Transaction Release(string key) => Append(Kind.Release, key, 0, default);

    public Transaction ExpectValue(string key, ReadOnlySpan<byte> value) => Append(Kind.ExpectValue, key, 0, value);

    public Transaction ExpectVersion(string key, string version) => Append(Kind.ExpectVersion, key, 0, Values.StrictUtf8.GetBytes(version));

    public Transaction ExpectAbsent(string key) => Append(Kind.ExpectAbsent, key, 0, default);

    /// <summary>Guards every record by its version or its absence, or by its value in the state of a rollback.</summary>
    public Transaction ExpectUnchanged(RecordTable records)
    {
        foreach (var key in records.Keys)
        {
            if (records.GetValue(key) is not { } value) ExpectAbsent(key);
            else if (records.GetVersion(key) is { } version) ExpectVersion(key, version);
            else ExpectValue(key, value);
        }
        return this;
    }

    private static int CheckOffset(int offset) =>
        offset >= 0 ? offset : throw new ArgumentOutOfRangeException(nameof(offset), offset, "An offset must not be negative.");

    private Transaction Append(Kind kind, string key, int offset, ReadOnlySpan<byte> value)
    {
        var keyLength = Values.StrictUtf8.GetByteCount(key);
        var length = HeaderBytes + value.Length + keyLength;
        var output = buffer.GetSpan(length);
        output[0] = (byte)kind;
        WriteInt32LittleEndian(output[1..], CheckOffset(offset));
        WriteInt32LittleEndian(output[5..], value.Length);
        WriteInt32LittleEndian(output[9..], keyLength);
        value.CopyTo(output[HeaderBytes..]);
        Values.StrictUtf8.GetBytes(key, output[(HeaderBytes + value.Length)..]);
        buffer.Advance(length);
        return this;
    }
}
