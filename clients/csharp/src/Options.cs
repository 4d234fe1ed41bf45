namespace Leasehold;

// A property that is null has the core's default.

/// <summary>Either <see cref="Profile"/>, or <see cref="ChainId"/> with <see cref="Url"/> or <see cref="Voters"/>.</summary>
public sealed class ClientOptions
{
    /// <summary>The path of a profile, which names the nodes and may name a key.</summary>
    public string? Profile { get; set; }

    public string? ChainId { get; set; }

    /// <summary>The URL of a proxy or a load balancer. It replaces all the lists of addresses.</summary>
    public string? Url { get; set; }

    /// <summary>The <c>host:port</c> on which each voter serves clients, by index.</summary>
    public IReadOnlyList<string>? Voters { get; set; }

    public IReadOnlyList<string>? Replicas { get; set; }

    /// <summary>The same for the archives, which the feed of changes and a key's history need.</summary>
    public IReadOnlyList<string>? Archives { get; set; }

    /// <summary>The same for the relays, which serve the holders of observers' tokens.</summary>
    public IReadOnlyList<string>? Relays { get; set; }

    /// <summary>The path of the certificate authority. With it, every connection uses TLS.</summary>
    public string? CertificateAuthority { get; set; }

    /// <summary>Its PEM text, in place of <see cref="CertificateAuthority"/>, for a game whose assets are no files.</summary>
    public string? CertificateAuthorityPem { get; set; }

    /// <summary>The contents of a key file. Without a key the client can read, and join with a token.</summary>
    public string? Key { get; set; }

    /// <summary>A token that reads and watches present instead of the key, to see its private records.</summary>
    public string? Token { get; set; }

    /// <summary>Limits a ledger request with its retries, and the opening of a handle. 30 s by default.</summary>
    public TimeSpan? Timeout { get; set; }

    internal Fields ToFields() => new()
    {
        ["profile"] = Profile,
        ["chain_id"] = ChainId,
        ["url"] = Url,
        ["voters"] = Voters,
        ["replicas"] = Replicas,
        ["archives"] = Archives,
        ["relays"] = Relays,
        ["ca"] = CertificateAuthority,
        ["ca_pem"] = CertificateAuthorityPem,
        ["key"] = Key,
        ["token"] = Token,
        ["timeout_ms"] = Timeout,
    };
}

public class HandleOptions
{
    /// <summary>The writer slot, 0 by default. Setting it to null means <see cref="IsReadOnly"/>. A token names its own.</summary>
    public int? Slot { get; set; } = 0;

    /// <summary>Opens no writer slot, and so fences nobody.</summary>
    public bool IsReadOnly { get; set; }

    /// <summary>Keeps <see cref="Delegation.State"/> current with every writer's transactions.</summary>
    public bool Subscribe { get; set; }

    /// <summary>Resumes the delegation when it reverts. Needs the owner's key.</summary>
    public bool? AutoResume { get; set; }

    /// <summary>Revokes the delegation if its executor is unreachable. On by default. False also applies to the tokens that the handle issues.</summary>
    public bool? AutoRevoke { get; set; }

    /// <summary>Submits rolled-back transactions again on the successor. Implies <see cref="AutoResume"/>.</summary>
    public bool? Replay { get; set; }

    /// <summary>Without a successor after this long, 60 s by default, a replay becomes a rollback.</summary>
    public TimeSpan? ReplayTimeout { get; set; }

    /// <summary>A transaction is refused with <c>overloaded</c> while this much, 4 MiB by default, is uncommitted.</summary>
    public int? BufferBytes { get; set; }

    /// <summary>A transaction that the handle could not send within this time is refused with <c>unavailable</c>.</summary>
    public TimeSpan? MaxQueueDelay { get; set; }

    /// <summary>The executor may hold other writers' updates for this long, 0 by default, to save packets.</summary>
    public TimeSpan? UpdateInterval { get; set; }

    internal virtual Fields ToFields() => new()
    {
        ["slot"] = Slot,
        ["read_only"] = IsReadOnly || Slot == null,
        ["subscribe"] = Subscribe,
        ["auto_resume"] = AutoResume,
        ["auto_revoke"] = AutoRevoke,
        ["replay"] = Replay,
        ["replay_timeout_ms"] = ReplayTimeout,
        ["buffer_bytes"] = BufferBytes,
        ["max_queue_delay_ms"] = MaxQueueDelay,
        ["update_interval_ms"] = UpdateInterval,
        ["pack_updates"] = true,
        // What the tasks of an uncommitted transaction cost against BufferBytes.
        ["transaction_overhead_bytes"] = 512,
    };
}

/// <summary>An amount that moves between the integers at offset 0 of two records.</summary>
public sealed class Payment(string source, string target, ulong amount)
{
    internal Fields ToFields() => new() { ["source"] = source, ["target"] = target, ["amount"] = amount };
}

