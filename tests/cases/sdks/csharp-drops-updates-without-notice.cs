// A subscriber falls behind twice, or only the second time. Usage: PROGRAM PROFILE trigger|control.
// Prints for each time how many events told it of the update.
using Leasehold;

const int MessageCount = 4200;
using var client = new Client(args[0]);
using var game = await client.DelegateAsync("match", new DelegateOptions { Keys = new[] { "score" } });
using var subscriber = await client.AttachAsync("match", new HandleOptions { Slot = 1, Subscribe = true });

async Task<int> ReadBacklogAsync(int messageCount, ulong expectedScore)
{
    for (var count = 0; count < messageCount; count++) await game.SendMessageAsync("cursor"u8.ToArray());
    await game.ApplyAsync(new Transaction().Add("score", 1));
    while (subscriber.State.GetInteger("score") < expectedScore) await Task.Delay(50);
    // The state changes before the event is queued, and the answer to this read follows both.
    await subscriber.ReadAsync();
    var eventCount = 0;
    while (subscriber.TryGetEvent(out var handleEvent))
        if (handleEvent is UpdateEvent or UpdatesDroppedEvent) eventCount++;
    return eventCount;
}

Console.WriteLine($"{await ReadBacklogAsync(args[1] == "control" ? 0 : MessageCount, 1)} {await ReadBacklogAsync(MessageCount, 2)}");
