//! Starts regions, and removes replicas and regions. `catalog` has the changes that add members.

pub(crate) mod confirmed_removals;
pub(crate) mod fences;
pub(crate) mod leaver_poll;
pub(crate) mod minority_baseline;
pub(crate) mod peer_reports;
pub(crate) mod region_departure;
pub(crate) mod region_start;
pub(crate) mod removal;
pub(crate) mod removal_marker;
pub(crate) mod tie_pledges;
