// A subscriber that uses only `State`. Usage: PROGRAM PROFILE POLLS_EVENTS. Prints the live heap in MiB.
using Leasehold;

using var client = new Client(args[0]);
var keys = Enumerable.Range(0, 50).Select(index => $"unit/{index}").ToArray();
using var game = await client.DelegateAsync("match/1", new DelegateOptions { Keys = keys, Subscribe = true });
foreach (var key in keys) await game.ApplyAsync(new Transaction().Put(key, new byte[4096]));
for (var tick = 0; tick < 4200; tick++)
{
    var transaction = keys.Aggregate(new Transaction(), (partial, key) => partial.Add(key, 1));
    try
    {
        await game.ApplyAsync(transaction);
    }
    catch (LeaseholdException error) when (error.Code == "overloaded")
    {
        await Task.Delay(100);
    }
    while (bool.Parse(args[1]) && game.TryGetEvent(out _)) { }
}
Console.WriteLine(GC.GetTotalMemory(forceFullCollection: true) >> 20);
