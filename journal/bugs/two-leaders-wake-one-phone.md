# A phone in two strands gets two wake-ups at once

A model found it, testing membership and the network (`network`).

**How it shows.** A phone is paid in two strands with different leaders, and gets a message from each. The manual says that a device gets at most one in 10 s.

**Cause.** Each node spaces its own posts.

**Why it stays.** Take two strands that share only the phone, which sleeps. Their leaders have no relay in common, and neither may learn that the other strand exists.

1. When only the first strand pays, its leader must post within a few seconds. That is what a wake-up is for. So must the second's, when only that pays.
2. When both pay at once, each leader has seen just what it saw when it paid alone, until it posts. The phone sends nothing, and a push service tells a sender nothing of another sender's messages.
3. So each posts as it did alone, and the phone gets two.

Only giving up the first step avoids that. The phone could deal each strand a turn by the clock before it sleeps. With three strands a payee would then wait up to 30 s, even for the day's only payment, and a wrong clock would still break the bound. A late wake-up costs more than a spare one.

All posts have one `Topic`, so a service that has yet to deliver the first replaces it with the second.

**Test.** `known-issues/network/two-leaders-wake-one-phone.py` shows it.

No tester has tried to refute that argument yet, so the manual's promise stands, and this is a known issue.
