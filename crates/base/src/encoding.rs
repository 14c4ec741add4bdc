//! The encoding of Shoal's own messages and files.

use std::fmt;
use std::marker::PhantomData;

use postcard::ser_flavors::Flavor;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

#[derive(Debug, thiserror::Error)]
#[error("undecodable bytes: {0}")]
pub struct Undecodable(#[from] postcard::Error);

/// Enum variants are numbered by position, so new ones go at the end.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types always encode")
}

pub fn encode_onto<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Onto(bytes)).expect("our own types always encode");
}

/// Postcard's own writers call `memcpy` for each number, which costs more than encoding it.
struct Onto<'a>(&'a mut Vec<u8>);

impl Flavor for Onto<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..=10 => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Takes one value off the front of `bytes`.
pub fn decode_next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Undecodable> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(value)
}

/// For a field that was added at the very end of a frame: one that is older ends just before it. Only then is it the
/// default. Bytes that are there must decode.
pub fn or_default<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(from: D) -> Result<T, D::Error> {
    struct Last<T>(PhantomData<T>);

    impl<'a, T: Deserialize<'a> + Default> Visitor<'a> for Last<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a field, or the end")
        }

        fn visit_seq<A: SeqAccess<'a>>(self, mut one: A) -> Result<T, A::Error> {
            // Postcard withholds the size of a sequence that has more elements than there are bytes left.
            match one.size_hint() {
                None => Ok(T::default()),
                Some(_) => one.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self)),
            }
        }
    }

    from.deserialize_tuple(1, Last(PhantomData))
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Undecodable> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Declares what is stored or sent of a type that also has live state: these fields, in this order. The type itself may then
/// change freely. Its other fields are named after `without`, and begin with their defaults.
#[macro_export]
macro_rules! stored_form {
    (struct $live:ident { $($(#[$how:meta])* $field:ident: $kind:ty,)+ } without $($other:ident),+) => {
        impl serde::Serialize for $live {
            fn serialize<S: serde::Serializer>(&self, to: S) -> std::result::Result<S::Ok, S::Error> {
                #[derive(serde::Serialize)]
                struct $live<'a> {
                    $($field: &'a $kind,)+
                }
                serde::Serialize::serialize(&$live { $($field: &self.$field,)+ }, to)
            }
        }

        impl<'de> serde::Deserialize<'de> for $live {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> std::result::Result<Self, D::Error> {
                #[derive(serde::Deserialize)]
                struct $live {
                    $($(#[$how])* $field: $kind,)+
                }
                let $live { $($field,)+ } = serde::Deserialize::deserialize(from)?;
                Ok(Self { $($field,)+ $($other: Default::default(),)+ })
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A new version of a library must not change them.
    #[test]
    fn the_types_of_other_crates_keep_their_bytes() {
        use std::net::SocketAddr;
        use std::time::Duration;

        assert_eq!(
            encode(&(300_u64, -2_i32, 200_u8, true, Some("a"), 3..4_u32)),
            [172, 2, 3, 200, 1, 1, 1, b'a', 3, 4]
        );
        assert_eq!(
            encode(&(Duration::new(1, 2), bytes::Bytes::from("a"), vec![5_u16])),
            [1, 2, 1, b'a', 1, 5]
        );
        assert_eq!(encode(&SocketAddr::from(([10, 0, 0, 1], 7))), [0, 10, 0, 0, 1, 7]);
        assert_eq!(encode(&uuid::Uuid::from_bytes([16; 16])), [16; 17]);
    }

    #[test]
    fn a_last_field_is_the_default_only_if_none_of_it_is_there() {
        #[derive(Deserialize)]
        struct Grown(u8, #[serde(deserialize_with = "or_default")] Option<u8>);

        let read = |bytes: &[u8]| decode(bytes).ok().map(|Grown(first, last)| (first, last));
        assert_eq!(read(&[5]), Some((5, None)));
        assert_eq!(read(&[5, 1, 6]), Some((5, Some(6))));
        assert_eq!(read(&[5, 1]), None, "cut short");
        assert_eq!(read(&[5, 2, 6]), None, "no option");
    }
}
