//! Tests of the store through its public interface.

mod cold;
mod cold_harness;
mod convergence;
mod corruption;
mod counter_moves;
mod event_hashes;
mod feeds;
mod harness;
mod keyspace_seal;
mod memory;
mod model;
mod queries;
mod races;
mod recovery;
mod replayed_positions;
mod request_order;
mod routine_eviction;
mod rulings;
mod scans;
mod sealed_numbers;
mod sealing;
mod sections;
mod standings;
mod updates;
mod writers;
