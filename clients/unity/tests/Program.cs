// Runs the sample, and then disables the component from a listener that throws. It prints what expected-output.txt has.
// The arguments are a profile's path, the path of its certificate authority, its chain ID and its voters.

using System;
using System.IO;
using System.Linq;
using System.Threading;
using Leasehold;
using Leasehold.Unity;
using UnityEngine;

var loop = new MainLoop();
SynchronizationContext.SetSynchronizationContext(loop);
var gameObject = new GameObject();
var component = gameObject.AddComponent<LeaseholdClient>();
(component.chainId, component.voters) = (args[2], args.Skip(3).ToArray());

component.certificateAuthority = new TextAsset("no certificate");
PrintError(() => component.Client);
component.certificateAuthority = new TextAsset(File.ReadAllText(args[1]));

var sample = gameObject.AddComponent<MatchSample>();
sample.profilePath = args[0];
var output = Console.Out;
var sampleOutput = new StringWriter();
Console.SetOut(sampleOutput);
sample.SendMessage("Start");
while (!sampleOutput.ToString().Contains("the match has")) loop.RunFrame(component);
Console.SetOut(output);
Console.Write(sampleOutput);

using var server = new Client(args[0]);
using var match = server.DelegateAsync("second", new DelegateOptions { Keys = new[] { "second" } }).Result;
foreach (var name in new[] { "first", "second" })
{
    component.SetListener(component.Client.JoinAsync(match.IssueObserverToken()).Result, handleEvent =>
    {
        if (handleEvent is ClosedEvent) Debug.Log($"the {name} handle has closed");
        if (handleEvent is not OpenedEvent || name == "first") return;
        component.enabled = false;
        throw new InvalidOperationException("the listener has failed");
    });
}
loop.RunFrame(component);
PrintError(() => component.Client);

static void PrintError(Func<object> function)
{
    try
    {
        function();
    }
    catch (Exception error)
    {
        Debug.Log(error.Message);
    }
}
