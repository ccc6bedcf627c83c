# From RESP bytes to packed items

## Problem

A plain pipelined command is parsed on the same two cores that apply every update. The goal was 60 ns from RESP bytes to
a packed item, with no allocation.

## Changes

Measured with `codec_speed`, five alternating runs of each cumulative step, in ns. The machine was shared, and runs fell
into two groups about 1.6 times apart, probably by whether the core's other hardware thread was busy. The table has the
runs of the slower group.

| Step | `INCRBY` | `MAX` | Kept |
|---|---|---|---|
| First version | 99 to 103 | 57 to 61 | |
| Convert eight digits at once (a writer ID has 16) | 89 to 112 | 57 to 70 | Yes: `INCRBY` fell from 1.7 to 1.6 times `MAX` in the same run |
| Inline the command parser, so that no `Command` passes through memory | 78 to 86 | 49 to 56 | Yes |
| Build the upper-case name in a register | 80 to 87 | 51 to 54 | No: the guess was a store-forwarding stall, and there was no gain |

In three runs of the final code at a load average over 100, `MAX` took 51 to 58 ns, `TALLY` 53 to 60, `ATLEAST` 58 to 64,
`INCRBY` 75 to 119, and a mix with 70% increments 69 to 76. So increments miss the goal on a busy machine. The profile is
flat; the largest item is the chain from each argument's length to the position of the next.

A packed update costs 9 to 10 ns to validate and 7 ns to iterate over, which is why client libraries send `BATCH`.
