# Bursts and spanning members on many machines

## The question

- With `survives = "region"`, release 0.4.0 needed 668 ms for acknowledgements and 1,073 for seals. Where does that time go now?
- Does the limit on statistics refuse anything at the peak on machines that lose CPU time to their hosts, and does it protect wins in a burst?

Both depend on replicas that share two cores with their network, and on five regions under the whole load, which 32 cores cannot carry. 70 machines have the load for each machine of 200.
