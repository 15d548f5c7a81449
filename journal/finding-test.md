# The seeded test of finding the voters

`TestAMemberThatSharesARelayWithAMajorityCommits` runs real nodes and relays on the virtual clock. For 30 steps, relays stop, restart, are copied, retire and are listed or dropped, voters join, leave and lose power, and pairs are cut off.
Then a bare majority shares one listed relay with each phone: one that slept throughout, one with no copy, some with half of one, and one that was emptied. Each must commit within a minute, plus the rest that a troubled relay is given.

- Its first form passed without spare reservations, since some home nearly always worked too. Now half the phones can use no relay but the shared one, and a third of the seeds fail without them.
- A seed fixes the history but not the keys, which rank the relays, so a failure may take a few runs to repeat. The log names each step.
- What it found was all about [two copies of one relay](bugs/relay-move-splits.md). The rarest took 600 seeds: `STRANDLINE_SEEDS=600 go test ./internal/device/node -run SharesARelay`. That one, 594, is now always run.
- Before the end the storage devices get time to agree, with no phone listening. So it doesn't test a majority that is itself split over the list.
