namespace Leasehold;

/// <summary>One record of the settled view after a block. Without a value and a held credit, it has left the view.</summary>
public sealed class Change(Fields fields)
{
    public ulong Height => fields.Get<ulong>("height");

    /// <summary>The leader's wall clock. Null with the cause <c>existing</c>.</summary>
    public ulong? SealedUnixMs => fields.Get<ulong?>("sealed_unix_ms");

    public string Key => fields.Get<string>("key");

    public byte[]? Value => fields.Get<byte[]?>("value");

    public string? Version => fields.Get<string?>("version");

    /// <summary>The first delegation of the lineage that locks the record.</summary>
    public ulong? Delegation => fields.Get<ulong?>("delegation");

    public ulong HeldCredit => fields.Get<ulong>("held_credit");

    /// <summary>existing, write, lock, return, revert, release, checkpoint, payment, cleanup, private or public.</summary>
    public string Cause => fields.Get<string>("cause");

    /// <summary>The ID of a write's signer, or of the owner of the delegation that caused the change.</summary>
    public ulong? Principal => fields.Get<ulong?>("principal");
}

/// <summary>All changes of one block under a prefix, or a part of the records with which a feed begins.</summary>
public sealed class ChangeBatch(Fields fields)
{
    /// <summary>The height after which a new feed continues. Null while more existing records follow.</summary>
    public ulong? Height { get; } = fields.Get<ulong?>("height");

    public IReadOnlyList<Change> Changes { get; } = Array.ConvertAll(fields.GetList<Fields>("changes"), change => new Change(change));
}
