# A game built from the manual alone

The manual's tests run its code blocks, but cannot show what it leaves out. So a reader who had not seen the project, a model, built a game from the manual of `1d96c24b`, with the binary and the C library of `87d9b86c`.

## The trial

A Python backend charged two entry fees and issued tokens. Two TypeScript players, each in its own Node 20 process, raised their scores ten times a second. One was killed, and joined again 7 s later. Two spectators watched through a relay, one with a delay of 5 s. The finish paid the winner and created an item. A Python marketplace found the item in the PostgreSQL mirror, sold it, and listed its owners. The executor was killed once in each of two matches.

| Step | Result |
|---|---|
| The executor is killed, with a standby | The players were connected again after 0.4 s, without a rollback. |
| The same, with only `auto_resume` | They got `rolled_back` after 5.6 s, and continued 0.4 s later. |
| Final scores | Equal on the ledger, for both players, for both spectators and in the replay, in both matches |
| A sale that is repeated with the mirror's old `version` | `operation_failed` |
| A match whose backend crashed, then `revoke` and `close` | Both fees were refunded, and the three wallets had their initial total of 300. |

No result was wrong. The reader did not need the implementation, but did need the TypeScript declarations and Python's `help`. No browser, program, proxy or built package was tried.

## Findings

| Finding | Change to the manual |
|---|---|
| The guide's player, `new Client({ chainId, ledgerUrls })`, throws in Node 20, which has no global `WebSocket`. No page named `createSocket`, or said that `connect` works without a key. | The guide has both cases. |
| No page listed the options of `new Client`, or said which of the profile's `http` URLs are `archiveUrls`. | A table, and `loadProfile` |
| Spectators, delays and replays were spread over three pages, and no example read a recording without a key. | One example on the TypeScript page |
| Awarding an item with a `put` in the finish failed with `key "item/2" is not one of the delegation's keys`. | The guide says to list the absent key in `keys`. |
| The guide did not say how a player returns, or how to find an executor's process. | One row and one sentence |
| `ended` also follows a revert, and a normal finish closes a handle with `stale_delegation`. A player could not tell how to detect the end, or read the result. | The table of events says both. |
| The TypeScript page had the methods of `Transaction` and of states only in examples. | Two sentences |
| The marketplace guide showed a sale only on the command line, and did not say that past owners expire after 7 days. | The guard on `version`, and a pointer to `followChanges` |
| `LEASEHOLD_LIBRARY` appeared only in an error message. The Python page referred to the C# page, which referred to the TypeScript page. | The variable, and a direct link |
| `close` refuses an active delegation. | The command's row says to `revoke` first. |
| About 20 sentences were unclear at first reading, mostly through pronouns and omitted nouns, as in "a chain of which its own is no restore". | Rewritten |

A second guide, for spectators, was rejected: it would repeat three reference pages, and the manual has a word budget.

## Findings in the product

These were seen at the commits above. All but the last are fixed: that text is part of a block's results.

- Without `archiveUrls`, `readRecording` fails with "history needs an archive, and there is none", and advises starting one, although the cluster has one.
- The comments of `listRecords` in TypeScript and C# say that each page has its own height. Three pages with writes between them had one height, as the manual promises.
- TypeScript declares the `reason` of `closed` as `Error`, so `reason.code` does not compile.
- The error of `leasehold close` on an active delegation does not name `revoke`.
