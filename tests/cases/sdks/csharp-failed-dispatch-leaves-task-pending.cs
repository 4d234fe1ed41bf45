// Makes the dispatch of a call's error throw, and then reports the failure as the event thread does. Usage: PROGRAM PROFILE MODE.
// Prints "completed" or "pending" for the call's task. With the mode "control" the error is never dispatched.
using System.Reflection;
using Leasehold;

const BindingFlags Members = BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic;
const ulong CallId = 1UL << 40;
const uint ErrorKind = 1;

using var client = new Client(args[0]);
var driver = typeof(Client).GetField("driver", Members)!.GetValue(client)!;
var calls = (Dictionary<ulong, TaskCompletionSource<object?>>)driver.GetType().GetField("calls", Members)!.GetValue(driver)!;
var call = calls[CallId] = new TaskCompletionSource<object?>();
var eventType = typeof(Client).Assembly.GetType("Leasehold.NativeEvent")!;
var nativeEvent = Activator.CreateInstance(eventType);
var kind = eventType.GetField("Kind")!;
kind.SetValue(nativeEvent, Enum.ToObject(kind.FieldType, ErrorKind));
eventType.GetField("Id")!.SetValue(nativeEvent, CallId);
if (args[1] != "control")
{
    try
    {
        // Without the error's fields the exception's constructor throws, as it does when the heap is full.
        driver.GetType().GetMethod("DispatchEvent", Members)!.Invoke(driver, [nativeEvent, null]);
        throw new InvalidOperationException("DispatchEvent did not throw");
    }
    catch (TargetInvocationException) { }
}
driver.GetType().GetMethod("TryReportFailure", Members)!.Invoke(driver, [new OutOfMemoryException()]);
Console.Write(call.Task.IsCompleted ? "completed" : "pending");
