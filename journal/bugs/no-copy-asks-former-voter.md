# A device with no copy kept asking a former voter

A model found it, testing the network (`network`).

**How it showed.** After the founder handed over to three hosts, every read failed as `catching_up` for a minute.

**Cause.** The device trusts a leader for that long, and a quick refusal started no search.

**Fix.** When every voter has refused, it gets a read index, and asks again if that has found other voters.

**Cost.** A read that all refuse takes a round trip more to fail.

**Test.** `TestARemoteReadFindsTheVotersThatTookOver`.
