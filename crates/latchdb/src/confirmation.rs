//! Confirmation of irreversible commands.

use std::io::IsTerminal;

use anyhow::ensure;

/// Prints `warning`, and fails unless the operator types `expected`.
pub fn require_confirmation(warning: &str, expected: &str) -> anyhow::Result<()> {
    ensure!(std::io::stdin().is_terminal(), "{warning}: pass --yes to confirm");
    eprint!("warning: {warning}.\nType {expected:?} to confirm: ");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(answer.trim() == expected, "the confirmation {answer:?} does not match; nothing was changed");
    Ok(())
}
