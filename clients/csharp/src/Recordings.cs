namespace Leasehold;

public sealed class RecordingOptions
{
    /// <summary>Reads as this token's holder, in place of the client's key or token. The name may then be empty.</summary>
    public string? Token { get; set; }

    /// <summary>Waits for later transactions until the name has an outcome.</summary>
    public bool Follow { get; set; }

    /// <summary>Begins with the last state that the reader may see.</summary>
    public bool FromLatest { get; set; }
}

/// <summary>The first state of a read, or the state after one committed transaction or addition of keys.</summary>
public sealed class RecordingFrame
{
    private readonly Fields fields;

    /// <summary>Advances <paramref name="state"/> from the previous frame's to this one's.</summary>
    internal RecordingFrame(Fields fields, ref State? state)
    {
        this.fields = fields;
        var writtenKeys = new List<string>();
        var whole = fields.Get<Fields?>("state");
        State = state = whole == null ? new State(state!, fields, writtenKeys) : new State(whole);
        ChangedKeys = whole == null ? writtenKeys : fields.GetList<string>("changed_keys");
    }

    public ulong Sequence => State.Sequence;

    public State State { get; }

    /// <summary>All keys in the first frame, and after a hole.</summary>
    public IReadOnlyList<string> ChangedKeys { get; }

    /// <summary>Since the start of the match, without the pauses between delegations.</summary>
    public TimeSpan Time => TimeSpan.FromMilliseconds(fields.Get<ulong>("time_ms"));

    /// <summary>The slot that submitted the transaction, if one did.</summary>
    public int? Writer => (int?)fields.Get<ulong?>("writer");

    /// <summary>Of a call of the program, if the reader may see that slot's inputs.</summary>
    public byte[]? Input => fields.Get<byte[]?>("input");

    /// <summary>The transactions since the previous frame that no archive has. <see cref="State"/> includes them.</summary>
    public ulong MissedCount => fields.Get<ulong>("missed_count");
}
