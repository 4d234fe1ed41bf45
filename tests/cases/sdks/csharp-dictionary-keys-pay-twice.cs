// Adds keys for a fee. Usage: PROGRAM PROFILE trigger|control KEY...
using System.Collections.Immutable;
using Leasehold;

using var client = new Client(args[0]);
using var game = await client.AttachAsync("match", new HandleOptions { Slot = 1 });
var keys = args[1] == "control" ? args[2..] : args[2..].ToImmutableDictionary(key => key).Keys;
try
{
    await game.AddKeysAsync(keys, fees: [new Payment("wallet", "pool", 10)]);
}
catch (LeaseholdException error) when (error.Message.Contains("nothing was charged again"))
{
    // The ledger has recognized the repetition.
}
