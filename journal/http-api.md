# The HTTP API under large reads

**Problem.** Reads are anonymous, and a URL of 6 KB can name 1,024 values of 64 KiB, which are 85 MiB of JSON.
The API has had its own threads from the start, so such reads cannot delay a renewal. They could still delay
small reads: timing the largest read that the limits allow, and not only the largest delegation, showed the worst gap
of the API.

**Measurement.** 16 clients repeat that read on one node for 4 s, while another reads one absent key. Development profile
(`opt-level = 1`, dependencies at 3), 8 HTTP threads, on 32 cores with a load average of about 50 from other work.
The two versions ran alternately, twice each.

| | One large read, alone | Small read: median | Small read: worst | Peak memory of the node |
|---|---|---|---|---|
| Encode on any thread, then charge the response | 184, 164 ms | 123, 107 ms | 196, 547 ms | 2.6, 3.3 GiB |
| Two reads of more than 64 keys at a time, off the workers, charged before encoding | 169, 193 ms | 4.5, 5.4 ms | 51, 41 ms | 1.2, 1.3 GiB |

The two changes were not measured separately. The first version also encoded 128 and 131 responses only to refuse them.

**Wrong guess.** I expected a buffer of the final size to shorten the large read itself. It made no measurable difference.

## What schemathesis found

| Finding | Change |
|---|---|
| `?min_height=` was read as absent, as `?after=` on a stream would have been | A strict query decoder; the repeated `key` is parsed separately |
| Unsigned fields were described as signed, and then without a maximum | Unsigned formats with explicit bounds |
| The limits of a key, and the events of a stream, were missing from the specification | Schemas for both |
| Statuses 410 and 413, and 400 for bytes that are not a transaction, count as mismatches in its default checks | `gap` is 409, `too_large` is 400, and such bytes are `unauthorized` |
| A key of at most 256 characters can exceed 256 bytes, which JSON Schema cannot state. Few seeds generate one. | The description gives the unit, and the two reads of keys are fuzzed in ASCII |

A system test found one more: `?key=%FF` was decoded lossily, and read the key U+FFFD.