/// <summary>Lets the temporary records under a prefix be paid. What the credits and refunds leave of their balances is credited to the target.</summary>
public sealed class Remainder(string prefix, string target)
{
    internal Fields ToFields() => new() { ["prefix"] = prefix, ["target"] = target };
}

public sealed class DelegateOptions : HandleOptions
{
    /// <summary>The keys to lock, absent ones too.</summary>
    public IReadOnlyList<string> Keys { get; set; } = [];

    /// <summary>Locks every key under these, so that transactions can create and delete such records.</summary>
    public IReadOnlyList<string> Prefixes { get; set; } = [];

    /// <summary>As <see cref="Prefixes"/>, and the ledger deletes their records with the outcome. None may exist yet.</summary>
    public IReadOnlyList<string> Temporary { get; set; } = [];

    /// <summary>The temporary records that hold money.</summary>
    public IReadOnlyList<Remainder> Remainders { get; set; } = [];

    /// <summary>Until the outcome, only the owner, and tokens that allow it, read its records under these.</summary>
    public IReadOnlyList<string> PrivatePrefixes { get; set; } = [];

    /// <summary>Makes every other record private too, also later ones. With <see cref="PrivatePrefixes"/>, the default is the keys and the prefixes.</summary>
    public KeySet? Public { get; set; }

    /// <summary>The hash that <see cref="Client.DeployProgramAsync"/> returned.</summary>
    public string? Program { get; set; }

    /// <summary>The period of the program's timer. It has none by default.</summary>
    public TimeSpan? TickPeriod { get; set; }

    /// <summary>A public seed for the program's random numbers, for tests and replays. Anyone can then predict them.</summary>
    public ulong? RandomSeed { get; set; }

    /// <summary>The fuel of each call: 1,000,000 by default, and at most the chain's <c>max_call_fuel</c>.</summary>
    public int? Fuel { get; set; }

    /// <summary>Runs atomically with the lock. It may also name undelegated records, without locking them.</summary>
    public Transaction? Transaction { get; set; }

    /// <summary>Paid with the lock, and returned if the delegation times out or is abandoned.</summary>
    public IReadOnlyList<Payment> Fees { get; set; } = [];

    /// <summary>Paid from locked records, once, if the delegation times out or is abandoned.</summary>
    public IReadOnlyList<Payment> Refunds { get; set; } = [];

    /// <summary>The executor that must take the delegation. The least loaded by default.</summary>
    public string? Executor { get; set; }

    /// <summary>The delegation and its successors stay there while it has capacity. By default, that of the first executor.</summary>
    public string? Region { get; set; }

    /// <summary>Allows a standby in another region while the primary's has none. Every acknowledgement then crosses the two.</summary>
    public bool RemoteStandby { get; set; }

    /// <summary>Replicates the delegation to a second executor, so that the failure of one loses nothing.</summary>
    public bool Standby { get; set; }

    /// <summary>Has the ledger start a successor when the executor's lease expires, with no writer between.</summary>
    public bool Reassign { get; set; }

    /// <summary>How long after a revert the executor may take to return and commit the applied transactions, up to 5 minutes. 0 by default, or 8 s with a standby.</summary>
    public TimeSpan? RecoveryTimeout { get; set; }

    /// <summary>Has the archives store every committed transaction, for <see cref="Client.ReadRecordingAsync"/>.</summary>
    public bool Record { get; set; }

    /// <summary>30 minutes by default.</summary>
    public TimeSpan? Duration { get; set; }

    /// <summary>1 s by default.</summary>
    public TimeSpan? CheckpointInterval { get; set; }

    /// <summary>From 1 to 8: that many times the checkpoint rate when the ledger is overloaded.</summary>
    public int? Weight { get; set; }

    internal override Fields ToFields()
    {
        var fields = base.ToFields();
        fields["keys"] = Keys;
        fields["prefixes"] = Prefixes;
        fields["temporary"] = Temporary;
        fields["remainders"] = Remainders.Select(remainder => remainder.ToFields());
        fields["private_prefixes"] = PrivatePrefixes;
        fields["public"] = Public?.ToFields();
        fields["program"] = Program;
        fields["tick_ns"] = TickPeriod;
        fields["random_seed"] = RandomSeed;
        fields["fuel"] = Fuel;
        fields["transaction"] = Transaction;
        fields["fees"] = Fees.Select(fee => fee.ToFields());
        fields["refunds"] = Refunds.Select(refund => refund.ToFields());
        fields["executor"] = Executor;
        fields["region"] = Region;
        fields["remote_standby"] = RemoteStandby;
        fields["standby"] = Standby;
        fields["reassign"] = Reassign;
        fields["recovery_timeout_ms"] = RecoveryTimeout;
        fields["record"] = Record;
        fields["duration_ms"] = Duration;
        fields["checkpoint_interval_ms"] = CheckpointInterval;
        fields["weight"] = Weight;
        return fields;
    }
}
