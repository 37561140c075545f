# The device binary

`lnquorum --no-default-features` left out only the simulator. A voter's host ran a binary with the
node, the gateway, a gRPC server and the parsers of peers' messages.

| Option | Verdict |
|---|---|
| More features on `lnquorum` | A feature that is on by default is one forgotten flag from a full build, and the commands fill with `cfg`. |
| A package with copies of the commands | Two versions of what a console shows before it signs. |
| **A package `lnquorum-device` whose library `lnquorum` also uses** | One version, and `cargo tree` can check it. |

The console needed parts of `admin`, which depends on `client` and `onchain` for recovery. Those parts
became the crate `console`, which `admin` exports again, so `lnquorum_admin::audit` still works. A
device checks a recovery plan; the coordinator of a recovery is `lnquorum`, on any host.

The BOLT codecs are behind the feature `wire` of `channel`. A crate of their own would be cleaner,
because a build of the whole workspace unifies features, but it would have renamed imports in 58 files
that were being edited. `cargo install` and `scripts/package` build the one package, and
`scripts/check-device` fails if that gains the feature.

| Linked | 5090ac4, `--no-default-features` | `lnquorum-device` at 5455d06 | at 2e9a791 |
|---|---|---|---|
| our crates | 13 | 10 | 11 |
| our lines in `src`, with unit tests | 52,265 | 35,650 | 46,112 |
| third-party crates, without procedural macros | 227 | 175 | 175 |
| stripped release binary on x86-64, bytes | 27,135,216 | 16,814,192 | 18,587,248 |

Three of those 175 are new, for byte order marks and Unicode normalization. `encoding_rs` is locked at
0.8.35, because 0.8.44 brings three more crates.
