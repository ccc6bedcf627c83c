//! Converts the epoch of an entry to its stamp in a checkpoint.

use crate::Epoch;
use crate::codec::chunk::Stamp;

/// Covers about six hours of a store that is updated continuously.
const MAX_TABLE_LENGTH: Epoch = 1 << 16;

pub struct StampTable {
    /// The first epoch of each stamp above the lowest, in ascending order.
    first_epochs: Vec<Epoch>,
    /// The stamps of the epochs from `table_start` up to the last of `first_epochs`. A binary search for each entry
    /// would take a third of a checkpoint's scan.
    stamps: Vec<Stamp>,
    table_start: Epoch,
}

fn search_stamp(first_epochs: &[Epoch], epoch: Epoch) -> Stamp {
    Stamp::MIN.saturating_add(first_epochs.partition_point(|&first| first <= epoch) as u8)
}

impl StampTable {
    pub fn new(first_epochs: Vec<Epoch>) -> StampTable {
        let last_epoch = first_epochs.last().copied().unwrap_or(0);
        let (table_start, mut stamps) = (last_epoch.saturating_sub(MAX_TABLE_LENGTH), Vec::new());
        for (index, &first_epoch) in first_epochs.iter().enumerate() {
            stamps.resize(first_epoch.saturating_sub(table_start) as usize, Stamp::MIN.saturating_add(index as u8));
        }
        stamps.push(search_stamp(&first_epochs, last_epoch));
        StampTable { first_epochs, stamps, table_start }
    }

    #[inline(always)]
    pub fn get_stamp(&self, epoch: Epoch) -> Stamp {
        match epoch.checked_sub(self.table_start) {
            Some(offset) => self.stamps[(offset as usize).min(self.stamps.len() - 1)],
            None => search_stamp(&self.first_epochs, epoch),
        }
    }

    /// Returns the first epoch of each stamp above the lowest, up to `stamp`.
    pub fn list_first_epochs(&self, stamp: Stamp) -> &[Epoch] {
        &self.first_epochs[..usize::from(stamp.get() - Stamp::MIN.get())]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_agrees_with_the_binary_search() {
        let late_epoch = 2 * MAX_TABLE_LENGTH;
        for first_epochs in [vec![], vec![0], vec![2, 3, 3, 300], vec![5, MAX_TABLE_LENGTH, late_epoch - 1, late_epoch]]
        {
            let table = StampTable::new(first_epochs.clone());
            for epoch in (0..late_epoch + 2).chain([Epoch::MAX]) {
                assert_eq!(table.get_stamp(epoch), search_stamp(&first_epochs, epoch), "{epoch} in {first_epochs:?}");
            }
        }
    }
}
