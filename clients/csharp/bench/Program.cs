// The subscriber for clients/typescript/bench/updates.js. It polls at 60 frames a second, as a game does.

using System.Diagnostics;
using Leasehold;

using var client = new Client(args[0]);
var tokens = Console.In.ReadToEnd().Split('\n');
var handles = await Task.WhenAll(tokens.Select(token => client.JoinAsync(token, new() { Subscribe = true })));
CountUpdates(int.Parse(args[1]));
var startTime = Process.GetCurrentProcess().TotalProcessorTime;
var updateCount = CountUpdates(int.Parse(args[2]));
var processorTime = Process.GetCurrentProcess().TotalProcessorTime - startTime;
Console.WriteLine($"{updateCount} updates, {processorTime.TotalMicroseconds / updateCount:F1} µs each");

int CountUpdates(int durationS)
{
    var count = 0;
    for (var stopwatch = Stopwatch.StartNew(); stopwatch.Elapsed.TotalSeconds < durationS; Thread.Sleep(16))
    {
        foreach (var handle in handles)
        {
            while (handle.TryGetEvent(out var handleEvent))
                if (handleEvent is UpdateEvent) count++;
        }
    }
    return count;
}
