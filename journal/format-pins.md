# Detecting a format change

Three requests were once added to wire version 1 although a test pinned it. The test had hand-written samples, so a variant without one was
invisible, and its update command rewrote the file whatever the version.

| Option | Result |
|---|---|
| More samples, with an exhaustive `match` to force one per variant | Rejected: 400 lines already, to edit with every message. |
| A hash of the source files | Rejected: a comment changes it. |
| `serde-reflection` | Rejected after reading its source: each nested enum needs its own call, which a private one cannot have, and it keys types by name, so two instances of `Result` or `Stored<T>` collide. |
| A deserializer that explores every variant | Chosen: one line per root type. |

Types that validate their contents, such as the key table, refuse made-up values. So the tracer keeps what a failed pass has learned, and leaves
known collections empty in the next.

Names are part of a pin, since two fields of one type could otherwise change places unseen. The price is a `#[serde(rename)]` when a released field is renamed.

Not pinned: TOML and JSON files, which name their fields and are checked by opening those of released builds; and the keys of the state's maps, which the
replay of a released chain covers.
