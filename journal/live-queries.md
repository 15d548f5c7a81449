# Live queries on a device with no copy

Testers, all models, found nine bugs in live queries. Most had one cause: on a device with no copy they were a second implementation, with their own budget, pace and idea of which errors pass. All of a device's queries were one transaction, so they shared 5 s and 64 MiB.

## What is shared now

`liveQuery` in watch.go alone decides where a query runs, what is shown, and which failures end it. A voter's looks for changes wait in the same admission as its remote reads. Each query has one read's limits, and both sides rest for at most `txn.LongestRest`. The transport stays apart, since a browser has no replica to link.

## Giving each query its own limits

Only the last of these was built. The others were weighed on paper.

| Option | Judgement |
|---|---|
| One held call for each query | The simplest, but 8 browsers would take a voter's 2,048 holds, and kept results need one position |
| Run a query alone only once the round has failed | No change of protocol, but 5 s of a voter is burnt to learn each time what was known |
| A budget each, and one answer for all | A balance waits for the sum of all the others, which may be minutes |
| Answer in slices | Chosen |

A voter runs the queries one by one on one snapshot, and begins none after a second. It reports each one's time. The device puts the cheapest first, up to half of the slice, and then those that have waited longest. Ordering by cost over age was rejected: beside twenty queries of 0.1 s, one of 4 s would wait for over a minute.

A slice can't cut a query short, so one of 4 s would still hold up a balance. Queries of over half a second therefore move to a second `Queries` with its own rounds, and move back at a quarter, so that a voter's bad moment isn't remembered.

Kept results must have one position. Their rounds get 5 s, as before. One that a round doesn't reach is left out of the record, where it used to end its query.

## What it costs

A device's slow queries run one after another, so eight of a second each show a change within about 8 s, where a copy on eight cores takes one. A new query's cost is unknown, so it can hold up the quick ones once. A voter whose rests have reached their cap spends more than the quarter of a core that it used to, up to its spare turns.

## Why slow ones can't all keep to 5 s

With no copy, every run is on a voter. After a change that touches k queries of t seconds each, the last result needs k·t seconds of its processor, and k may be 256. No voter can give that within 5 s, least of all to each of its members at once.
So some queries must be late, and the only choice is which. A device gets one lane for its quick queries and one for its slow, so a slow one delays only its like.

More slow lanes were weighed, and not built. On one voter they would need more than the two turns that it gives a device, and those are the other members'. One lane on each voter would treble the share in a strand of three, and still be late for a fourth query. With any share of c cores the last result takes k·t/c, and the order is already cheapest first, so the manual states the share.
