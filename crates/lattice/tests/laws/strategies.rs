//! Random types, and random updates that are valid for them. Small domains make updates collide.

use latchdb_lattice::{Field, LatticeType, MAX_TOTAL, Threshold, Update, Value};
use proptest::prelude::*;

/// The random choices of one update, which a type turns into a path and an operation.
#[derive(Clone, Debug)]
pub struct Seed {
    members: [Vec<u8>; 3],
    selector: u8,
    event_hash: u64,
    amount: u64,
    score: i64,
}

impl Seed {
    pub fn build_path<'a>(&'a self, mut lattice_type: &'a LatticeType) -> (Vec<&'a [u8]>, &'a LatticeType) {
        let mut path = Vec::new();
        loop {
            let (segment, child) = match lattice_type {
                LatticeType::Map(element) => (self.members[path.len() % 2].as_slice(), &**element),
                LatticeType::Record(fields) => {
                    let field = &fields[usize::from(self.selector >> path.len()) % fields.len()];
                    (field.name.as_bytes(), &field.lattice_type)
                }
                leaf => return (path, leaf),
            };
            path.push(segment);
            lattice_type = child;
        }
    }

    pub fn build_update<'a>(&'a self, lattice_type: &'a LatticeType) -> (Vec<&'a [u8]>, Update<'a>) {
        let (path, leaf) = self.build_path(lattice_type);
        let Seed { members: [.., ref member], selector, event_hash, amount, score } = *self;
        let update = match leaf {
            LatticeType::Max => Update::Max(score),
            LatticeType::Min => Update::Min(score),
            LatticeType::Counter => Update::Increment { column: selector % 32, amount },
            LatticeType::Tally { .. } => Update::Tally { event_hash, amount },
            LatticeType::Set => Update::Add { member },
            LatticeType::Top { .. } => Update::Score { member, score },
            LatticeType::Slots { slot_count } => {
                Update::Fill { index: u32::from(selector) % slot_count, value: member, timestamp: score as u64 }
            }
            LatticeType::Map(_) | LatticeType::Record(_) => unreachable!("build_path returns a leaf"),
        };
        (path, update)
    }

    pub fn list_thresholds(&self) -> Vec<Threshold<'_>> {
        let bounds = [Threshold::AtLeast(self.score), Threshold::AtMost(self.score)];
        self.members.iter().map(|member| Threshold::Contains(member)).chain(bounds).collect()
    }
}

/// With `is_wide`, the domains are large enough to split trie leaves, and almost every amount is 1.
fn generate_seed(is_wide: bool) -> impl Strategy<Value = Seed> {
    let (domain, unit_weight) = if is_wide { (1000u64, 2000) } else { (5, 12) };
    let generate_member = move || {
        (0..domain, prop::bool::weighted(0.2))
            .prop_map(|(number, is_long)| number.to_string().repeat(if is_long { 23 } else { 1 }).into_bytes())
    };
    let members = [generate_member(), generate_member(), generate_member()];
    // Unmixed hashes share their leading bits, which drives the trie to its greatest depth.
    let event_hash = prop_oneof![0..domain, (0..domain).prop_map(|id| id.wrapping_mul(0x9e37_79b9_7f4a_7c15))];
    // A tally changes its representation at an amount of 2^16 and at a total of 2^32.
    let boundary_amount = prop_oneof![65_534..65_538u64, (1u64 << 31) - 2..(1 << 31) + 2];
    let amount =
        prop_oneof![unit_weight => Just(1), 8 => 0..5u64, 2 => boundary_amount, 1 => MAX_TOTAL / 2..=MAX_TOTAL];
    let score = prop_oneof![20 => -3..8i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX), 2 => any::<i64>()];
    (members, any::<u8>(), event_hash, amount, score).prop_map(|(members, selector, event_hash, amount, score)| Seed {
        members,
        selector,
        event_hash,
        amount,
        score,
    })
}

pub fn generate_history() -> impl Strategy<Value = Vec<Seed>> {
    prop_oneof![
        8 => prop::collection::vec(generate_seed(false), 0..12),
        1 => prop::collection::vec(generate_seed(true), 100..500),
    ]
}

pub fn generate_composed_type() -> impl Strategy<Value = LatticeType> {
    let names = ["max", "min", "counter", "tally", "tally(4)", "set", "top(3)"];
    let leaf = prop::sample::select(names.map(|name| name.parse::<LatticeType>().unwrap()).to_vec());
    leaf.prop_recursive(5, 16, 3, |inner| {
        let create_field = |(index, lattice_type)| Field { name: format!("f{index}"), lattice_type };
        prop_oneof![
            inner.clone().prop_map(|element| LatticeType::Map(Box::new(element))),
            prop::collection::vec(inner, 1..4)
                .prop_map(move |types| LatticeType::Record(types.into_iter().enumerate().map(create_field).collect())),
        ]
    })
}

pub fn build_value<'a>(lattice_type: &LatticeType, history: impl IntoIterator<Item = &'a Seed>) -> Value {
    let mut value = Value::Bottom;
    for seed in history {
        let (path, update) = seed.build_update(lattice_type);
        value.apply_update(lattice_type, path, &update).unwrap();
    }
    value
}
