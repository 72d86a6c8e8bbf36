# Where the time goes at full size

**The questions, written before the runs:**

1. At 180,000 requests/s on separate machines, how far is the added latency from the hardware's limit, in which hop is the difference, and why are the slowest 1% slow?
2. Does a real power loss of a shard's leader under that load keep every promise, and does P6 survive the power loss of all guards?
3. At which multiple of the peak does the cluster break, and on which resource?

One machine cannot say: it has no network, its roles share cores, and it cannot lose power. The smallest cluster that has carried this load is 85 machines ([separate-machines.md](separate-machines.md)).
