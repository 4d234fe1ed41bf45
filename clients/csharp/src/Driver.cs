using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;
using static Leasehold.Native;

namespace Leasehold;

/// <summary>
/// Owns one client of the core, and the thread that turns its events into completed tasks and queued
/// events. No application code runs on that thread.
/// </summary>
internal sealed class Driver : IDisposable
{
    /// <summary>The target of the calls that address no handle or stream.</summary>
    public const ulong ClientTarget = 0;
    private const uint PollTimeoutMs = 1000;
    private const int FailureRetryDelayMs = 100;

    /// <summary>
    /// Guards the tables here and those of the handles. It is held from a request until its ID is in a
    /// table, so no event arrives for an unknown ID.
    /// </summary>
    public readonly object Gate = new();
    private readonly Dictionary<ulong, TaskCompletionSource<object?>> calls = [];
    private readonly Dictionary<ulong, Delegation> handles = [];
    private readonly Thread eventThread;
    private readonly IntPtr client;
    private volatile bool isDisposed;
    /// <summary>Why the event thread has stopped.</summary>
    private LeaseholdException? failure;
    /// <summary>Is released to report a failure while the heap is full. Its size keeps it off the large object heap.</summary>
    private byte[]? memoryReserve = new byte[64 << 10];
    private static int hasExitHandler;

    public Driver(Fields options)
    {
        client = leasehold_create_client(Values.CreateValue(options));
        if (client == IntPtr.Zero) throw ReadLastError();
        // A disposed client still abandons the matches of its cancelled calls, which returns their fees.
        if (Interlocked.Exchange(ref hasExitHandler, 1) == 0)
            AppDomain.CurrentDomain.ProcessExit += (_, _) => leasehold_wait_for_freed_clients(uint.MaxValue);
        eventThread = new Thread(DispatchEvents) { IsBackground = true, Name = "Leasehold events" };
        eventThread.Start();
    }

    public static TaskCompletionSource<T> CreateSource<T>() => new(TaskCreationOptions.RunContinuationsAsynchronously);

    /// <summary>If the call creates a handle, <paramref name="handle"/> receives its events.</summary>
    public async Task<T> CallAsync<T>(ulong target, string method, Fields? input, CancellationToken cancellation, Delegation? handle = null)
    {
        cancellation.ThrowIfCancellationRequested();
        var source = CreateSource<object?>();
        ulong id;
        lock (Gate)
        {
            CheckOpen();
            id = leasehold_start_call(client, target, method, Values.CreateValue(input));
            calls[id] = source;
            if (handle != null) handles[handle.Id = id] = handle;
        }
        using var registration = cancellation.Register(() =>
        {
            if (source.TrySetCanceled(cancellation)) CancelCall(id);
        });
        return (T)(await source.Task.ConfigureAwait(false))!;
    }

    /// <summary>Calls a method that needs no I/O.</summary>
    public unsafe object? Call(ulong target, string method, Fields? input = null)
    {
        lock (Gate)
        {
            CheckOpen();
            var result = leasehold_call(client, target, method, Values.CreateValue(input), 0);
            var value = Values.ReadValue(result->Value);
            return result->Kind == EventKind.Error ? throw new LeaseholdException((Fields)value!) : value;
        }
    }

    /// <summary>Yields the items of the stream that <paramref name="method"/> creates.</summary>
    public async IAsyncEnumerable<T> IterateStream<T>(string method, Fields input, Func<Fields, T> convert, [EnumeratorCancellation] CancellationToken cancellation)
    {
        var id = await CallAsync<ulong>(ClientTarget, method, input, cancellation).ConfigureAwait(false);
        try
        {
            while (await CallAsync<Fields?>(id, "next", null, cancellation).ConfigureAwait(false) is { } item)
                yield return convert(item);
        }
        finally
        {
            Release(id);
        }
    }

    /// <summary>Returns the transaction's number. The caller holds <see cref="Gate"/>.</summary>
    public unsafe ulong Submit(ulong handle, ReadOnlySpan<byte> operations, byte[]? result)
    {
        CheckOpen();
        // An empty array would be pinned as null, which means that there is no result.
        // Mono cannot resolve the method with which `fixed` pins a ReadOnlySpan.
        fixed (byte* operationsPointer = &MemoryMarshal.GetReference(operations), resultPointer = result is { Length: 0 } ? new byte[1] : result)
        {
            var number = leasehold_submit(client, handle, operationsPointer, (nuint)operations.Length, resultPointer, (nuint)(result?.Length ?? 0));
            return number != 0 ? number : throw ReadLastError();
        }
    }

