namespace Leasehold;

/// <summary>The tasks of one handle's transactions that have no outcome yet.</summary>
internal sealed class PendingTransactions
{
    private sealed class Entry
    {
        public readonly TaskCompletionSource<Applied> Applied = Driver.CreateSource<Applied>();
        public readonly TaskCompletionSource<Committed> Committed = Driver.CreateSource<Committed>();
        public byte[]? Reply;
    }

    private readonly Dictionary<ulong, Entry> entries = [];
    /// <summary>Every transaction up to this number has its outcome.</summary>
    private ulong committedNumber;

    public Task<Applied> AddTransaction(ulong number) => (entries[number] = new Entry()).Applied.Task;

    public void SetReply(ulong number, byte[] reply)
    {
        if (entries.TryGetValue(number, out var entry)) entry.Reply = reply;
    }

    public void MarkApplied(in NativeEvent applied)
    {
        var isExact = applied.IsSequenceExact != 0;
        for (var number = applied.First; number <= applied.Last; number++)
        {
            var sequence = applied.Sequence - (isExact ? applied.Last - number : 0);
            if (entries.TryGetValue(number, out var entry))
                entry.Applied.TrySetResult(new Applied(applied.Delegation, sequence, isExact, entry.Reply, entry.Committed.Task));
        }
    }

    public void MarkCommitted(in NativeEvent checkpoint)
    {
        while (committedNumber < checkpoint.Last)
        {
            if (entries.Remove(++committedNumber, out var entry))
                entry.Committed.TrySetResult(new Committed(checkpoint.Delegation, checkpoint.Sequence, checkpoint.Height));
        }
    }

    public void MarkFailed(ulong first, ulong last, Exception error)
    {
        for (var number = first; number <= last; number++)
        {
            if (!entries.TryGetValue(number, out var entry)) continue;
            if (!entry.Applied.TrySetException(error))
            {
                entry.Committed.TrySetException(error);
                // Few callers await every commit, and the handle also reports the rollback as an event.
                _ = entry.Committed.Task.Exception;
            }
            // Last, so that a repetition after a failed allocation finds the entry.
            entries.Remove(number);
        }
    }

    public void MarkAllFailed(Exception error)
    {
        if (entries.Count > 0) MarkFailed(entries.Keys.Min(), entries.Keys.Max(), error);
    }
}
