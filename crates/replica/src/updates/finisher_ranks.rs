//! Divides a sub-request whose race finishers go to several origins. They keep their order by `FinisherRanks`.

use std::sync::Arc;

use latchdb_store::{FinisherRanks, RankGroup, ValidationOutcome};

use super::UpdatePipeline;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::SubRequest;

/// Whether the update at `offset` with `outcome` is resolved before the claims are confirmed, and by an origin of this region.
fn is_ranked((offset, outcome): &(u32, ValidationOutcome), ranked_block_end: u32) -> bool {
    use ValidationOutcome::{Blocked, Deferred, Loading, RepeatsIncrement, Undecided};
    matches!(outcome, Deferred | Loading | RepeatsIncrement | Undecided(_))
        || *outcome == Blocked && *offset < ranked_block_end
}

impl UpdatePipeline {
    /// Like `split_sub_request`, for a validation that has assigned the ranks of `group`.
    pub(super) fn split_with_ranks(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        sub_request: &mut SubRequest,
        exceptions: Vec<(u32, ValidationOutcome)>,
        group: RankGroup,
        ranked_block_end: u32,
    ) {
        let (ranked, unranked): (Vec<_>, Vec<_>) =
            exceptions.into_iter().partition(|exception| is_ranked(exception, ranked_block_end));
        let unranked_offsets = unranked.iter().map(|&(offset, _)| offset).collect();
        self.split_sub_request(state, outbox, sub_request, unranked);
        self.open.await_confirmation(sub_request, group, unranked_offsets);
        let indexes = (0..sub_request.updates.get_count()).collect();
        sub_request.ranks = Some(Arc::new(FinisherRanks { group, indexes }));
        self.split_sub_request(state, outbox, sub_request, ranked);
    }
}
