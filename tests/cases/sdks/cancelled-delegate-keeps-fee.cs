// Cancels a `DelegateAsync` of "csharp" with a fee. Prints a line, and keeps the client until its input ends.
// Usage: PROGRAM PROFILE
using Leasehold;

using var client = new Client(args[0]);
using var cancellation = new CancellationTokenSource();
var options = new DelegateOptions { Keys = new[] { "csharp" }, Fees = new[] { new Payment("wallet", "csharp", 10) } };
var call = client.DelegateAsync("csharp", options, cancellation.Token);
cancellation.Cancel();
await Task.WhenAny(call);
Console.WriteLine(call.IsCanceled ? "cancelled" : "completed");
Console.ReadLine();
