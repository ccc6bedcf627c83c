//! Lets replicas of two releases run in one cluster.
//!
//! An executable supports a range of wire versions. It sends the **active** one: the last that its catalog has activated,
//! or its oldest if that is higher. Every message names its version, and is handled only once the receiver has the
//! sender's catalog. So nothing of a new version reaches the state or the disk of a replica before the activation does,
//! and a replica that learns of an activation beyond its range stops there.

use std::fmt;

use serde::Deserialize;

use crate::catalog::genesis::StartError;

/// An inclusive range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct WireVersions {
    pub oldest: u16,
    pub newest: u16,
}

impl WireVersions {
    /// The versions of this release. `docs/compatibility.md` says when they change.
    pub const SUPPORTED: WireVersions = WireVersions { oldest: 7, newest: 8 };
    /// The version of a catalog without an activation, which releases 0.1.0 and 0.2.0 create.
    pub(crate) const UNACTIVATED: u16 = 4;

    pub fn has_common_version(self, other: WireVersions) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }

    /// Fails if a replica with this range cannot run in a cluster that has activated `version`.
    pub(crate) fn check_activation(self, version: u16) -> Result<(), StartError> {
        match version <= self.newest {
            true => Ok(()),
            false => Err(StartError::Outdated { activated_version: version, supported: self }),
        }
    }
}

impl fmt::Display for WireVersions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            WireVersions { oldest, newest } if oldest == newest => write!(formatter, "wire version {newest}"),
            WireVersions { oldest, newest } => write!(formatter, "wire versions {oldest} to {newest}"),
        }
    }
}

/// Converts a message body between the newest real version and the test version `version`, in either direction. Every
/// byte after the tag differs, so a body that is decoded in the wrong version is never read correctly.
#[cfg(feature = "test-wire-versions")]
pub(crate) fn convert_test_body(version: u16, body: &mut [u8]) {
    let mask = (version.saturating_sub(WireVersions::SUPPORTED.newest) as u8).wrapping_neg();
    body.iter_mut().skip(1).for_each(|byte| *byte ^= mask);
}
