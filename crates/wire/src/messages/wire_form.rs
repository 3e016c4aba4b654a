//! Conversions between an internal type and its wire type, by the names of fields and variants.
//!
//! The wire type alone decides the bytes. A field or variant that only one side has does not compile.

use std::time::Duration;

use bytes::Bytes;
use trackmesh_types::{Alarm, Cycle, EpochId, FixedPoint, GeoPoint, Instant, NodeId, TrackId};

pub trait WireForm: Sized {
    type Wire;

    fn to_wire(&self) -> Self::Wire;
    fn from_wire(wire: Self::Wire) -> Self;
}

/// Implements [`WireForm`]. The fields after `without` are not sent, and get their default values.
#[macro_export]
macro_rules! impl_wire_form {
    (newtype $own:ty => $wire:path) => {
        impl $crate::messages::wire_form::WireForm for $own {
            type Wire = $wire;

            fn to_wire(&self) -> $wire {
                $wire($crate::messages::wire_form::WireForm::to_wire(&self.0))
            }

            fn from_wire(wire: $wire) -> Self {
                Self($crate::messages::wire_form::WireForm::from_wire(wire.0))
            }
        }
    };
    (struct $own:ty => $wire:ty { $($field:ident),* $(,)? } $(without $($local:ident),*)?) => {
        impl $crate::messages::wire_form::WireForm for $own {
            type Wire = $wire;

            fn to_wire(&self) -> $wire {
                Self::Wire { $($field: $crate::messages::wire_form::WireForm::to_wire(&self.$field)),* }
            }

            fn from_wire(wire: $wire) -> Self {
                Self {
                    $($field: $crate::messages::wire_form::WireForm::from_wire(wire.$field),)*
                    $($($local: Default::default(),)*)?
                }
            }
        }
    };
    (enum $own:ty => $wire:ty {
        $($variant:ident $(($($item:ident),*))? $({ $($field:ident),* })?),* $(,)?
    }) => {
        impl $crate::messages::wire_form::WireForm for $own {
            type Wire = $wire;

            fn to_wire(&self) -> $wire {
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field),* })? => Self::Wire::$variant
                        $(($($crate::messages::wire_form::WireForm::to_wire($item)),*))?
                        $({ $($field: $crate::messages::wire_form::WireForm::to_wire($field)),* })?,)*
                }
            }

            fn from_wire(wire: $wire) -> Self {
                match wire {
                    $(Self::Wire::$variant $(($($item),*))? $({ $($field),* })? => Self::$variant
                        $(($($crate::messages::wire_form::WireForm::from_wire($item)),*))?
                        $({ $($field: $crate::messages::wire_form::WireForm::from_wire($field)),* })?,)*
                }
            }
        }
    };
}

macro_rules! impl_identity {
    ($($name:ty),*) => {$(
        impl WireForm for $name {
            type Wire = Self;

            fn to_wire(&self) -> Self {
                self.clone()
            }

            fn from_wire(wire: Self) -> Self {
                wire
            }
        }
    )*};
}

impl_identity!(bool, u8, u16, u32, u64, i16, i32, i64, String, Bytes, Duration);
impl_identity!(Alarm, Cycle, EpochId, FixedPoint, GeoPoint, Instant, NodeId, TrackId);

impl WireForm for usize {
    type Wire = u64;

    fn to_wire(&self) -> u64 {
        *self as u64
    }

    fn from_wire(wire: u64) -> Self {
        wire.try_into().unwrap_or(Self::MAX)
    }
}

impl<T: WireForm> WireForm for Option<T> {
    type Wire = Option<T::Wire>;

    fn to_wire(&self) -> Self::Wire {
        self.as_ref().map(T::to_wire)
    }

    fn from_wire(wire: Self::Wire) -> Self {
        wire.map(T::from_wire)
    }
}

impl<T: WireForm, E: WireForm> WireForm for Result<T, E> {
    type Wire = Result<T::Wire, E::Wire>;

    fn to_wire(&self) -> Self::Wire {
        self.as_ref().map(T::to_wire).map_err(E::to_wire)
    }

    fn from_wire(wire: Self::Wire) -> Self {
        wire.map(T::from_wire).map_err(E::from_wire)
    }
}

impl<T: WireForm> WireForm for Box<T> {
    type Wire = Box<T::Wire>;

    fn to_wire(&self) -> Self::Wire {
        Box::new(T::to_wire(self))
    }

    fn from_wire(wire: Self::Wire) -> Self {
        Box::new(T::from_wire(*wire))
    }
}

impl<T: WireForm> WireForm for Vec<T> {
    type Wire = Vec<T::Wire>;

    fn to_wire(&self) -> Self::Wire {
        self.iter().map(T::to_wire).collect()
    }

    fn from_wire(wire: Self::Wire) -> Self {
        wire.into_iter().map(T::from_wire).collect()
    }
}

impl<T: WireForm, const LENGTH: usize> WireForm for [T; LENGTH] {
    type Wire = [T::Wire; LENGTH];

    fn to_wire(&self) -> Self::Wire {
        self.each_ref().map(T::to_wire)
    }

    fn from_wire(wire: Self::Wire) -> Self {
        wire.map(T::from_wire)
    }
}

impl<A: WireForm, B: WireForm> WireForm for (A, B) {
    type Wire = (A::Wire, B::Wire);

    fn to_wire(&self) -> Self::Wire {
        (self.0.to_wire(), self.1.to_wire())
    }

    fn from_wire(wire: Self::Wire) -> Self {
        (A::from_wire(wire.0), B::from_wire(wire.1))
    }
}
