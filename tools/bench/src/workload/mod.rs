//! What a run sends: a pure function of its parameters, which every generator and the report compute alike.

mod arrivals;
mod burst;
mod keys;
mod options;
mod popularity;
mod random;
mod schedule;
mod schema;
mod series;

pub use arrivals::Arrivals;
pub use burst::{Burst, BurstOptions};
pub use keys::{Cell, Family, KeyNamer, ParsedKey, UpdateBuffer, format_slot_value};
pub use options::{Dataset, Distribution, NameStyle, Region, Workload, WorkloadOptions};
pub use popularity::Popularity;
pub use random::SplitMix;
pub use schedule::{Lane, Plan, Schedule, ScheduledUpdate, Source, Write};
pub use schema::{FEEDS, Feed, SLOT_COUNT, TALLY_CAP, format_schema, has_uncapped_wins};
pub use series::{Series, SeriesKind};
