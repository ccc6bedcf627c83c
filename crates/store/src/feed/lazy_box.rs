//! A value that takes one word until it is changed. Retired triggers and groups keep only that.

use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;

use super::acknowledgements::Acknowledgements;
use super::events::Events;

pub trait SharedDefault: Default + 'static {
    fn get_default() -> &'static Self;
}

macro_rules! implement_shared_default {
    ($($type:ty),*) => {$(
        impl SharedDefault for $type {
            fn get_default() -> &'static $type {
                static DEFAULT: LazyLock<$type> = LazyLock::new(<$type>::default);
                &DEFAULT
            }
        }
    )*};
}

implement_shared_default!(Events, Acknowledgements);

#[derive(Default)]
pub struct LazyBox<T>(Option<Box<T>>);

impl<T: Default> LazyBox<T> {
    pub fn take_value(&mut self) -> T {
        *self.0.take().unwrap_or_default()
    }
}

impl<T: SharedDefault> Deref for LazyBox<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or_else(|| T::get_default())
    }
}

impl<T: SharedDefault> DerefMut for LazyBox<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_default()
    }
}
