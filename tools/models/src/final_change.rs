//! A catalog change that ends the replay of a keyspace, while the update that it relies on is lost.
//!
//! Each region has three failure groups of one member. Two members of the first region have logged the update. Every member
//! logs the change as soon as it is proposed, and any subset of them may have checkpointed the update by then.

use crate::explorer::{Model, Scenario, Search, Violation};

const GROUP_COUNT: usize = 3;
const REGION_MASK: u16 = 0b111;
const HOLDER_MASK: u16 = 0b011;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    NoCheckpoint,
    OnlyTwoGroupsOfEachRegion,
    OnlyThreeGroupsInAll,
}

/// The masks have a bit for each member.
#[derive(Clone, Copy, Default, Hash)]
struct State {
    checkpoint_mask: u16,
    is_proposed: bool,
    lost_mask: u16,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    Checkpoint { member: usize },
    Propose,
    LoseDisks { mask: u16 },
}

struct FinalChange {
    variant: Variant,
    region_count: usize,
}

impl FinalChange {
    fn iter_region_masks(&self) -> impl Iterator<Item = u16> {
        (0..self.region_count).map(|region| REGION_MASK << (region * GROUP_COUNT))
    }

    fn may_propose(&self, checkpoint_mask: u16) -> bool {
        let has_two_in_each_region = self.iter_region_masks().all(|mask| (checkpoint_mask & mask).count_ones() >= 2);
        let has_three_in_all = checkpoint_mask.count_ones() >= 3;
        match self.variant {
            Variant::Correct => has_two_in_each_region && has_three_in_all,
            Variant::NoCheckpoint => true,
            Variant::OnlyTwoGroupsOfEachRegion => has_two_in_each_region,
            Variant::OnlyThreeGroupsInAll => has_three_in_all,
        }
    }

    /// Any two disks, or one of several regions and any further disk.
    fn is_survivable_loss(&self, lost_mask: u16) -> bool {
        lost_mask.count_ones() <= 2
            || self.region_count > 1 && self.iter_region_masks().any(|mask| (lost_mask & !mask).count_ones() <= 1)
    }
}

impl Model for FinalChange {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        if state.lost_mask != 0 {
            return Vec::new();
        }
        let member_count = self.region_count * GROUP_COUNT;
        let checkpoints = (0..member_count).map(|member| {
            (Action::Checkpoint { member }, State { checkpoint_mask: state.checkpoint_mask | 1 << member, ..*state })
        });
        let losses = (1..1 << member_count).filter(|&mask| self.is_survivable_loss(mask));
        let losses = losses.map(|mask| (Action::LoseDisks { mask }, State { lost_mask: mask, ..*state }));
        let proposal = (Action::Propose, State { is_proposed: true, ..*state });
        checkpoints.chain(losses).chain(self.may_propose(state.checkpoint_mask).then_some(proposal)).collect()
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        (state.is_proposed && (state.checkpoint_mask | HOLDER_MASK) & !state.lost_mask == 0)
            .then_some("an update is lost, and its keyspace accepts no replay")
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.is_proposed && state.lost_mask & HOLDER_MASK == HOLDER_MASK
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let correct = [1, 2, 3].map(|region_count| {
        let model = FinalChange { variant: Variant::Correct, region_count };
        Scenario::expect_safety(&format!("{region_count}_regions"), model, Search::Exhaustive)
    });
    let mutants =
        [(Variant::NoCheckpoint, 1), (Variant::OnlyTwoGroupsOfEachRegion, 1), (Variant::OnlyThreeGroupsInAll, 2)]
            .map(|(variant, region_count)| Scenario::expect_violation(variant, FinalChange { variant, region_count }));
    correct.into_iter().chain(mutants).collect()
}
