# All of Payday, after the rebuild

## The question for many machines

[Before the rebuild](payday.md#the-answer-a-quarter-of-the-peak), the whole of Payday answered 1.8% of its peak. Its [slice](slices.md#after-the-tail-was-mended) now answers all, with under half of each host's core to spare.
But [Tallyfield's slice flattered](full-size-after-the-rebuild.md). A slice's host has two fellows and not fourteen, so it packs more of its voters' messages together, and a slice's phones choose among three relays and not twelve.
One machine can't hold more than a fifth: **do fifteen hosts of one core, behind twelve relays of 16 Mbit/s, now carry the peak, and the loss of a host and a relay? If not, what runs out?**

The smallest cluster is the earlier one: a machine for each host and relay, and ten of 8 cores for the devices. One run will offer the peak, the deaths and twice the peak, and audit.
