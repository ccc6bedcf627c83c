//! The file that keeps a replica from starting again once it has learned of its removal.

use std::io;

use latchdb_disk::{FileSystem, write_small_file};

use crate::persistence::identity::read_value;
use crate::wire::encoding::encode_value;

const FILE_NAME: &str = "removed";

/// Records that the member named `informant` has reported the removal of this replica.
pub fn write_removal_marker(directory: &dyn FileSystem, informant: &str) -> io::Result<()> {
    write_small_file(directory, FILE_NAME, &encode_value(&informant))
}

/// Returns the informant, if this replica has learned of its removal. After damage it learns of it again.
pub(crate) fn read_removal_marker(directory: &dyn FileSystem) -> io::Result<Option<String>> {
    read_value(directory, FILE_NAME)
}

/// Explains why the replica `name` does not run.
pub fn describe_removal(name: &str, informant: &str) -> String {
    format!(
        "replica {name:?} has been removed from the cluster, according to {informant}, and can never rejoin. To use \
         this machine again, run `latchdb replica add` with a new name"
    )
}
