//! The origin's decision about the dot of an increment.
//!
//! Only its home region logs the increments of a keyspace that has one. For those, a writer of another region has an
//! *alias*: a second writer, which the successor of the home region's genesis stream registers at its first use.
//! A writer that is issued while that stream is stalled names another one, its `alias_stream`. The right to register the
//! alias returns to the successor of the genesis stream once that has applied the `Close` of the named stream.
//! A writer that a restore has moved keeps using aliases, also in the region that has received it.

use std::cell::Cell;

use latchdb_command::{
    CommandError, Dot, ErrorCode, ReasonCode, RegionId, RegionSet, ReplicaId, StreamId, Timestamp, WriterId,
};

use super::Writers;
use super::other_regions::OtherRegions;
use super::table::{Writer, WriterTable};
use super::window::DotState;
use crate::codec::payload::{PayloadBuilder, Registration};
use crate::keyspace::Keyspace;
use crate::store::Store;
use crate::validation::{OriginContext, ValidationOutcome};

/// Set in the ID of an alias. No ID that a client sends has this bit.
pub(super) const ALIAS_FLAG: u64 = 1 << 63;

/// The streams of an origin's region, as far as it has applied them.
pub trait StreamSuccession {
    fn get_genesis_stream(&self) -> StreamId;
    /// Follows the successors of applied `Close` entries from `stream` to a stream without one. Returns `None` if a
    /// `Close` has no successor.
    fn find_open_stream(&self, stream: StreamId) -> Option<StreamId>;
    /// Whether the store lacks the bulk section of an applied batch, of any region, whose timestamp is at most `timestamp`.
    fn has_queued_section(&self, _timestamp: Timestamp) -> bool {
        false
    }
    /// Whether `region`, which is another, has no members, no open stream and no queued section, so that its dots are final.
    fn is_region_closed(&self, _region: RegionId) -> bool {
        false
    }
    /// Whether the applied batch of `origin` with `timestamp` is known to survive the loss of this site.
    fn is_batch_in_two_sites(&self, _origin: ReplicaId, _timestamp: Timestamp) -> bool {
        true
    }
    /// Whether the cluster was restored, so that the issuer of an unknown writer may be a replica of another topology.
    fn is_restored(&self) -> bool {
        false
    }
    /// Whether the last restore has kept or created `region`, and the store has its restored writers.
    fn has_restored_batch(&self, _region: RegionId) -> bool {
        false
    }
    /// In a restored cluster, whether the store has the restored writers of every region.
    fn has_all_restored_batches(&self) -> bool {
        false
    }
}

/// A region with this genesis stream, in which no stream has closed.
impl StreamSuccession for StreamId {
    fn get_genesis_stream(&self) -> StreamId {
        *self
    }

    fn find_open_stream(&self, stream: StreamId) -> Option<StreamId> {
        Some(stream)
    }
}

/// Who can decide about a dot that this origin cannot decide about now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriterOwner {
    /// This origin, once it has applied its batch that has the dot.
    UnappliedBatch,
    /// The origin of this stream, or that of its successor.
    Stream(StreamId),
    /// The writer is not known here. Either this replica has not applied the batch in which `issuer` issued it, or
    /// the writer is invented or forgotten.
    Unknown { issuer: ReplicaId },
    /// The spanning region, once another site is known to have the batch in which `issuer` issued the writer.
    Unreplicated { issuer: ReplicaId, issued_at: Timestamp },
}

/// Consecutive dots that are being added to the batch, and the unused ones that may follow them.
struct OpenRun {
    /// As the batch has it, so possibly of an alias.
    first_dot: Dot,
    /// As the client sends it.
    next_dot: Dot,
    last_unused: u64,
    /// If set, the run is only for the keyspaces with a home region, or only for those without.
    has_home_region: Option<bool>,
    /// The run is only for the keyspaces with this `Keyspace::find_copy_timestamp`.
    copy_timestamp: Option<Timestamp>,
}

