//! An event with its location and its clock uncertainty.

use crate::history::{Event, SessionOrder};
use crate::{CheckError, Evidence};

/// A history file, or the slice given to `check_events`.
#[derive(Debug)]
pub(crate) struct Source {
    /// Precedes the line number or event index in a location.
    pub location_prefix: String,
    pub clock_uncertainty_us: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Record<'a> {
    pub event: &'a Event,
    pub source: &'a Source,
    /// The line number, or the index of an in-memory event.
    pub position: u64,
}

impl Record<'_> {
    /// The invocation and completion times as recorded.
    pub fn get_interval(&self) -> (u64, u64) {
        match self.event {
            Event::Update(update) => (update.invoke_us, update.complete_us),
            Event::Query(query) => (query.invoke_us, query.complete_us),
            Event::Retirement(retirement) => (retirement.invoke_us, retirement.complete_us),
            Event::GroupAddition(addition) => (addition.invoke_us, addition.complete_us),
            Event::KeyspaceSeal(seal) => (seal.invoke_us, seal.complete_us),
            Event::Digest(digest) => (digest.invoke_us, digest.complete_us),
            Event::Fault { time_us, .. } | Event::Heal { time_us } | Event::Quiesce { time_us, .. } => {
                (*time_us, *time_us)
            }
        }
    }

    /// The operation began no earlier than this time on the reference clock.
    pub fn get_start_us(&self) -> u64 {
        self.get_interval().0.saturating_sub(self.source.clock_uncertainty_us)
    }

    /// The operation ended no later than this time on the reference clock.
    pub fn get_end_us(&self) -> u64 {
        self.get_interval().1.saturating_add(self.source.clock_uncertainty_us)
    }

    pub fn get_session(&self) -> Option<SessionOrder> {
        match self.event {
            Event::Update(update) => update.session,
            Event::Query(query) => query.session,
            _ => None,
        }
    }

    pub fn is_final_read(&self) -> bool {
        matches!(self.event, Event::Query(query) if query.is_final_read)
    }

    pub fn validate(&self) -> Result<(), CheckError> {
        let (invoke_us, complete_us) = self.get_interval();
        let message = match self.get_session() {
            _ if complete_us < invoke_us => format!("complete_us {complete_us} is before invoke_us {invoke_us}"),
            Some(SessionOrder { invoke_step, complete_step, .. }) if complete_step < invoke_step => {
                format!("complete_step {complete_step} is before invoke_step {invoke_step}")
            }
            _ => return Ok(()),
        };
        Err(self.source.build_error(self.position, message))
    }

    pub fn to_evidence(self, role: &'static str) -> Evidence {
        Evidence { role, location: self.source.format_location(self.position), event: self.event.clone() }
    }
}

impl Source {
    pub fn build_error(&self, position: u64, message: String) -> CheckError {
        CheckError::Event { location: self.format_location(position), message }
    }

    fn format_location(&self, position: u64) -> String {
        format!("{}{position}", self.location_prefix)
    }
}
