# Both networks at full size, on the last builds

## The questions for many machines

A slice has three hosts, and [has flattered](payday-after-the-rebuild.md) each time. One machine can't hold more than a quarter of either network.

1. **Payday's whole run has never had an audit since the rebuild,** and its hosts ran out at the peak. Hosts that collect their garbage in turns [no longer relieve each other](short-hosts.md), and elections are now counted by cause. **Do fifteen hosts of one core carry the peak now, how often does the lead really move, and is the audit clean?**
2. **Tallyfield's whole run predates relief and the cheaper payments,** which [cut the hosts' time by 18%](slices.md#the-same-builds-on-a-quiet-machine) on a slice. **Do twelve hosts now carry the peak and the three failures?**

The smallest clusters are the earlier ones, with a machine for each host and relay. Each network gets one run. Payday's leaves out twice the peak, which overloaded the lab's own machines before it could audit.
