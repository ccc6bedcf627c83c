//! Tells a lagging link to another region from a lagging origin of this one. See `journal/remote-lag.md`.

use latchdb_command::Timestamp;
use latchdb_stream::Scope;

use crate::clock::{MILLISECOND, Micros};
use crate::view::ClusterView;

/// The streams of another region trail the local ones by less than this unless its link is narrow or cut: the longest one-way
/// delay, and the ticks of a broadcast.
const MAX_REMOTE_LAG: Micros = 300 * MILLISECOND;

/// Whether another region holds back the global one of `watermarks`, which are those of this region by scope. The spanning
/// region has its own rules for a failed site.
pub(crate) fn is_remote_lagging(view: &ClusterView, watermarks: [Timestamp; 2]) -> bool {
    let [global, regional] = [Scope::Global, Scope::Regional].map(|scope| watermarks[scope.get_index()]);
    !view.is_spanning() && regional != Timestamp::MAX && regional.saturating_sub(global) > MAX_REMOTE_LAG
}
