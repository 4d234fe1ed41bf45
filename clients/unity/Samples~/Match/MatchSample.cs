using Leasehold;
using Leasehold.Unity;
using UnityEngine;

/// <summary>
/// Add it to an object, fill in that object's Leasehold Client from the cluster's client.toml, and press Play.
/// It plays both sides. A shipped game has no key, and gets its token from its own server.
/// </summary>
[RequireComponent(typeof(LeaseholdClient))]
public sealed class MatchSample : MonoBehaviour
{
    [Tooltip("The path of the client.toml of `leasehold dev`, for the server's side.")]
    public string profilePath = "";

    private async void Start()
    {
        // The game server delegates the board, and issues a token for each player.
        using var server = new Client(profilePath);
        var board = $"board/{System.Guid.NewGuid():N}";
        using var match = await server.DelegateAsync(board, new DelegateOptions { Keys = new[] { board } });
        var token = match.IssueToken(1, new TokenOptions(TokenRule.Put(board)));

        // The game joins. Its listener, and the code after each await, run on the main thread.
        var leasehold = GetComponent<LeaseholdClient>();
        var player = await leasehold.Client.JoinAsync(token, new HandleOptions { Subscribe = true });
        leasehold.SetListener(player, handleEvent =>
        {
            if (handleEvent is UpdateEvent { Writer: 1 } update) Debug.Log($"slot 1 played {update.State.GetText(board)}");
            if (handleEvent is EndedEvent ended) Debug.Log($"the match has {ended.Delegation.EndReason}");
        });
        await player.ApplyAsync(new Transaction().Put(board, "e2e4"));

        await match.FinishAsync();
    }
}