/// Validates the dots of one request. It looks up only the first dot of a run.
pub struct DotValidator<'a> {
    writers: &'a Writers,
    store: &'a Store,
    context: &'a OriginContext<'a>,
    run: Option<OpenRun>,
}

#[cold]
fn build_dot_error(code: ErrorCode, dot: Dot, problem: &str) -> CommandError {
    CommandError::new(code, format!("sequence {} of writer_id {} {problem}", dot.sequence, dot.writer_id.0))
}

fn reject_dot(code: ErrorCode, dot: Dot, problem: &str) -> ValidationOutcome {
    build_dot_error(code, dot, problem).into()
}

/// The only reply after which the increment can be sent under another dot without counting twice.
fn reject_uncounted_dot(dot: Dot) -> ValidationOutcome {
    let problem = "has not counted, and its region is gone: send this increment again with a new WRITER";
    build_dot_error(ErrorCode::Expired, dot, problem).with_reason(ReasonCode::NotCounted).into()
}

fn reject_forgotten_dot(dot: Dot) -> ValidationOutcome {
    reject_dot(ErrorCode::Expired, dot, "is too old: this attempt did nothing, and an earlier one may have counted")
}

fn reject_duplicate_dot(dot: Dot) -> ValidationOutcome {
    let problem = "has counted, for an increment that is too old to compare with this one: this attempt did nothing";
    reject_dot(ErrorCode::Duplicate, dot, problem)
}

fn reject_reused_dot(dot: Dot) -> ValidationOutcome {
    let problem = "has counted for another key, path or amount: use a new sequence for each increment";
    reject_dot(ErrorCode::Malformed, dot, problem)
}

fn reject_denied_dot(dot: Dot) -> ValidationOutcome {
    let problem =
        "has not counted: the writer's access token may write a keyspace that this one may not, so use WRITER";
    reject_dot(ErrorCode::NoPerm, dot, problem)
}

fn reject_foreign_dot(dot: Dot) -> ValidationOutcome {
    reject_dot(ErrorCode::WrongRegion, dot, "belongs to another region: retry there, or use WRITER")
}

/// No stream can log `dot` any more, so the window of its `writer` is final.
fn reject_dot_of_closed_region(dot: Dot, writer: &Writer, keyspace: &Keyspace) -> ValidationOutcome {
    match writer.window.find_dot(dot.sequence) {
        DotState::Applied { .. } => reject_dot(ErrorCode::Duplicate, dot, "has counted: this attempt did nothing"),
        // The home region of the source of a move has logged its increments under an alias.
        DotState::Unused { .. } if !keyspace.may_have_copied_increments(writer.issued_at) => reject_uncounted_dot(dot),
        _ => reject_forgotten_dot(dot),
    }
}

fn reject_unjudged_dot() -> ValidationOutcome {
    let message =
        "the dot may have counted in the source of a move, whose updates are still queued here: retry this increment";
    CommandError::new_refused(ReasonCode::WriterUnavailable, message).into()
}

