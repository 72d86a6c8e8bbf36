# The peak with TLS on separate machines

**The question, written before the runs:** with TLS and HTTP/1.1 clients, does the full peak of 180,000 requests/s survive a shard leader's power loss and a burst of five times the load, and how fast does it recover?

One machine cannot say: it cannot lose power, its generators take the gateways' cores, and 32 cores cannot offer 900,000 requests/s. The smallest cluster that has carried the peak is 85 machines
([where-the-time-goes.md](where-the-time-goes.md)). The bare chain misses 300 ms there itself, so P7 is judged against the chain, and P1 to P6 as always.
