//! Fault sequences that random schedules reach too rarely. They run on the simulated cluster, under its invariants.

mod backfill;
mod backups;
mod broadcast;
mod checkpoints;
mod closed_streams;
mod closing;
mod cold_data;
mod corruption;
mod counters;
mod delta_shares;
mod heavy_requests;
mod history;
mod lost_logs;
mod member_changes;
mod operations;
mod outages;
mod probes;
mod region_removal;
mod removal;
mod repair;
mod roles;
mod script;
mod sections;
mod tournament;
mod two_copies;
mod upgrade;
