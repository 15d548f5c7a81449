# Payday: a million members

## The question for many machines

One machine forms about 250 members a second, and holds a fiftieth of Payday. There each host has a tenth of its strands and of its payments, and no relay is near its cap. So one machine can't say:
do hosts of one core, each with 10,000 strands and 240,000 devices that wake with no session, answer 2,500 payments a second through relays of 16 Mbit/s? If not, what runs out first?
The smallest cluster has 37 machines: a host or relay on each of 27, and 10 of 8 cores for the devices, which need them mostly to join.
