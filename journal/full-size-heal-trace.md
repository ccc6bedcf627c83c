# Tracing a heal on many machines

## The question

On 200 machines, [answers were slow for 13 and 19 s after a cut](full-size-fewer-bytes.md#cuts-of-one-region), and acknowledgements took 3.5 s. One machine shows neither, because its replicas share the kernel's work with idle cores.

- Which replicas delay acknowledgements during a heal, and what do their threads do meanwhile?
- What happens in the 10 s after the installation of the delta?

Every replica applies every update, so 70 machines have the load for each machine of 200. They are the smallest cluster with learners and relays in five regions.

The first trace left a third question: does a smaller window for repair within a region keep acknowledgements fast? One machine has no queue between its replicas, so a second cluster of 70 compares the windows.

That cluster was overloaded even between the cuts, with a build without link-time optimization on older processors. A third one compares the fixes that followed from both traces.

## The answer

[The causes, the variants and their measurements](heal-queues.md) have their own entry, and [so has the result on 200 machines](full-size-early-outputs.md#cuts-of-one-region).
