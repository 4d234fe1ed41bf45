using System.Collections.Concurrent;

namespace Leasehold;

/// <summary>The unread events of one handle. Only updates are dropped when nobody reads them.</summary>
internal sealed class EventQueue
{
    private const int MaxLength = 4096;
    private const long MaxBytes = 64 << 20;

    private readonly ConcurrentQueue<(HandleEvent Event, long ByteCount)> events = new();
    private readonly SemaphoreSlim unreadCount = new(0);
    private long unreadBytes;
    private bool isDroppingUpdates;
    private bool isLastEventUpdate;
    private volatile ClosedEvent? closed;

    /// <summary>The caller holds the driver's lock.</summary>
    public void AddEvent(HandleEvent handleEvent)
    {
        if (handleEvent is UpdateEvent)
        {
            var wasDropping = isDroppingUpdates;
            isDroppingUpdates = unreadCount.CurrentCount >= MaxLength || Interlocked.Read(ref unreadBytes) > MaxBytes;
            if (isDroppingUpdates && wasDropping) return;
            if (isDroppingUpdates) handleEvent = new UpdatesDroppedEvent();
        }
        // After a gap, a state also retains what the missing updates have changed.
        var byteCount = handleEvent is not UpdateEvent update ? 0 : isLastEventUpdate ? update.State.UnsharedBytes : update.State.CountBytes();
        isLastEventUpdate = handleEvent is UpdateEvent;
        Interlocked.Add(ref unreadBytes, byteCount);
        events.Enqueue((handleEvent, byteCount));
        unreadCount.Release();
    }

    public HandleEvent? PollEvent() => closed == null && unreadCount.Wait(0) ? TakeEvent() : null;

    public async Task<HandleEvent> WaitForEventAsync(CancellationToken cancellation)
    {
        await unreadCount.WaitAsync(cancellation).ConfigureAwait(false);
        return TakeEvent();
    }

    private HandleEvent TakeEvent()
    {
        var (handleEvent, byteCount) = events.TryDequeue(out var next) ? next : (closed!, 0);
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
