# Two keys that weren't UTF-8 were one

Found by a model, in the part `clients` and `review`.

**How it showed.** Payments under `Müller-1` and `Möller-1`, sent in Latin-1, were both acknowledged at one position. One was made.

**Cause.** Keys were cleaned for protobuf, which turned each run of bad bytes into one U+FFFD.

**Fix.** Such a key is refused as `invalid`. So is one that holds U+FFFD, which is what JSON and the phones' bindings make of bad bytes before the node sees them, and one that ends like a request's numbered key.

Taking keys as bytes was the other choice. A repeat whose first attempt an earlier release had stored under the cleaned key would then have paid twice, and looking under both would have kept the collision.

**Cost.** A program with binary keys must encode them.

**Tests.** `TestKeysThatCouldBeTakenForOthersAreRefused`.

**A key of an earlier release that holds U+FFFD** can't be repeated or withdrawn, and must not be. Its row doesn't say whether `Müller-1` or `Möller-1` made it, so any answer from it may be the other payment's. The refusal commits nothing.
