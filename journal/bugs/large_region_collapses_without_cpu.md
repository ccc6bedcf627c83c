# Regions of 200 collapse when their machine runs out of CPU

- **Status:** open. The simulator charges nothing for a handshake, so it has no script for this. `benchmarks/measure_scale.py` shows it on 32 cores.
- **Found by** `measure_scale.py --rate 1000 --keys 15000` at `4946240a`, with 1,000 replicas that idled on 17.5 of 32 cores.
- **Symptom:** the preload's first round did not seal in 60 s. Within 15 s the machine accepted 15,000 connections a second. Two minutes later it had
  1.4 million sockets, the replicas had logged 6,500 role changes, and no core was idle. That was the last sample.
  No answer was checked, since the preload never began.
- **Cause,** inferred from those counts and from the logs: the generators' connections and the first frames need more handshakes than the free cores
  complete in time. Learners then miss their origins for longer than the scaled timeout, and open streams. Each new origin connects to 199 members.
  Connections time out after 2 to 3 s and are dialed again, so the work is lost and the overload sustains itself.
- **Not tried:** a limit on concurrent handshakes within a region; timeouts of the transport that grow with the overload; letting only the first candidates
  of a failure group open a stream while probes still return.
