//! The faults from which a schedule draws its swarm.

macro_rules! define_faults {
    ($($(#[$comment:meta])* $variant:ident = $name:literal, weight $weight:literal;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum FaultKind {
            $($(#[$comment])* $variant,)*
            /// Any `SiteFault`. Every schedule with a spanning region has it, and no other.
            Site,
            /// This and the next three are `DATAGRAM_FAULT_KINDS`.
            PacketLoss,
            DatagramReordering,
            /// Limits one link between sites, or all links to one site.
            NarrowLink,
            /// Cuts the link between two sites, which leaves a detour through any third one.
            SiteLinkCut,
        }

        /// Each fault with its relative frequency.
        pub const FAULT_KINDS: &[(FaultKind, u32)] = &[$((FaultKind::$variant, $weight),)*];

        impl FaultKind {
            /// Returns the name of the coverage counter.
            pub fn get_name(self) -> &'static str {
                match self {
                    $(FaultKind::$variant => concat!("fault.", $name),)*
                    FaultKind::Site => "fault.site",
                    FaultKind::PacketLoss => "fault.packet_loss",
                    FaultKind::DatagramReordering => "fault.datagram_reordering",
                    FaultKind::NarrowLink => "fault.narrow_link",
                    FaultKind::SiteLinkCut => "fault.site_link_cut",
                }
            }
        }
    };
}

define_faults! {
    Loss = "loss", weight 2;
    Reordering = "reordering", weight 2;
    Duplication = "duplication", weight 1;
    /// A connection reset although both processes run.
    ConnectionReset = "connection_reset", weight 1;
    /// Cuts one replica off, in one direction or in both.
    Isolation = "isolation", weight 3;
    /// Cuts a random set of directed links, so that reachability is not transitive.
    LinkCuts = "link_cuts", weight 3;
    /// Splits the cluster at random, in one direction or in both.
    Partition = "partition", weight 3;
    FlappingPartition = "flapping_partition", weight 1;
    /// Delays all messages across a random split, and then delivers them.
    Stall = "stall", weight 2;
    RegionCut = "region_cut", weight 2;
    AllRegionsCut = "all_regions_cut", weight 1;
    /// Splits a region so that both halves span two failure groups, and accept writes.
    RegionSplit = "region_split", weight 2;

    Pause = "pause", weight 2;
    /// Some replicas join only urgent sections, as behind a long backlog.
    BulkBacklog = "bulk_backlog", weight 6;
    /// The monotonic clock jumps forward.
    ClockJump = "clock_jump", weight 1;
    ClockDrift = "clock_drift", weight 1;
    /// Restarts a replica with a wall clock that is far ahead or behind.
    WallClockJump = "wall_clock_jump", weight 1;
    Kill = "kill", weight 3;
    /// Restarts a replica at once, and delivers its last messages again to the new process.
    DuplicatesAfterRestart = "duplicates_after_restart", weight 2;
    CrashLoop = "crash_loop", weight 1;
    /// A random subset of the machines loses power.
    PowerLoss = "power_loss", weight 2;
    /// All machines of a region, or of the cluster, lose power.
    TotalPowerLoss = "total_power_loss", weight 2;
    /// Stops or isolates a replica right after one of its next control or broadcast messages.
    FailureAfterSend = "failure_after_send", weight 3;
    /// Stops or isolates the source of a fetch or of a state delta.
    RepairSourceFailure = "repair_source_failure", weight 2;
    GracefulShutdown = "graceful_shutdown", weight 1;

    SlowDisk = "slow_disk", weight 2;
    SyncFailure = "sync_failure", weight 1;
    FullDisk = "full_disk", weight 1;
    BitFlip = "bit_flip", weight 1;
    /// Restarts a replica from an earlier copy of its disk.
    DiskRollback = "disk_rollback", weight 2;
    DiskWipe = "disk_wipe", weight 2;
    /// Deletes every file of a running replica, and restarts it later.
    DeletedDataDirectory = "deleted_data_directory", weight 1;

    /// A log segment or the checkpoint of another replica is in the data directory.
    FileOfOtherReplica = "file_of_other_replica", weight 1;
    /// One is left in the data directory of a new cluster.
    FileOfOtherCluster = "file_of_other_cluster", weight 1;
    EditedGenesis = "edited_genesis", weight 1;
}

/// The faults that only the schedules with datagrams have.
pub const DATAGRAM_FAULT_KINDS: &[(FaultKind, u32)] = &[
    (FaultKind::PacketLoss, 1),
    (FaultKind::DatagramReordering, 1),
    (FaultKind::NarrowLink, 3),
    (FaultKind::SiteLinkCut, 2),
];

impl FaultKind {
    pub fn is_disk_loss(self) -> bool {
        matches!(
            self,
            FaultKind::BitFlip | FaultKind::DiskRollback | FaultKind::DiskWipe | FaultKind::DeletedDataDirectory
        )
    }
}
