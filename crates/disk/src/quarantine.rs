//! Keeps damaged files, and the files that depend on them, under names that no start reads: `quarantine.NUMBER.NAME`.
//!
//! The file `log_id` is quarantined before any other evidence of damage is erased, and a start writes the new one last.
//! A process that fails in between therefore leaves a directory that the next start still finds damaged.

use std::io;

use crate::FileSystem;

/// The small file that identifies the log. It exists only while no damage has been found since it was written.
pub const LOG_ID_FILE: &str = "log_id";

const PREFIX: &str = "quarantine.";

fn format_name(number: u64, name: &str) -> String {
    format!("{PREFIX}{number}.{name}")
}

fn parse_number(quarantined_name: &str) -> Option<u64> {
    quarantined_name.strip_prefix(PREFIX)?.split_once('.')?.0.parse().ok()
}

pub fn list_quarantined_files(file_system: &dyn FileSystem) -> io::Result<Vec<String>> {
    Ok(file_system.list_files()?.into_iter().filter(|name| parse_number(name).is_some()).collect())
}

/// Returns an unused name for the file `name`. Each `log_id` starts a new number, which the following files share.
fn allocate_name(file_system: &dyn FileSystem, name: &str) -> io::Result<String> {
    let names = list_quarantined_files(file_system)?;
    let last_number = names.iter().filter_map(|name| parse_number(name)).max().unwrap_or(0);
    let is_new_number = name == LOG_ID_FILE || names.contains(&format_name(last_number, name));
    Ok(format_name(last_number.saturating_add(is_new_number.into()), name))
}

fn move_file(file_system: &dyn FileSystem, name: &str) -> io::Result<()> {
    if file_system.open_file(name)?.is_some() {
        file_system.rename_file(name, &allocate_name(file_system, name)?)?;
    }
    file_system.sync_directory()
}

/// Durably records that the directory has lost data.
pub fn invalidate_log_id(file_system: &dyn FileSystem) -> io::Result<()> {
    move_file(file_system, LOG_ID_FILE)
}

/// Durably quarantines the files whose names satisfy `is_selected`, after `log_id`.
pub fn quarantine_files(file_system: &dyn FileSystem, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
    invalidate_log_id(file_system)?;
    let names = file_system.list_files()?;
    names.iter().filter(|name| is_selected(name)).try_for_each(|name| move_file(file_system, name))
}

/// Like `quarantine_files`, but the file also keeps `name`, so that the caller can replace it atomically.
pub(crate) fn link_into_quarantine(file_system: &dyn FileSystem, name: &str) -> io::Result<()> {
    invalidate_log_id(file_system)?;
    file_system.link_file(name, &allocate_name(file_system, name)?)?;
    file_system.sync_directory()
}
