# Scheduling on two cores

## The question

On 200 machines, the peer thread computes for 13% of the time and waits for a core for 28%. A prize passes that thread about twelve times, and the engine four times.
Linux lets any thread ask for a shorter time slice, or a lower priority. Does either shorten prizes?

The competitors are the kernel's network path and the host, which processes on one machine do not have. Five regions of 14 are the smallest cluster with trees and learners, and each machine still joins the whole peak.
