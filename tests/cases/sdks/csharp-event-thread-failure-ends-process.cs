// A subscriber whose unread updates reach the heap's limit. Usage: PROGRAM PROFILE NAME.
// Prints "sdk" or "application" if an exception leaves that thread, and otherwise "closed" or "open".
using Leasehold;

var output = Console.OpenStandardOutput();
// The handler must not allocate.
var (sdkText, applicationText) = ("sdk"u8.ToArray(), "application"u8.ToArray());
output.Write(sdkText, 0, 0);
AppDomain.CurrentDomain.UnhandledException += (_, _) => output.Write(Thread.CurrentThread.Name == "Leasehold events" ? sdkText : applicationText);

var reserve = new byte[4 << 20];
using var client = new Client(args[0]);
var key = args[1];
using var game = await client.DelegateAsync(key, new DelegateOptions { Keys = new[] { key }, Subscribe = true });
await game.ApplyAsync(new Transaction().Put(key, new byte[16_000]));
var tick = new Transaction().Add(key, 1);
try
{
    for (var count = 0; count < 4000; count++) game.ApplyAsync(tick).Wait();
}
catch (Exception error) when (error is OutOfMemoryException or AggregateException)
{
    // The application survives the shortage.
    Thread.Sleep(500);
}
GC.KeepAlive(reserve);
reserve = null;
output.Write(game.Closed.IsCompleted ? "closed"u8 : "open"u8);
