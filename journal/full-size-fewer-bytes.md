# Fewer bytes at full size

## The question

On 70 machines, number blocks, even forwarding and the other changes since `6c130f90` took a run of four minutes from a missed p99 to 116 ms. That cluster has no deep trees, and few slow hosts.

- What are the p99 of prizes and seals on 200 machines, alternately with 0.5.0, and in a run of over two minutes?
- What do 3 and 4 million updates a second do, and a cut of a region?
- Does the peak now fit with 1,500-byte packets, which overloaded both builds before?
