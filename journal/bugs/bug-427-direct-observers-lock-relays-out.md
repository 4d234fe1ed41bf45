# Bug 427: one holder of a shared observer's token locked all relays out

- **Found by** the independent test of guards: `relays/direct-observers-lock-relays-out`.
- **Cause.** A relay subscribes with a spectator's token, whose 768 channels went to whoever came first.
- **Fix.** At that limit, a new observer replaces one of the host that has the most, or within its own host, of the connection that has the most, unless that would then have fewer than its own. A relay needs one channel, so only 768 hosts that each observe directly can keep it out.
- **Rejected.** Recognizing relays: they have no key, and asking for client certificates makes browsers prompt for one.
- **Test.** `admits_a_relay_although_another_host_has_all_channels_of_its_token`.
- **Cost.** At the limit, a host with several observers can lose one.
- **Open.** `admits_a_relay_although_each_channel_of_its_token_has_another_host` is expected to fail.