impl<'a> DotValidator<'a> {
    pub fn new(store: &'a Store, context: &'a OriginContext<'a>) -> DotValidator<'a> {
        DotValidator { writers: &store.writers, store, context, run: None }
    }

    /// Returns the dot under which this origin may log the increment, or `None` if the same increment is applied.
    /// If the caller logs it, it must call `consume_dot`.
    #[inline(always)]
    pub fn validate_dot(
        &mut self,
        dot: Dot,
        keyspace: &Keyspace,
        compute_fingerprint: impl FnOnce() -> u64,
        builder: &mut PayloadBuilder,
    ) -> Result<Option<Dot>, ValidationOutcome> {
        if let Some(logged_dot) = self.find_dot_in_run(dot, keyspace) {
            return Ok(Some(logged_dot));
        }
        self.finish_run(builder);
        self.run = self.open_run(dot, keyspace, compute_fingerprint(), builder)?;
        Ok(self.run.as_ref().map(|run| run.first_dot))
    }

    /// Returns the result of `validate_dot` if `dot` continues the open run.
    #[inline(always)]
    pub fn find_dot_in_run(&self, dot: Dot, keyspace: &Keyspace) -> Option<Dot> {
        let run = self.run.as_ref()?;
        (run.next_dot == dot
            && dot.sequence <= run.last_unused
            && run.has_home_region != Some(keyspace.home_region.is_none())
            && run.copy_timestamp == keyspace.find_copy_timestamp())
        .then_some(Dot { writer_id: run.first_dot.writer_id, ..dot })
    }

    /// Records that the last result of `validate_dot` is in the batch.
    #[inline(always)]
    pub fn consume_dot(&mut self) {
        self.run.as_mut().expect("validate_dot opened a run").next_dot.sequence += 1;
    }

    /// Call it after the last dot of the request.
    pub fn finish_run(&mut self, builder: &mut PayloadBuilder) {
        if let Some(run) = self.run.take().filter(|run| run.next_dot.sequence > run.first_dot.sequence) {
            builder.get_unapplied_dots().insert_run(run.first_dot, run.next_dot.sequence - 1);
        }
    }

    #[inline(never)]
    fn open_run(
        &self,
        dot: Dot,
        keyspace: &Keyspace,
        fingerprint: u64,
        builder: &mut PayloadBuilder,
    ) -> Result<Option<OpenRun>, ValidationOutcome> {
        let has_home_region = keyspace.home_region.is_some();
        let table = &self.writers.tables[usize::from(self.context.region.0)];
        let (mut logged_dot, mut writer) = (dot, table.find_writer(dot.writer_id));
        let is_issued_here = writer.is_some_and(Writer::is_issued_in_region);
        if has_home_region && !is_issued_here {
            logged_dot.writer_id = WriterId(dot.writer_id.0 | ALIAS_FLAG);
            writer = table.find_writer(logged_dot.writer_id);
        }
        let issued_at = writer.map_or(0, |writer| writer.issued_at);
        let last_unused = match writer.map(|writer| writer.window.find_dot(dot.sequence)) {
            None => u64::MAX,
            Some(DotState::Unused { last_unused }) => last_unused,
            Some(DotState::Forgotten) => return Err(reject_forgotten_dot(dot)),
            Some(DotState::Applied { fingerprint: None }) => return Err(reject_duplicate_dot(dot)),
            Some(DotState::Applied { fingerprint: Some(applied) }) if applied == fingerprint => return Ok(None),
            // An increment of the source has another fingerprint.
            Some(DotState::Applied { .. }) if keyspace.may_have_copied_increments(issued_at) => {
                return Err(reject_duplicate_dot(dot));
            }
            Some(DotState::Applied { .. }) => return Err(reject_reused_dot(dot)),
        };
        let last_absent = builder.get_unapplied_dots().find_last_absent(logged_dot);
        let last_unused =
            last_unused.min(last_absent.ok_or(ValidationOutcome::Undecided(WriterOwner::UnappliedBatch))?);
        let registration = match writer.and_then(|writer| Some((writer.stream.get()?, &writer.stream))) {
            Some((stream, cache)) => self.check_ownership(dot, stream, cache).map(|()| None)?,
            None => {
                let foreign_writer = self.find_foreign_writer(dot, keyspace)?;
                // If the time of the issue is unknown, the earliest one is assumed. A registration cannot have 0.
                let issued_at = foreign_writer.issued_at.max(1);
                if !table.is_complete_since(logged_dot.writer_id, issued_at) {
                    return Err(reject_forgotten_dot(dot));
                }
                self.check_replication(dot, foreign_writer, keyspace)?;
                if let Some(alias_stream) = self.find_open_alias_stream(foreign_writer) {
                    self.check_ownership(dot, alias_stream, &Cell::default())?;
                } else {
                    let cache = &table.genesis_successor;
                    self.check_ownership(dot, cache.get().unwrap_or(self.context.streams.get_genesis_stream()), cache)?;
                }
                let (writer_id, stream, creator) = (logged_dot.writer_id, self.context.stream, foreign_writer.creator);
                Some(Registration { writer_id, stream, issued_at: Some(issued_at), alias_stream: None, creator })
            }
        };
        let issued_at = registration.and_then(|registration| registration.issued_at).unwrap_or(issued_at);
        let last_unused = last_unused.min(if keyspace.may_have_copied_increments(issued_at) {
            // The destination opens with finality, which does not wait for the bulk sections with the dots of the source.
            if keyspace
                .find_copy_timestamp()
                .is_some_and(|timestamp| self.context.streams.has_queued_section(timestamp))
            {
                return Err(reject_unjudged_dot());
            }
            match self.writers.find_source_dot(self.context.region, logged_dot, issued_at) {
                DotState::Unused { .. }
                    if self.store.may_lack_source_alias(
                        &keyspace.definition,
                        (dot.writer_id, issued_at),
                        self.context.streams,
                    ) =>
                {
                    return Err(reject_forgotten_dot(dot));
                }
                DotState::Unused { last_unused } => last_unused,
                DotState::Applied { .. } => return Err(reject_duplicate_dot(dot)),
                DotState::Forgotten => return Err(reject_forgotten_dot(dot)),
            }
        } else {
            // The table of this region can have both a moved writer and its alias.
            let other_dot = Dot { writer_id: WriterId(logged_dot.writer_id.0 ^ ALIAS_FLAG), ..dot };
            let other_writer = (!is_issued_here).then(|| table.find_writer(other_dot.writer_id)).flatten();
            let last_absent = match is_issued_here {
                true => u64::MAX,
                false => (builder.get_unapplied_dots().find_last_absent(other_dot))
                    .ok_or(ValidationOutcome::Undecided(WriterOwner::UnappliedBatch))?,
            };
            last_absent
                .min(self.find_last_unused_elsewhere(logged_dot, other_writer).ok_or_else(|| reject_reused_dot(dot))?)
        });
        // This comes last, so that the retry of an increment that has counted keeps its reply.
        let creator = registration.map_or_else(|| writer?.creator, |registration| registration.creator);
        if creator.is_some_and(|creator| self.context.denied_creators.contains(&creator)) {
            return Err(reject_denied_dot(dot));
        }
        registration.into_iter().for_each(|registration| builder.put_registration(registration));
        let has_home_region = (!is_issued_here).then_some(has_home_region);
        let copy_timestamp = keyspace.find_copy_timestamp();
        Ok(Some(OpenRun { first_dot: logged_dot, next_dot: dot, last_unused, has_home_region, copy_timestamp }))
    }

    /// Returns whether the increment with `dot` and `fingerprint` has counted in `keyspace`, which is sealed and whose home region
    /// is gone. Fails if the windows of its writer cannot tell.
    #[cold]
    pub fn has_counted_before_seal(
        &self,
        dot: Dot,
        keyspace: &Keyspace,
        fingerprint: u64,
    ) -> Result<bool, ValidationOutcome> {
        let alias_id = WriterId(dot.writer_id.0 | ALIAS_FLAG);
        let writers = Vec::from_iter(
            self.writers
                .tables
                .iter()
                .flat_map(|table| [dot.writer_id, alias_id].map(|id| table.find_writer(id)))
                .flatten(),
        );
        let states = Vec::from_iter(writers.iter().map(|writer| writer.window.find_dot(dot.sequence)));
        let issued_at = writers.iter().map(|writer| writer.issued_at).min().unwrap_or(0);
        let may_be_copied = keyspace.may_have_copied_increments(issued_at);
        if states.contains(&DotState::Applied { fingerprint: Some(fingerprint) }) {
            return Ok(true);
        }
        match states.iter().find(|state| matches!(state, DotState::Applied { .. })) {
            Some(DotState::Applied { fingerprint: Some(_) }) if !may_be_copied => return Err(reject_reused_dot(dot)),
            Some(_) => return Err(reject_duplicate_dot(dot)),
            None => {}
        }
        // `find_source_dot` omits the alias in this region, which only the source of a move can have used.
        let state = self.writers.find_source_dot(self.context.region, Dot { writer_id: alias_id, ..dot }, issued_at);
        match state {
            DotState::Unused { .. } if !may_be_copied && !self.writers.is_issued_before_backup(issued_at) => Ok(false),
            _ => Err(reject_forgotten_dot(dot)),
        }
    }

    /// Returns the sequence up to which neither another region nor `other_writer` is known to have the dots from `dot` on, or
    /// `None` if one has `dot`. Only the owner may ask: a compacted window also has the dots of this region.
    fn find_last_unused_elsewhere(&self, dot: Dot, other_writer: Option<&'a Writer>) -> Option<u64> {
        let windows = OtherRegions::new(&*self.writers.tables, self.context.region).iter_windows(dot.writer_id);
        let mut windows = windows.chain(other_writer.map(|writer| &writer.window));
        windows.try_fold(u64::MAX, |minimum, window| match window.find_dot(dot.sequence) {
            DotState::Applied { .. } => None,
            DotState::Unused { last_unused } => Some(minimum.min(last_unused)),
            DotState::Forgotten => Some(dot.sequence),
        })
    }

    /// Returns the `alias_stream` of `writer` if it is of this region, and may have entries that are not applied here.
    fn find_open_alias_stream(&self, writer: &Writer) -> Option<StreamId> {
        writer.alias_stream.filter(|&stream| {
            self.context.replica_regions.get(usize::from(stream.get_origin().0)) == Some(&self.context.region)
                && self.context.streams.find_open_stream(stream) == Some(stream)
        })
    }

    /// Call it before an increment is forwarded to its home region, which cannot tell a writer of this region that it has
    /// not applied yet from one that was never issued, and may not have applied another use of `dot` in this region.
    pub fn check_forwarded_dot(
        &self,
        dot: Dot,
        keyspace: &Keyspace,
        fingerprint: u64,
    ) -> Result<(), ValidationOutcome> {
        let own_table = &self.writers.tables[usize::from(self.context.region.0)];
        let writers =
            [0, ALIAS_FLAG].into_iter().filter_map(|flag| own_table.find_writer(WriterId(dot.writer_id.0 | flag)));
        // A dot without a fingerprint may be this increment, in a compacted window.
        let is_reused = |state| matches!(state, DotState::Applied { fingerprint: Some(other) } if other != fingerprint);
        let writers = writers.filter(|writer| !keyspace.may_have_copied_increments(writer.issued_at));
        if writers.map(|writer| writer.window.find_dot(dot.sequence)).any(is_reused) {
            return Err(reject_reused_dot(dot));
        }
        if let Some(writer) = own_table.find_writer(dot.writer_id) {
            self.check_replication(dot, writer, keyspace)?;
        }
        let issuer = dot.writer_id.get_issuer();
        let is_in_region = |region| self.has_writer_or_alias(region, dot.writer_id);
        let is_unknown = self.context.replica_regions.get(usize::from(issuer.0)) == Some(&self.context.region)
            && !is_in_region(self.context.region)
            && !RegionSet::ALL.iter().any(is_in_region)
            && !self.writers.has_legacy_dot(dot);
        if is_unknown { Err(ValidationOutcome::Undecided(WriterOwner::Unknown { issuer })) } else { Ok(()) }
    }

    /// An increment of a spanning keyspace starts only if another site knows its writer. Otherwise no replica could settle it
    /// during an outage of this site.
    fn check_replication(&self, dot: Dot, writer: &Writer, keyspace: &Keyspace) -> Result<(), ValidationOutcome> {
        let (issuer, issued_at) = (dot.writer_id.get_issuer(), writer.issued_at);
        let is_replicated = !keyspace.definition.is_spanning()
            // Every site has the writers of the backup.
            || writer.is_moved
            || self.context.streams.is_batch_in_two_sites(issuer, issued_at)
            || keyspace.home_region.is_some_and(|home| self.has_writer_or_alias(home, dot.writer_id));
        if is_replicated {
            Ok(())
        } else {
            Err(ValidationOutcome::Undecided(WriterOwner::Unreplicated { issuer, issued_at }))
        }
    }

    /// Succeeds if the origin's stream is `stream` or has succeeded it. `cache` receives the stream that has.
    fn check_ownership(
        &self,
        dot: Dot,
        stream: StreamId,
        cache: &Cell<Option<StreamId>>,
    ) -> Result<(), ValidationOutcome> {
        let owner = self.context.streams.find_open_stream(stream).ok_or_else(|| reject_forgotten_dot(dot))?;
        cache.set(Some(owner));
        if owner == self.context.stream {
            Ok(())
        } else {
            Err(ValidationOutcome::Undecided(WriterOwner::Stream(owner)))
        }
    }

    /// Returns the writer of `dot`, which this region has not issued, if it may get an alias.
    #[cold]
    fn find_foreign_writer(&self, dot: Dot, keyspace: &Keyspace) -> Result<&'a Writer, ValidationOutcome> {
        let (own_region, streams) = (self.context.region, self.context.streams);
        let has_home_region = keyspace.home_region.is_some();
        let can_decide = |region| region != own_region && !streams.is_restored() && !streams.is_region_closed(region);
        let find_in_region = |region: RegionId| {
            let writer = self.writers.tables[usize::from(region.0)].find_writer(dot.writer_id)?;
            let is_foreign = region != own_region || !writer.is_issued_in_region();
            (is_foreign && writer.stream.get().is_some()).then_some((region, writer))
        };
        let issuer = dot.writer_id.get_issuer();
        let issuer_region = self.context.replica_regions.get(usize::from(issuer.0));
        match RegionSet::ALL.iter().find_map(find_in_region) {
            Some((_, writer)) if has_home_region => Ok(writer),
            Some((region, writer))
                if streams.is_region_closed(region)
                    && writer.stream.get().and_then(|stream| streams.find_open_stream(stream)).is_none() =>
            {
                Err(reject_dot_of_closed_region(dot, writer, keyspace))
            }
            // The client cannot know to which region a restore has moved its writer.
            Some((region, writer)) if !writer.is_issued_in_region() => Err(ValidationOutcome::Forward(region)),
            Some(_) => Err(reject_foreign_dot(dot)),
            None if self.writers.has_legacy_dot(dot) => Err(reject_duplicate_dot(dot)),
            None if !has_home_region && issuer_region.copied().is_some_and(can_decide) => Err(reject_foreign_dot(dot)),
            None if issuer_region.is_some_and(|&region| self.is_registration_lost(dot.writer_id, region)) => {
                Err(reject_uncounted_dot(dot))
            }
            None => Err(ValidationOutcome::Undecided(WriterOwner::Unknown { issuer })),
        }
    }

    /// Whether no surviving batch has registered or used `writer_id`, whose issuer was in `issuer_region`.
    fn is_registration_lost(&self, writer_id: WriterId, issuer_region: RegionId) -> bool {
        let (streams, tables) = (self.context.streams, &self.writers.tables);
        // A writer of the backup can be in the table of any region, because its ID has an index of the old topology.
        let are_tables_complete = if streams.is_restored() {
            streams.has_all_restored_batches() && !tables.iter().any(WriterTable::has_forgotten_writers)
        } else {
            !tables[usize::from(issuer_region.0)].has_forgotten_writers()
        };
        issuer_region != self.context.region
            && streams.is_region_closed(issuer_region)
            && are_tables_complete
            && !RegionSet::ALL.iter().any(|region| self.has_writer_or_alias(region, writer_id))
    }

    fn has_writer_or_alias(&self, region: RegionId, writer_id: WriterId) -> bool {
        let table = &self.writers.tables[usize::from(region.0)];
        [0, ALIAS_FLAG].into_iter().any(|flag| table.find_writer(WriterId(writer_id.0 | flag)).is_some())
    }
}
