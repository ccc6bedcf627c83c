//! The seal of a sealable keyspace by one close timestamp, and the clocks that decide when a seal is logged.

mod clocks;
mod close_timestamp;
mod recovery;

use crate::explorer::Scenario;

pub fn list_scenarios() -> Vec<Scenario> {
    let scenarios = [close_timestamp::list_scenarios(), recovery::list_scenarios(), clocks::list_scenarios()];
    scenarios.into_iter().flatten().collect()
}
