# Where the time goes at full size

## The question for many machines

A slice has three hosts, each of which stores every strand. Its busiest strand has a quarter of all payments, against 7% at full size, and a dead host is a third of all hosts.
So one machine can't say: **does a slice's division of the time hold with twelve hosts? Which hosts and payments are last, and why?**

The smallest cluster that answers this has 44 machines, as [before](whole-network.md#the-question-for-many-machines): a host or relay on each of 24, with spare cores for the tunnels that carry its packets, and 20 of 8 cores and 32 GB for the 110,000 devices.
One run will form the network, offer the peak, lose a relay and then a host, offer twice the peak, and audit.
