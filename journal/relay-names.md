# What a device believes of a relay's name

Field tests of the fifth release, in closed namespaces, found four ways in which a name cut a device off from a relay that worked. A model ran them.

| Set-up | Then | Now |
|---|---|---|
| DNS gives a wrong address | Three hosts left within 25 s, and nothing committed again | They stay, and every write commits |
| A firewall passes only TLS for the relay's name, and the relay restarts | Offline until the node was restarted | It returns |
| Two resolvers ignore AAAA questions | Five `no_quorum` errors in 20 s, at each start | The first write commits, in under 0.1 s |
| Only IPv6 and NAT64, and the relay has an IPv4 number | No join | The first answer comes in 0.45 s |

## A name that changes

The device can't tell a relay that has moved from a filter, a portal or a lapsed domain. Only the relay's key can. These were weighed, and only the last was built:

| Option | Why not |
|---|---|
| Stay for as long as the old address works | A copy that is left running [splits the strand](bugs/name-move-splits.md), since new callers go to the other |
| Move, and come back after a failure | Each look-up, every 20 s on storage, would cost a goodbye and a second off the air |
| Ping the new address over the same connection | If one relay is at both, it sends to whichever spoke last. A new address that only receives would then cut the device off. It also does nothing for a device on TCP |
| **A scout:** a second connection that reserves nothing | Chosen. It is an ordinary connection, so TCP, refusals and several addresses needed no new code |

The device moves when the scout is answered, and says goodbye only if another run answered. It also keeps the last address at which the key answered, second in its list. Without that, a wrong name and a restart of the relay would still lose it. At the end of the list, a parked domain's changing addresses could keep it from its turn.

The first version had a fault, which one run in 30 of the test of true moves showed. A dial to the old address ended after the move, and led the device back for good. A stream is now dropped if its address has left the list.

**Cost.** Nothing while the name is right: in 90 idle seconds a storage device and a member sent 18 packets, of which 6 were DNS questions, before and after. While it is wrong, each look-up costs four pings and a few dials, and counts as a failed relay in the metrics. A true move costs one more hello, and two round trips more.

**Left.** The address is kept in memory. A device that starts while the name is wrong has only the name, and its strand's other relays.

## Two families

RFC 8305 waits 50 ms for the second answer, in order to prefer IPv6. Nothing here prefers it, so each answer is used as it comes, with no timer. Go's resolver used to put last the addresses that have no route. Asking for each family apart loses that, and a device with only IPv4 would have spent 0.3 s on IPv6 whenever AAAA came first. So addresses with no route are dropped.

TCP dials the addresses in hand, 250 ms apart, and always sends the name. It used to look the name up for itself. What is known of each name now outlasts a change of address, so a silent resolver no longer holds up a relay's other addresses.

Reading that code showed another fault. With a round trip of over 0.3 s, pings reach both families before either answers. The device followed each answer, and the relay challenges each change of address, so they could go on for ever. It now stays at the first. This was not run on the old code's real sockets.

**Cost.** For a name that lacks one family, Go also tries each search domain, which is one more question for each at every look-up.

## NAT64

The prefix comes from `ipv4only.arpa` (RFC 7050), at any of RFC 6052's six lengths. The RFCs themselves were not to hand, so the layouts were checked against that RFC's examples as other projects' tests quote them. Routers can also announce the prefix, but an ordinary program can't read that on most systems.

Asking at every start would save 0.3 s there, and cost every other device a question. Asking only where IPv4 has no route would miss networks with a route that leads nowhere. So a device asks when an IPv4 number has missed a ping and is not known to work, if it has a route by IPv6.

**Left.** Peers' IPv4 addresses are not translated, so such a device goes direct only by IPv6.

**Tests.** `TestAWrongNameCutsNobodyOff`, `TestADeviceFollowsANameThatRightlyChanges`, `TestADeviceUsesWhicheverFamilyAnswers`, `TestEveryDialNamesTheRelay` and `TestARelayWithAnIPv4NumberIsReachedThroughNAT64`, in `mesh`, need root.
