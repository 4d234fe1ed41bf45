// A subscriber that reads one event per UPDATES_PER_READ updates. Usage: PROGRAM PROFILE UPDATES_PER_READ.
// Prints the live heap in MiB.
using Leasehold;

const int RecordCount = 60;
var updatesPerRead = int.Parse(args[1]);
using var client = new Client(args[0]);
var keys = Enumerable.Range(0, RecordCount).Select(index => $"unit/{index}").ToArray();
using var game = await client.DelegateAsync("match/1", new DelegateOptions { Keys = keys, Subscribe = true, BufferBytes = 1 << 30 });
foreach (var key in keys) await game.ApplyAsync(new Transaction().Put(key, new byte[8000]));
for (var tick = 0; tick < 2500; tick++)
{
    await Task.WhenAll(keys.Select(key => game.ApplyAsync(new Transaction().Add(key, 1))));
    for (var count = 0; count < RecordCount / updatesPerRead; count++) game.TryGetEvent(out _);
}
Console.WriteLine(GC.GetTotalMemory(forceFullCollection: true) >> 20);
