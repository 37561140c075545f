# 4,000 arrivals a second on separate machines

## The question

One machine with 32 vCPUs is full at about 2,000 to 2,500 arrivals/s, because all processes together take over 10 ms an arrival. So it cannot show the target, which gives each process a machine.

**With 100,000 channels and 8 vCPUs each, which rate holds a p99 of 250 ms, with and without the feature `avx512`, also while a device is down? Which process limits it?**

The guess from one machine: the node, whose 2.0 ms an arrival allow about 3,500/s on the seven cores that the network leaves it.

The smallest cluster that answers it has 8 vCPUs for each device, for the node and for two hosts of peers, and 4 for each witness and for both watchtowers together: 76 in all.
