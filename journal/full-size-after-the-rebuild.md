# Full size, after the rebuild

## The question for many machines

[Before the rebuild](where-the-time-goes-at-full-size.md), a slice answered everything at the peak while the whole network was overloaded by it. Since then [the slice](slices.md#after-the-rebuild) has come to carry each failure too.
One machine can't say whether it still flatters: **do twelve hosts now carry the peak and the three failures? If not, what runs out, and does the slice show it?**

The smallest cluster that answers this is the same as before, of 44 machines. One run with the same seed will offer the peak, lose a relay and then a host, bring 5,000 phones back, offer twice the peak, and audit.
