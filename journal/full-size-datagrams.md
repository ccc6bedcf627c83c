# The datagram transport at full size

## The question

On one machine, datagrams with parity hide 1% of loss. That machine has five regions of three, with one region's share of the peak. It cannot show these:

- Whether a two-core hub can send a region's frames to four other regions as 1,500-byte datagrams, which cost about three times the CPU of TCP's bytes.
- Where the time of a prize and of a seal goes among 200 machines on such a network. Release 0.5.0 was measured there only with a 60,000-byte MTU.

The hubs' load depends on the 40 members of a region, on the five regions and on the whole rate, so no smaller cluster answers this.

Both builds then collapsed at the peak, because the virtual network spent their cores on packets within the regions. That left a second question: with the 60,000-byte MTU of the earlier figures,
is the new build faster or slower than 0.5.0? It has changed the choice of origins, the ticks and the frames, whose effects on 60 origins and on slow hosts appear only at this size.
