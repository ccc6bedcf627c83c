# Bursts and spanning members on many machines

## The question

- With `survives = "region"`, release 0.4.0 needed 668 ms for acknowledgements and 1,073 for seals. Where does that time go now?
- Does the limit on statistics refuse anything at the peak on machines that lose CPU time to their hosts, and does it protect wins in a burst?

Both depend on replicas that share two cores with their network, and on five regions under the whole load, which 32 cores cannot carry. 70 machines have the load for each machine of 200.

## The answer

[The spanning members are short of CPU](spanning-packets.md). The generators' results of the other runs were lost, because the machines were returned before a failed download was noticed.
The replicas' logs showed that the first version of the limit began at 3 million updates a second, and during a preload. It now begins only where statistics are already refused. [200 machines](full-size-early-outputs.md) repeated the burst.
