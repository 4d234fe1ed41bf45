using System;
using System.Collections.Generic;
using UnityEngine;

namespace Leasehold.Unity
{
    /// <summary>
    /// Owns a <see cref="Leasehold.Client"/> while it is enabled, and delivers the events of its handles on the main thread.
    /// Use it only from that thread.
    /// </summary>
    public sealed class LeaseholdClient : MonoBehaviour
    {
        [Tooltip("The chain_id of the cluster's client.toml.")]
        public string chainId = "";

        [Tooltip("The URL of the cluster's proxy. It replaces the lists of addresses.")]
        public string url = "";

        [Tooltip("The host:port of each voter, in the order of client.toml.")]
        public string[] voters = Array.Empty<string>();

        public string[] archives = Array.Empty<string>();

        public string[] relays = Array.Empty<string>();

        [Tooltip("The cluster's ca.pem, renamed to ca.txt. With it, every connection uses TLS.")]
        public TextAsset certificateAuthority;

        private readonly List<(Delegation Handle, Action<HandleEvent> Listener)> listeners = new();
        private Client client;
        private bool isDeliveringEvents;
        private bool needsAnotherPass;

        /// <summary>The contents of a key file, for a game server. It is no serialized field, so that no build contains it.</summary>
        public string Key { get; set; }

        /// <summary>The first use creates it from the fields.</summary>
        public Client Client
        {
            get
            {
                // Nothing would dispose it.
                if (client == null && (this == null || !enabled || !gameObject.activeInHierarchy))
                    throw new InvalidOperationException("The LeaseholdClient is disabled or destroyed.");
                return client ??= new Client(new ClientOptions
                {
                    ChainId = chainId,
                    Url = url == "" ? null : url,
                    Voters = voters,
                    Archives = archives,
                    Relays = relays,
                    CertificateAuthorityPem = certificateAuthority == null ? null : certificateAuthority.text,
                    Key = Key,
                });
            }
        }

        /// <summary>
        /// Passes every unread event of the handle to the listener during <c>Update</c>, and disposes the handle after its
        /// <see cref="ClosedEvent"/>. It replaces the handle's previous listener.
        /// </summary>
        public void SetListener(Delegation handle, Action<HandleEvent> listener)
        {
            if (handle == null || listener == null) throw new ArgumentNullException(handle == null ? nameof(handle) : nameof(listener));
            var index = listeners.FindIndex(entry => entry.Handle == handle);
            if (index < 0) listeners.Add((handle, listener));
            else listeners[index] = (handle, listener);
        }

        private void Update() => DeliverEvents();

        /// <summary>Unity also calls it before it reloads scripts, which would leave the native client holding its slots.</summary>
        private void OnDisable()
        {
            client?.Dispose();
            client = null;
            DeliverEvents();
        }

        private void DeliverEvents()
        {
            needsAnotherPass = true;
            // A listener has disabled this component.
            if (isDeliveringEvents) return;
            isDeliveringEvents = true;
            while (needsAnotherPass)
            {
                needsAnotherPass = false;
                for (var index = 0; index < listeners.Count; index++)
                    if (!DeliverHandleEvents(index)) listeners.RemoveAt(index--);
            }
            isDeliveringEvents = false;
        }

        /// <summary>Returns false after the handle's last event.</summary>
        private bool DeliverHandleEvents(int index)
        {
            var handle = listeners[index].Handle;
            // A listener that is slower than the events would otherwise never let the frame end.
            for (var count = handle.UnreadEventCount; count > 0 && handle.TryGetEvent(out var handleEvent); count--)
            {
                try
                {
                    listeners[index].Listener(handleEvent);
                }
                catch (Exception error)
                {
                    Debug.LogException(error, this);
                }
                if (handleEvent is ClosedEvent)
                {
                    handle.Dispose();
                    return false;
                }
            }
            return true;
        }
    }
}
