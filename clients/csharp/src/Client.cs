using System.Runtime.CompilerServices;

namespace Leasehold;

/// <summary>
/// A set of connections to one deployment. Any thread may use it. A cancelled request may still take
/// effect, as after <c>outcome_unknown</c>.
/// </summary>
public sealed class Client(ClientOptions options) : IDisposable
{
    private readonly Driver driver = new(options.ToFields());

    public Client(string profilePath) : this(new ClientOptions { Profile = profilePath }) { }

    /// <summary>Reads the keys at one height. The read is linearizable unless it has a minimum height.</summary>
    public async Task<Records> ReadAsync(IEnumerable<string> keys, ulong? minHeight = null, CancellationToken cancellation = default) =>
        new(await CallAsync<Fields>("read", new() { ["keys"] = keys, ["min_height"] = minHeight }, cancellation).ConfigureAwait(false));

    /// <summary>Yields the records with the prefix in key order. All pages are of one height.</summary>
    public IAsyncEnumerable<Records> ListRecordsAsync(string prefix, CancellationToken cancellation = default) =>
        driver.IterateStream("list_records", new() { ["prefix"] = prefix }, page => new Records(page), cancellation);

    /// <summary>Writes atomically and waits for finality. Returns the version of the changed records.</summary>
    public Task<string> WriteAsync(Transaction transaction, CancellationToken cancellation = default) =>
        CallAsync<string>("write", new() { ["transaction"] = transaction }, cancellation);

    /// <summary>Returns the receipt of a request whose error is resolvable, or null if it had no effect.</summary>
    public Task<Fields?> ResolveTransactionAsync(LeaseholdException error, CancellationToken cancellation = default) =>
        CallAsync<Fields?>("resolve_transaction", new()
        {
            ["transaction_id"] = error.Details.Get<object?>("transaction_id"),
            ["valid_until_height"] = error.Details.Get<object?>("valid_until_height"),
        }, cancellation);

    /// <summary>Waits until no delegation locks any of the keys, and returns their values.</summary>
    public async Task<Records> WaitUntilWritableAsync(IEnumerable<string> keys, CancellationToken cancellation = default) =>
        new(await CallAsync<Fields>("wait_until_writable", new() { ["keys"] = keys }, cancellation).ConfigureAwait(false));

    /// <summary>Yields every block after the height, or from now on. Fails with <c>gap</c> rather than skip one.</summary>
    public IAsyncEnumerable<WatchBlock> WatchAsync(string prefix, ulong? afterHeight = null, CancellationToken cancellation = default) =>
        IterateBlocks(new() { ["prefix"] = prefix }, GetStartHeightAsync(afterHeight, cancellation), cancellation);

    /// <summary>Watches the records and the state of a delegation and of its successors.</summary>
    public IAsyncEnumerable<WatchBlock> WatchAsync(ulong delegation, ulong? afterHeight = null, CancellationToken cancellation = default) =>
        IterateBlocks(new() { ["delegation"] = delegation }, GetStartHeightAsync(afterHeight, cancellation), cancellation);

    /// <summary>Yields each name's one outcome after the cursor, or from the oldest that is retained.</summary>
    public IAsyncEnumerable<OutcomeEntry> FollowOutcomesAsync(ulong? afterCursor = null, ulong? owner = null, CancellationToken cancellation = default) =>
        driver.IterateStream("follow_outcomes", new() { ["after_cursor"] = afterCursor, ["owner"] = owner }, entry => new OutcomeEntry(entry), cancellation);

    /// <summary>
    /// Yields every settled change under the prefix after the height once, in whole blocks, from any archive.
    /// Without a height it begins with the existing records. Fails with <c>gap</c> rather than skip one.
    /// </summary>
    public IAsyncEnumerable<ChangeBatch> FollowChangesAsync(string prefix, ulong? afterHeight = null, CancellationToken cancellation = default) =>
        driver.IterateStream("follow_changes", new() { ["prefix"] = prefix, ["after_height"] = afterHeight }, batch => new ChangeBatch(batch), cancellation);

    /// <summary>Yields the changes of the key after the height, or all that are retained, oldest first.</summary>
    public async IAsyncEnumerable<Change> ReadHistoryAsync(string key, ulong? afterHeight = null, [EnumeratorCancellation] CancellationToken cancellation = default)
    {
        do
        {
            var page = await CallAsync<Fields>("read_history", new() { ["key"] = key, ["after_height"] = afterHeight }, cancellation).ConfigureAwait(false);
            foreach (var change in page.GetList<Fields>("changes")) yield return new Change(change);
            afterHeight = page.Get<ulong?>("next_after");
        } while (afterHeight != null);
    }

    /// <summary>Yields the start and every committed transaction of a delegation with <c>Record</c> and of its successors, from any archive. Throws <c>gap</c> if none has the last transactions.</summary>
    public IAsyncEnumerable<RecordingFrame> ReadRecordingAsync(string name, RecordingOptions? options = null, CancellationToken cancellation = default)
    {
        State? previous = null;
        Fields input = new() { ["name"] = name, ["token"] = options?.Token, ["follow"] = options?.Follow, ["from_latest"] = options?.FromLatest, ["pack_updates"] = true };
        return driver.IterateStream("read_recording", input, fields => new RecordingFrame(fields, ref previous), cancellation);
    }

