//! Composable join-semilattices with monotone queries.
//!
//! A [`Lattice`] only grows, and its join is associative, commutative and idempotent. Replicas that have joined the
//! same updates are therefore equal, whatever the order and the number of deliveries.
//!
//! # Static types
//!
//! ```
//! use latchdb_lattice::{Lattice, Map, Max};
//!
//! let (mut east, mut west) = (Map::<Max>::default(), Map::<Max>::default());
//! east.update(b"ada", |score| score.raise(70));
//! west.update(b"ada", |score| score.raise(90));
//! assert!(east.join(&west));
//! assert!(!east.join(&west));
//! assert_eq!(east.get(b"ada"), Some(&Max::new(90)));
//! ```
//!
//! # Types chosen at run time
//!
//! A [`Value`] holds any composition that a [`LatticeType`] describes. It does not store its type.
//!
//! ```
//! use latchdb_lattice::{LatticeType, Threshold, Update, Value};
//!
//! let season: LatticeType = "map(record(best: max, wins: tally(100)))".parse()?;
//! let path = [b"ada".as_slice(), b"wins"];
//! let win = Update::Tally { event_hash: 0x9e37_79b9_7f4a_7c15, amount: 1 };
//!
//! let mut value = Value::default();
//! assert!(value.apply_update(&season, path, &win)?);
//! assert!(!value.apply_update(&season, path, &win)?);
//! assert!(value.get_path(&season, path).meets_threshold(season.resolve_path(path)?, &Threshold::AtLeast(1)));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! # Large values
//!
//! Cloning is copy-on-write and takes bounded time, so a clone serves as a snapshot. [`Splitter`], [`Digester`],
//! [`RankingBuilder`] and [`Releaser`] process a value of any size in bounded steps.

#![forbid(unsafe_code)]

mod checksum;
mod decode;
mod deferred_index;
mod dynamic;
mod lattice;
mod leaders;
mod map_index;
mod member;
mod pieces;
mod score_counts;
mod score_index;
mod stamped_pieces;
mod trie;
mod types;

pub use checksum::{combine_words, require_integrity};
pub use decode::DecodeError;
pub use deferred_index::{BatchedIndex, DeferredIndex};
pub use dynamic::check::{Threshold, TypeError, Update};
pub use dynamic::digest::{Digester, MapDigester};
pub use dynamic::lattice_type::{Field, LatticeType};
pub use dynamic::parse::ParseTypeError;
pub use dynamic::prefetch::AccessPlan;
pub use dynamic::ranking::{RankSelection, Ranking, RankingBuilder};
pub use dynamic::record::Record;
pub use dynamic::release::Releaser;
pub use dynamic::standings::{Standings, StandingsLimits};
pub use dynamic::value::Value;
pub use latchdb_encoding::Reader;
pub use lattice::{Lattice, MAX_TOTAL};
pub use member::Member;
pub use pieces::Splitter;
pub use stamped_pieces::StampedSplitter;
pub use types::counter::Counter;
pub use types::dot_set::DotSet;
pub use types::extremum::{Max, Min};
pub use types::inline_counter;
pub use types::map::Map;
pub use types::set::Set;
pub use types::slots::Slots;
pub use types::tally::Tally;
pub use types::top_k::{RankedMember, TopK};
