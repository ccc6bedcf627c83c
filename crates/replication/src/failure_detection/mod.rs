//! Probes peers, and derives from their replies which replicas are live, healthy and ready.

pub(crate) mod detector;
pub(crate) mod heal_period;
pub(crate) mod health;
pub(crate) mod member_changes;
pub(crate) mod member_monitor;
pub(crate) mod overload;
pub(crate) mod peer_progress;
pub(crate) mod prober;
pub(crate) mod readiness;
pub(crate) mod remote_lag;