    /// <summary>Cancels a call, or frees a handle or a stream.</summary>
    public void Release(ulong id)
    {
        lock (Gate)
        {
            if (isDisposed) return;
            leasehold_release(client, id);
            calls.Remove(id);
            if (handles.Remove(id, out var handle)) handle.MarkClosed(LeaseholdException.Create("invalid", "the handle is disposed"));
        }
    }

    private void CancelCall(ulong id)
    {
        lock (Gate)
        {
            if (!isDisposed) DisownHandle(id);
            Release(id);
        }
    }

    /// <summary>For a handle that reaches no caller. The event thread may have polled it already, and its fees would then stay paid.</summary>
    private unsafe void DisownHandle(ulong id)
    {
        if (handles.ContainsKey(id)) leasehold_call(client, id, "disown", IntPtr.Zero, 0);
    }

    public void Dispose()
    {
        lock (Gate)
        {
            if (isDisposed) return;
            isDisposed = true;
            // The refusal of this call wakes the event thread.
            leasehold_start_call(client, ClientTarget, "", IntPtr.Zero);
        }
        eventThread.Join();
        leasehold_free_client(client);
        FailPendingWork(LeaseholdException.Create("invalid", "the client is disposed"));
    }

    private void FailPendingWork(LeaseholdException reason)
    {
        lock (Gate)
        {
            failure = reason;
            foreach (var handle in handles.Values) handle.MarkClosed(reason);
            foreach (var call in calls.Values) call.TrySetException(LeaseholdException.Create("outcome_unknown", $"there was no answer, because {reason.Message}"));
        }
    }

    private static LeaseholdException ReadLastError() => new((Fields)Values.ReadValue(leasehold_get_last_error())!);

    private void CheckOpen()
    {
        if (isDisposed) throw new ObjectDisposedException(nameof(Client));
        if (failure != null) throw failure;
    }

    private unsafe void DispatchEvents()
    {
        try
        {
            while (!isDisposed)
            {
                var nativeEvent = leasehold_poll_event(client, PollTimeoutMs);
                if (nativeEvent == null) continue;
                var value = Values.ReadValue(nativeEvent->Value);
                lock (Gate) DispatchEvent(*nativeEvent, value);
            }
        }
        // An exception that leaves a thread ends the process.
        catch (Exception error)
        {
            GC.KeepAlive(memoryReserve);
            memoryReserve = null;
            while (!TryReportFailure(error) && !isDisposed) Thread.Sleep(FailureRetryDelayMs);
        }
    }

    /// <summary>Returns false if the heap is too full.</summary>
    private bool TryReportFailure(Exception error)
    {
        try
        {
            // Unread updates may be what fills the heap, and the application may wait for a task instead of reading them.
            if (error is OutOfMemoryException)
                lock (Gate) foreach (var entry in handles) entry.Value.DropUpdates();
            lock (Gate)
            {
                foreach (var id in calls.Keys)
                {
                    DisownHandle(id);
                    leasehold_release(client, id);
                }
            }
            // A stack trace needs much memory.
            var cause = error is OutOfMemoryException ? error.Message : error.ToString();
            FailPendingWork(LeaseholdException.Create("outcome_unknown", $"the client failed with an internal error: {cause}"));
            return true;
        }
        catch (Exception)
        {
            return false;
        }
    }

    private void DispatchEvent(in NativeEvent nativeEvent, object? value)
    {
        if (nativeEvent.Kind is not (EventKind.Result or EventKind.Error))
        {
            if (handles.TryGetValue(nativeEvent.Id, out var handle)) handle.HandleEvent(nativeEvent, (Fields?)value);
        }
        else if (calls.TryGetValue(nativeEvent.Id, out var call))
        {
            // A call on this thread replaces the native event.
            var id = nativeEvent.Id;
            if (nativeEvent.Kind == EventKind.Error)
            {
                handles.Remove(id);
                call.TrySetException(new LeaseholdException((Fields)value!));
            }
            // The call is cancelled, and the client may be disposed before CancelCall runs.
            else if (!call.TrySetResult(value)) DisownHandle(id);
            // Last, so that FailPendingWork finds the call after a failed allocation.
            calls.Remove(id);
        }
    }
}
