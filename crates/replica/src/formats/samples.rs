//! Builds values of a serde type, with every variant of every enum that it contains.
//!
//! A scalar is a hash of the names of its fields, and has the full width of its type. An option is `Some`, and a
//! collection has one element. The encoding of some sample therefore changes if a field or a variant is added, removed,
//! moved or given another type. Appending a variant only adds samples.

use std::any::type_name;
use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::de::value::{Error, MapDeserializer, SeqDeserializer};
use serde::de::{DeserializeOwned, DeserializeSeed, EnumAccess, IntoDeserializer, VariantAccess, Visitor};
use serde::{Deserializer, forward_to_deserialize_any};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The name of the Rust type of an enum.
type EnumId = &'static str;

/// Returns each sample with a label: `root_label`, and the variants in it that are not the first of their enum.
pub(super) fn build_samples<T: DeserializeOwned>(root_label: &str) -> Vec<(String, T)> {
    let mut samples = Vec::new();
    let mut pending = vec![(root_label.to_owned(), BTreeMap::new())];
    while let Some((label, variant_indexes)) = pending.pop() {
        let selection = Selection { variant_indexes, unselected: RefCell::default() };
        let sample = T::deserialize(Generator { selection: &selection, hash: 0 });
        let Selection { mut variant_indexes, unselected } = selection;
        variant_indexes.extend(unselected.borrow().keys().map(|&id| (id, 0)));
        for (id, variants) in unselected.take() {
            for (index, variant) in variants.iter().enumerate().skip(1) {
                let mut variant_indexes = variant_indexes.clone();
                variant_indexes.insert(id, index);
                pending.push((format!("{label}/{variant}"), variant_indexes));
            }
        }
        let sample = sample.unwrap_or_else(|error| panic!("cannot build the sample {label}: {error}"));
        samples.push((label, sample));
    }
    samples
}

struct Selection {
    variant_indexes: BTreeMap<EnumId, usize>,
    /// The variants of the other enums in the sample, which get their first one.
    unselected: RefCell<BTreeMap<EnumId, &'static [&'static str]>>,
}

#[derive(Clone, Copy)]
struct Generator<'a> {
    selection: &'a Selection,
    /// The hash of the path to the next value.
    hash: u64,
}

impl Generator<'_> {
    fn enter_field(self, name: impl ToString) -> Self {
        Generator { hash: xxh3_64_with_seed(name.to_string().as_bytes(), self.hash), ..self }
    }

    fn visit_fields<'de, V: Visitor<'de>>(self, names: impl Iterator<Item: ToString>, visitor: V) -> Value<'de, V> {
        visitor.visit_seq(SeqDeserializer::new(names.map(|name| self.enter_field(name))))
    }
}

type Value<'de, V> = Result<<V as Visitor<'de>>::Value, Error>;
type Names = &'static [&'static str];

macro_rules! generate_integers {
    ($($method:ident $visit:ident $type:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Value<'de, V> {
            visitor.$visit(self.hash as $type | 1 << (<$type>::BITS - 1))
        }
    )*};
}

impl<'de> Deserializer<'de> for Generator<'_> {
    type Error = Error;

    generate_integers!(
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128, deserialize_i64 visit_i64 i64
    );
    forward_to_deserialize_any!(i8 i16 i32 i128 f32 f64 char str string bytes byte_buf unit unit_struct identifier ignored_any);

    /// Text and byte strings accept a string. Any other type needs a method of its own.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Value<'de, V> {
        visitor.visit_string(format!("{:02x}", self.hash as u8))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Value<'de, V> {
        visitor.visit_bool(self.hash & 1 == 1)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Value<'de, V> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Value<'de, V> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Value<'de, V> {
        self.visit_fields(0..1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Value<'de, V> {
        self.visit_fields(0..length, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Value<'de, V> {
        self.visit_fields(0..length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Value<'de, V> {
        visitor.visit_map(MapDeserializer::new([(self.enter_field("key"), self.enter_field("value"))].into_iter()))
    }

    /// Every field depends on the order of all of them, since two booleans may have equal values.
    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: Names, visitor: V) -> Value<'de, V> {
        self.enter_field(fields.join(",")).visit_fields(fields.iter(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: Names, visitor: V) -> Value<'de, V> {
        let id = type_name::<V::Value>();
        // An enum that appends variants to `Option` keeps the samples of that option.
        let skipped_count = usize::from(variants.starts_with(&["None", "Some"]));
        let variants = &variants[skipped_count..];
        let index = self.selection.variant_indexes.get(id).copied().unwrap_or_else(|| {
            self.selection.unselected.borrow_mut().insert(id, variants);
            0
        });
        let content = if index < skipped_count { self } else { self.enter_field(variants[index]) };
        visitor.visit_enum(Variant { index: skipped_count + index, content })
    }
}

impl IntoDeserializer<'_> for Generator<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

struct Variant<'a> {
    index: usize,
    content: Generator<'a>,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.index.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.content)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Value<'de, V> {
        self.content.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Value<'de, V> {
        self.content.deserialize_struct("", fields, visitor)
    }
}