    /// <summary>Locks the keys and opens a handle. It is idempotent on the name, so a retry charges no fee.</summary>
    public Task<Delegation> DelegateAsync(string name, DelegateOptions options, CancellationToken cancellation = default) =>
        OpenHandleAsync("delegate", "name", name, options, cancellation);

    /// <summary>Opens this key's latest delegation with the name, and fences the slot's previous holder.</summary>
    public Task<Delegation> AttachAsync(string name, HandleOptions? options = null, CancellationToken cancellation = default) =>
        OpenHandleAsync("attach", "delegation", name, options, cancellation);

    /// <summary>Opens a handle as a player or a spectator. It needs no key.</summary>
    public Task<Delegation> JoinAsync(string token, HandleOptions? options = null, CancellationToken cancellation = default) =>
        OpenHandleAsync("join", "token", token, options, cancellation);

    /// <summary>Returns this key's latest delegation with the name.</summary>
    public Task<DelegationInfo> GetDelegationAsync(string name, CancellationToken cancellation = default) => FindDelegationAsync(name, cancellation);

    public Task<DelegationInfo> GetDelegationAsync(ulong number, CancellationToken cancellation = default) => FindDelegationAsync(number, cancellation);

    /// <summary>Returns this key's active and resumable delegations.</summary>
    public async Task<IReadOnlyList<DelegationInfo>> ListDelegationsAsync(CancellationToken cancellation = default) =>
        Array.ConvertAll(await CallAsync<object[]>("list_delegations", null, cancellation).ConfigureAwait(false), item => new DelegationInfo((Fields)item));

    /// <summary>Stores a WebAssembly program on the ledger, unless it is there already. Returns its hash.</summary>
    public Task<string> DeployProgramAsync(byte[] module, CancellationToken cancellation = default) =>
        CallAsync<string>("deploy_program", new() { ["module"] = module }, cancellation);

    /// <summary>Removes a program that no delegation uses, which frees its quota.</summary>
    public Task RemoveProgramAsync(string hash, CancellationToken cancellation = default) =>
        CallAsync<object?>("remove_program", new() { ["hash"] = hash }, cancellation);

    /// <summary>Starts the successor of a resumable delegation, optionally with another program or fuel, and returns its number. The name's handles and tokens continue on it.</summary>
    public async Task<ulong> ResumeAsync(ulong delegation, string? program = null, int? fuel = null, CancellationToken cancellation = default) =>
        (await CallAsync<Fields>("resume", new() { ["delegation"] = delegation, ["program"] = program, ["fuel"] = fuel }, cancellation).ConfigureAwait(false)).Get<ulong>("number");

    /// <summary>Refuses every new name of this key's principal with the prefix, for good, which frees quota.</summary>
    public Task RetireNamesAsync(string prefix, CancellationToken cancellation = default) =>
        CallAsync<object?>("retire_names", new() { ["prefix"] = prefix }, cancellation);

    /// <summary>Returns the ID of the principal that has this client's key.</summary>
    public Task<ulong> GetOwnerIdAsync(CancellationToken cancellation = default) => CallAsync<ulong>("get_owner_id", null, cancellation);

    /// <summary>Returns a bearer token with which HTTP requests read this key's private records. It lasts one hour by default.</summary>
    public Task<string> IssueReaderTokenAsync(TimeSpan? validity = null, CancellationToken cancellation = default) =>
        CallAsync<string>("issue_reader_token", new() { ["validity_ms"] = validity }, cancellation);

    public Task<ulong> GetHeightAsync(CancellationToken cancellation = default) => CallAsync<ulong>("get_height", null, cancellation);

    /// <summary>Closes every handle and connection. Uncommitted transactions fail with <c>outcome_unknown</c>.</summary>
    public void Dispose() => driver.Dispose();

    private Task<T> CallAsync<T>(string method, Fields? input, CancellationToken cancellation) =>
        driver.CallAsync<T>(Driver.ClientTarget, method, input, cancellation);

    /// <summary>An iterator runs only from its first iteration, which would skip the blocks until then.</summary>
    private Task<ulong> GetStartHeightAsync(ulong? afterHeight, CancellationToken cancellation) =>
        afterHeight is { } height ? Task.FromResult(height) : CallAsync<ulong>("get_watch_start", null, cancellation);

    private async IAsyncEnumerable<WatchBlock> IterateBlocks(Fields filter, Task<ulong> startHeight, [EnumeratorCancellation] CancellationToken cancellation)
    {
        filter["after_height"] = await Delegation.WaitAsync(startHeight, cancellation).ConfigureAwait(false);
        await foreach (var block in driver.IterateStream("watch", filter, fields => new WatchBlock(fields), cancellation).ConfigureAwait(false))
            yield return block;
    }

    private async Task<DelegationInfo> FindDelegationAsync(object nameOrNumber, CancellationToken cancellation) =>
        new(await CallAsync<Fields>("get_delegation", new() { ["delegation"] = nameOrNumber }, cancellation).ConfigureAwait(false));

    private async Task<Delegation> OpenHandleAsync(string method, string field, string subject, HandleOptions? handleOptions, CancellationToken cancellation)
    {
        var input = (handleOptions ?? new()).ToFields();
        input[field] = subject;
        if (method == "join") input["read_only"] = handleOptions?.IsReadOnly;
        var handle = new Delegation(driver);
        await driver.CallAsync<ulong>(Driver.ClientTarget, method, input, cancellation, handle).ConfigureAwait(false);
        return handle;
    }
}
