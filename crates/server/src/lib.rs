//! Sockets, threads and disks around a replica.
