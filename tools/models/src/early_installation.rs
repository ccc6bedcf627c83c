//! A serving replica installs the keys of a state delta before its download is complete, and its tokens then cover them.
//!
//! The delta adopts one stream of another region. If that region is cut off and one member of this region fails, the receiver
//! must still be able to reach what its tokens cover. Otherwise, its sessions would wait for the next heal.
//! The timeout of `InstallGate`, which gives this up while the source's region answers, is not modelled.

use crate::explorer::{Model, Scenario, Search, Violation};

const ENTRY_COUNT: u8 = 3;
const SOURCE: usize = 0;
/// The only other member. It may be the secondary source.
const PEER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    SourceIsItsOwnSubstitute,
    UnknownBoundsAreIgnored,
    MissingEntriesAreIgnored,
    RemoteDeltaIsInstalledEarly,
}

#[derive(Clone, Copy, Hash)]
struct Download {
    position: u8,
    is_remote: bool,
    has_secondary_source: bool,
    /// What the secondary source had applied when it began its scan.
    shard_position: Option<u8>,
    /// Whether a group of that scan has arrived.
    has_shard_bounds: bool,
    /// The receiver has the entries after `position` up to this one.
    fetched: u8,
    is_complete: bool,
    may_install: bool,
}

impl Download {
    fn has_all_bounds(self) -> bool {
        !self.has_secondary_source || self.has_shard_bounds
    }

    /// Returns the position that covers the chunks that have arrived.
    fn get_visible_position(self) -> u8 {
        self.shard_position.filter(|_| self.has_shard_bounds).unwrap_or(self.position)
    }
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    /// The positions of `SOURCE` and `PEER`.
    applied: [u8; 2],
    download: Option<Download>,
    /// The position in the receiver's session tokens.
    covered: u8,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    ApplyEntry(usize),
    AcceptOffer { is_remote: bool, has_secondary_source: bool },
    BeginShardScan,
    ReceiveShardGroup,
    FetchEntry,
    ReceiveLastGroup,
    OpenGate,
    InstallChunks,
}

struct EarlyInstallation(Variant);

impl EarlyInstallation {
    fn is_gate_open(&self, state: &State, download: Download) -> bool {
        let has_substitute = state.applied[PEER] >= download.position || self.0 == Variant::SourceIsItsOwnSubstitute;
        let has_bounds = download.has_all_bounds() || self.0 == Variant::UnknownBoundsAreIgnored;
        let may_start_early = match download.is_remote {
            true => self.0 == Variant::RemoteDeltaIsInstalledEarly,
            false => has_substitute && has_bounds,
        };
        let has_entries =
            download.fetched >= download.get_visible_position() || self.0 == Variant::MissingEntriesAreIgnored;
        (download.is_complete || may_start_early) && has_entries
    }

    fn list_download_steps(&self, state: &State, download: Download) -> Vec<(Action, Download)> {
        let shard_position = if download.is_remote { ENTRY_COUNT } else { state.applied[PEER] };
        let may_scan =
            download.has_secondary_source && download.shard_position.is_none() && shard_position >= download.position;
        let steps = [
            (may_scan, Action::BeginShardScan, Download { shard_position: Some(shard_position), ..download }),
            (
                download.shard_position.is_some(),
                Action::ReceiveShardGroup,
                Download { has_shard_bounds: true, ..download },
            ),
            (
                download.fetched < ENTRY_COUNT,
                Action::FetchEntry,
                Download { fetched: download.fetched + 1, ..download },
            ),
            (download.has_all_bounds(), Action::ReceiveLastGroup, Download { is_complete: true, ..download }),
            (self.is_gate_open(state, download), Action::OpenGate, Download { may_install: true, ..download }),
        ];
        steps.into_iter().filter(|step| step.0).map(|(_, action, next)| (action, next)).collect()
    }
}

fn list_offers(state: &State) -> impl Iterator<Item = (Action, Download)> {
    [(false, false), (false, true), (true, false), (true, true)].into_iter().map(|(is_remote, has_secondary_source)| {
        let position = if is_remote { ENTRY_COUNT - 1 } else { state.applied[SOURCE] };
        let download = Download {
            position,
            is_remote,
            has_secondary_source,
            shard_position: None,
            has_shard_bounds: false,
            fetched: position,
            is_complete: false,
            may_install: false,
        };
        (Action::AcceptOffer { is_remote, has_secondary_source }, download)
    })
}

impl Model for EarlyInstallation {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let steps = match state.download {
            None => list_offers(state).collect(),
            Some(download) => self.list_download_steps(state, download),
        };
        let mut transitions =
            Vec::from_iter(steps.into_iter().map(|(action, next)| (action, State { download: Some(next), ..*state })));
        for member in [SOURCE, PEER].into_iter().filter(|&member| state.applied[member] < ENTRY_COUNT) {
            let mut next = *state;
            next.applied[member] += 1;
            transitions.push((Action::ApplyEntry(member), next));
        }
        if let Some(download) = state.download.filter(|download| download.may_install) {
            transitions.push((Action::InstallChunks, State { covered: download.get_visible_position(), ..*state }));
        }
        transitions
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let download = state.download?;
        let find_reachable_position = |survivor_position: u8| {
            let can_adopt = download.is_complete || survivor_position >= download.position;
            survivor_position.max(if can_adopt { download.fetched } else { 0 })
        };
        let is_unreachable =
            state.applied.into_iter().any(|position| find_reachable_position(position) < state.covered);
        is_unreachable.then_some("a partition and one failure would leave session tokens uncovered")
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.download.is_some_and(|download| !download.is_complete && state.covered > download.position)
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::SourceIsItsOwnSubstitute,
        Variant::UnknownBoundsAreIgnored,
        Variant::MissingEntriesAreIgnored,
        Variant::RemoteDeltaIsInstalledEarly,
    ];
    let correct = Scenario::expect_safety("exhaustive", EarlyInstallation(Variant::Correct), Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, EarlyInstallation(variant)));
    [correct].into_iter().chain(mutants).collect()
}
