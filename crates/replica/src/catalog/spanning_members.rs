//! The rules for new members with `spanning = true`. Such a member's failure group is the region in which it stands.

use std::collections::BTreeSet;

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::MemberDefinition;

/// Checks the spanning members among `added`, which join the `current` members of a cluster in `wire_version`.
pub(crate) fn check_spanning_members<'a>(
    current: impl Iterator<Item = &'a MemberDefinition>,
    added: &'a [MemberDefinition],
) -> Result<(), String> {
    let is_spanning = |member: &&MemberDefinition| member.region == SPANNING_REGION_NAME;
    let (spanning, ordinary): (Vec<_>, Vec<_>) = current.chain(added).partition(is_spanning);
    let sites = BTreeSet::from_iter(spanning.iter().map(|member| &member.failure_group));
    let is_first_addition = spanning.len() == added.iter().filter(is_spanning).count();
    for MemberDefinition { name, failure_group: site, .. } in added.iter().filter(is_spanning) {
        let reason = if ordinary.iter().all(|member| member.region != *site) {
            format!("its region {site:?} has no replica without that setting")
        } else if is_first_addition && sites.len() < 3 {
            format!("only the regions {sites:?} have such a replica: expected at least 3")
        } else {
            continue;
        };
        return Err(format!("replica {name:?} has spanning = true, but {reason}"));
    }
    Ok(())
}
