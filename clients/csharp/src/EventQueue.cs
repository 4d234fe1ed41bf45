namespace Leasehold;

/// <summary>The unread events of one handle. Only updates and messages are dropped when nobody reads them.</summary>
internal sealed class EventQueue
{
    private const int MaxLength = 4096;
    private const long MaxBytes = 64 << 20;

    private readonly UpdatesDroppedEvent updatesDropped = new();
    /// <summary>Is its own lock.</summary>
    private readonly Queue<(HandleEvent Event, long ByteCount)> events = new();
    private readonly SemaphoreSlim unreadCount = new(0);
    private long unreadBytes;
    private bool isDroppingUpdates;
    private bool isLastEventUpdate;
    private volatile ClosedEvent? closed;

    public int Count => closed == null ? unreadCount.CurrentCount : 0;

    /// <summary>The caller holds the driver's lock.</summary>
    public void AddEvent(HandleEvent handleEvent)
    {
        var isFull = unreadCount.CurrentCount >= MaxLength || Interlocked.Read(ref unreadBytes) > MaxBytes;
        if (handleEvent is MessageEvent && isFull) return;
        if (handleEvent is UpdateEvent)
        {
            bool wasDropping;
            lock (events) (wasDropping, isDroppingUpdates) = (isDroppingUpdates, isFull);
            if (isFull && wasDropping) return;
            if (isFull) handleEvent = updatesDropped;
        }
        // After a gap, a state also retains what the missing updates have changed.
        var byteCount = handleEvent is not UpdateEvent update ? 0 : isLastEventUpdate ? update.State.UnsharedBytes : update.State.CountBytes();
        if (handleEvent is MessageEvent message) byteCount = message.Payload.Length;
        else isLastEventUpdate = handleEvent is UpdateEvent;
        Interlocked.Add(ref unreadBytes, byteCount);
        lock (events) events.Enqueue((handleEvent, byteCount));
        unreadCount.Release();
    }

    /// <summary>Frees the unread updates without allocating. Each leaves an event, so the count stays valid.</summary>
    public void DropUpdates()
    {
        lock (events)
        {
            for (var count = events.Count; count > 0; count--)
            {
                var (handleEvent, byteCount) = events.Dequeue();
                events.Enqueue((handleEvent is UpdateEvent ? updatesDropped : handleEvent, byteCount));
            }
        }
    }

    public HandleEvent? PollEvent() => closed == null && unreadCount.Wait(0) ? TakeEvent() : null;

    public async Task<HandleEvent> WaitForEventAsync(CancellationToken cancellation)
    {
        await unreadCount.WaitAsync(cancellation).ConfigureAwait(false);
        return TakeEvent();
    }

    private HandleEvent TakeEvent()
    {
        HandleEvent handleEvent;
        long byteCount;
        lock (events)
        {
            (handleEvent, byteCount) = events.TryDequeue(out var next) ? next : (closed!, 0);
            // Only an unread one stands for further updates.
            if (handleEvent is UpdatesDroppedEvent) isDroppingUpdates = false;
        }
        Interlocked.Add(ref unreadBytes, -byteCount);
        if (handleEvent is ClosedEvent last)
        {
            // Every later wait returns it again, instead of never completing.
            closed = last;
            unreadCount.Release();
        }
        return handleEvent;
    }
}
