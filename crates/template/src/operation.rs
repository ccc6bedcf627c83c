//! Selects the idempotent operation of a lattice type, and parses its arguments.

use std::str::FromStr;

use anyhow::{Context, anyhow, bail, ensure};
use latchdb_command::{Operation, quote_bytes};
use latchdb_lattice::LatticeType;

/// The fields of an update that depend on its type. Each is taken by the type that needs it, and none may remain.
#[derive(Clone, Copy, Debug, Default)]
pub struct OperationFields<'a> {
    pub member: Option<&'a [u8]>,
    pub index: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub event_id: Option<&'a [u8]>,
}

fn take_field<'a>(name: &str, field: &mut Option<&'a [u8]>) -> anyhow::Result<&'a [u8]> {
    field.take().with_context(|| format!("{name} is missing"))
}

fn take_number<T: FromStr>(name: &str, field: &mut Option<&[u8]>, expected: &str) -> anyhow::Result<T> {
    let text = String::from_utf8_lossy(take_field(name, field)?);
    text.trim().parse().map_err(|_| anyhow!("{name} is {text:?}: expected {expected} in plain digits"))
}

impl<'a> OperationFields<'a> {
    /// Returns the operation for a value of `leaf_type`. `key` is only used in errors.
    pub fn build_operation(mut self, key: &[u8], leaf_type: &LatticeType) -> anyhow::Result<Operation<'a>> {
        let operation = match leaf_type {
            LatticeType::Tally { .. } => Operation::Tally {
                amount: take_number("value", &mut self.value, "a non-negative integer")?,
                event_id: take_field("event_id", &mut self.event_id)?,
            },
            LatticeType::Max => Operation::Max(self.take_score()?),
            LatticeType::Min => Operation::Min(self.take_score()?),
            LatticeType::Set => Operation::Add { member: take_field("member", &mut self.member)? },
            LatticeType::Top { .. } => {
                Operation::Score { member: take_field("member", &mut self.member)?, score: self.take_score()? }
            }
            LatticeType::Slots { slot_count } => {
                let index = take_number("index", &mut self.index, "a non-negative integer")?;
                ensure!(index < *slot_count, "index is {index}: expected less than {slot_count}");
                Operation::Fill { index, value: take_field("value", &mut self.value)? }
            }
            LatticeType::Counter => bail!(
                "key {} is a counter, to which a repeated import or message would add twice: use a keyspace of type \
                 tally",
                quote_bytes(key)
            ),
            LatticeType::Map(_) | LatticeType::Record(_) => {
                bail!("key {} has type {leaf_type} at this path: extend path to a value inside it", quote_bytes(key))
            }
        };
        let fields =
            [("member", self.member), ("index", self.index), ("value", self.value), ("event_id", self.event_id)];
        if let Some((name, _)) = fields.into_iter().find(|field| field.1.is_some()) {
            bail!("{name} is set, but type {leaf_type} has none");
        }
        Ok(operation)
    }

    fn take_score(&mut self) -> anyhow::Result<i64> {
        take_number("value", &mut self.value, "a 64-bit integer")
    }
}
