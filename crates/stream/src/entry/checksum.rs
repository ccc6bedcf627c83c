//! The end-to-end checksum of a batch, and the encoding of batches with and without one.
//!
//! Each file and each connection has checksums of its own, but those are computed anew from memory for every copy. Only the
//! origin computes this one, so it also reveals a change between two of those copies.

use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::{StreamId, Timestamp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Batch, Control, Descriptor};

impl Batch {
    /// Returns the CRC-32 of every other field, as `docs/storage-format.md` defines it.
    pub fn compute_checksum(&self) -> [u8; 4] {
        let Batch { stream, sequence, timestamp, watermark_lags, has_sealable_update, control, payload, checksum: _ } =
            self;
        let mut hasher = crc32fast::Hasher::new();
        let [global_lag, regional_lag] = *watermark_lags;
        let flags = u64::from(*has_sealable_update) | u64::from(control.is_some()) << 1;
        hash_words(&mut hasher, [stream.0, *sequence, *timestamp, global_lag, regional_lag, flags]);
        if let Some(Control { descriptor, admitted, retired }) = control.as_deref() {
            hash_words(&mut hasher, [descriptor.iter().len(), admitted.len(), retired.len()].map(|count| count as u64));
            for Descriptor { stream, generation, holders } in descriptor.iter().chain(admitted) {
                hash_words(&mut hasher, [stream.0, *generation]);
                holders
                    .iter()
                    .for_each(|holder| hash_words(&mut hasher, [holder.replica.0.into(), holder.incarnation]));
            }
            retired.iter().for_each(|stream| hash_words(&mut hasher, [stream.0]));
        }
        hasher.update(payload);
        hasher.finalize().to_le_bytes()
    }

    /// Whether this copy matches the checksum of its origin, or has none.
    pub fn is_intact(&self) -> bool {
        self.checksum.is_none_or(|checksum| checksum == self.compute_checksum())
    }
}

fn hash_words<const N: usize>(hasher: &mut crc32fast::Hasher, words: [u64; N]) {
    hasher.update(words.map(u64::to_le_bytes).as_flattened());
}

/// The type parameters let the encoder borrow what the decoder owns.
#[derive(Serialize, Deserialize)]
struct EncodedBatch<C, P> {
    stream: StreamId,
    sequence: u64,
    timestamp: Timestamp,
    watermark_lags: [u64; 2],
    has_sealable_update: bool,
    control: EncodedControl<C>,
    payload: P,
}

/// In postcard, the first two variants are the `Option<Control>` that wire version 5 has here.
#[derive(Serialize, Deserialize)]
enum EncodedControl<C> {
    None,
    Some(C),
    /// Since wire version 6.
    Checksummed([u8; 4], Option<C>),
}

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Batch { stream, sequence, timestamp, watermark_lags, has_sealable_update, ref payload, .. } = *self;
        let control = match (self.checksum, self.control.as_deref()) {
            (None, None) => EncodedControl::None,
            (None, Some(control)) => EncodedControl::Some(control),
            (Some(checksum), control) => EncodedControl::Checksummed(checksum, control),
        };
        EncodedBatch { stream, sequence, timestamp, watermark_lags, has_sealable_update, control, payload }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Batch, D::Error> {
        let EncodedBatch { stream, sequence, timestamp, watermark_lags, has_sealable_update, control, payload } =
            EncodedBatch::<Arc<Control>, Bytes>::deserialize(deserializer)?;
        let (checksum, control) = match control {
            EncodedControl::None => (None, None),
            EncodedControl::Some(control) => (None, Some(control)),
            EncodedControl::Checksummed(checksum, control) => (Some(checksum), control),
        };
        Ok(Batch { stream, sequence, timestamp, watermark_lags, has_sealable_update, control, payload, checksum })
    }
}
