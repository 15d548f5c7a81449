# Voters that sleep

## The problem

In a slice of Tallyfield, one strand in ten has two hosts and a laptop as its voters. Those had a tenth of the cold payments and a third of the slow ones: a p99 of 850 to 990 ms, against 311 when the laptops never shut.
Two hosts are a majority, so a shut laptop should cost nothing. Reading the code gave two causes, and a test on the virtual clock shows each.

- **A device remembers the quickest follower,** and on waking asks only it and the leader. An idle laptop is quicker than a busy host. Once it has shut, the device waits 200 ms before it asks the other.
- **An idle laptop takes the lead** from a host that is busy or collecting garbage, since voters are compared only by speed. Its next shutting costs a payment an election.

## Options

| Who is not to be counted on | |
|---|---|
| Whoever the roster doesn't call a host | A member's own server would lose the lead to a distant host, for no cause |
| Whoever the others have seen dead | So is a host after one crash, and a phone that has slept sees nothing |
| **A node that is no host, and says that it has slept** | It is evidence, and the node has it for nothing: it was suspended, or stood still for a minute |

Such a voter says so in its standing and its vitals (a4a16bf1).

- A device whose quickest majority includes one asks all the voters next time. That costs a probe, and no wait.
- In a comparison it counts as 150 ms slower than a voter that doesn't sleep. So it gives the lead up when the strand next has enough work for a round, and no payment waits for that. It still takes the lead from a host that is far slower. Among laptops nothing changes.

In `tallyfield --scale .03`, 5.6% of the cold payments in such strands took over 250 ms before, against 4.6% of the others. Afterwards it was 0.6% against 1.0%. Each is one run of about 650 such payments, and the machine was far busier for the first, so only the ratio says anything.

## What is left

A laptop that has yet to sleep in its present run looks like a server. One that leads a quiet strand keeps the lead until it shuts, which costs one payment an election, once.
