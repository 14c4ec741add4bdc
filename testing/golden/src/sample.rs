//! A deserializer that invents what it is asked for, and notes the bytes that would have said the same.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::value::{Error, UsizeDeserializer};
use serde::de::{DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor};
use shoal_base::{LeaderEpoch, NewBatch, crc32c, encode_onto};

/// The variant to take of each enum, where that is not the first.
pub type Choices = BTreeMap<&'static str, usize>;
type Names = &'static [&'static str];
type Result<T> = std::result::Result<T, Error>;

#[derive(Default)]
pub struct Sample {
    choices: Choices,
    /// Follows from the name of the innermost field or variant, and from the place within it.
    seed: u32,
    /// The types that have been begun and not finished.
    within: Vec<&'static str>,
    pub bytes: Vec<u8>,
    /// The bytes of each named type, by its short name and its full one.
    pub parts: Vec<((String, &'static str), Vec<u8>)>,
    pub enums: Vec<(&'static str, Names)>,
}

/// A type's crate and name, so that a move between modules changes nothing.
pub fn short_name(full: &str) -> String {
    let path = full.trim_start_matches('<').rsplit_once(">::").map_or(full, |(_, local)| local);
    let name = path.split('<').next().and_then(|path| path.rsplit("::").next());
    let home = full.trim_start_matches('<').trim_start_matches("shoal_").split("::").next();
    format!("{}::{}", home.unwrap_or_default(), name.unwrap_or_default())
}

impl Sample {
    pub fn new(choices: Choices) -> Self {
        Self { choices, ..Self::default() }
    }

    fn put<T: Serialize>(&mut self, value: T) -> T {
        encode_onto(&mut self.bytes, &value);
        value
    }

    /// Lists and options have one element, except in a type that contains itself.
    fn elements(&self) -> usize {
        usize::from(self.within.split_last().is_none_or(|(last, outer)| !outer.contains(last)))
    }

    fn part<T>(&mut self, variant: Option<&str>, make: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let (full, start) = (type_name::<T>(), self.bytes.len());
        self.within.push(full);
        let value = make(self)?;
        self.within.pop();
        let name = short_name(full) + &variant.map_or(String::new(), |variant| format!("::{variant}"));
        self.parts.push(((name, full), self.bytes[start..].to_vec()));
        Ok(value)
    }

    fn fields(&mut self, count: usize, names: Names) -> Fields<'_> {
        Fields { seed: self.seed, sample: self, places: 0..count, names }
    }
}

/// Each number has all of its type's width, up to 30 bits, which any count of nanoseconds can take too. None is zero.
macro_rules! numbers {
    ($($ask:ident $visit:ident $kind:ty),+) => {$(
        fn $ask<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.put((self.seed % 1_000_000_000 | 1) as $kind))
        }
    )+};
}

impl Deserializer<'static> for &mut Sample {
    type Error = Error;

    numbers!(
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128, deserialize_i8 visit_i8 i8,
        deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64,
        deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64
    );

    serde::forward_to_deserialize_any!(<V: Visitor<'static>> char identifier ignored_any);

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value> {
        unimplemented!("no sample can be made of {}", type_name::<V::Value>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bool(self.put(self.seed % 2 == 1))
    }

    fn deserialize_str<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_str(self.put(format!("{:x}", self.seed >> 20)).leak())
    }

    fn deserialize_string<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_str(visitor)
    }

    /// Borrowed bytes are checked as a batch. All others are as long as a UUID.
    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        let is_batch = type_name::<V::Value>() == type_name::<&[u8]>();
        let bytes = if is_batch {
            NewBatch::empty().place(0, LeaderEpoch(0)).to_vec()
        } else {
            self.seed.to_le_bytes().repeat(4)
        };
        visitor.visit_borrowed_bytes(self.put(bytes).leak())
    }

    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        if self.put(self.elements() > 0) { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(self, _: &str, visitor: V) -> Result<V::Value> {
        self.part(None, |sample| visitor.visit_newtype_struct(sample))
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        let count = self.put(self.elements());
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        let count = self.put(self.elements());
        visitor.visit_map(self.fields(2 * count, &[]))
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, count: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self.fields(count, &[]))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.part(None, |sample| sample.deserialize_tuple(count, visitor))
    }

    fn deserialize_struct<V: Visitor<'static>>(self, _: &str, names: Names, visitor: V) -> Result<V::Value> {
        self.part(None, |sample| sample.struct_variant(names, visitor))
    }

    fn deserialize_enum<V: Visitor<'static>>(self, _: &str, names: Names, visitor: V) -> Result<V::Value> {
        let full = type_name::<V::Value>();
        let number = self.choices.get(full).copied().filter(|_| !self.within.contains(&full)).unwrap_or(0);
        self.enums.push((full, names));
        self.seed = crc32c(names[number].as_bytes());
        self.part(Some(names[number]), |sample| visitor.visit_enum(Variant(sample.put(number), sample)))
    }
}

struct Fields<'a> {
    sample: &'a mut Sample,
    seed: u32,
    places: std::ops::Range<usize>,
    names: Names,
}

impl SeqAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(&mut self, element: T) -> Result<Option<T::Value>> {
        let Some(place) = self.places.next() else { return Ok(None) };
        let name =
            self.names.get(place).map_or_else(|| format!("{} {place}", self.seed), ToString::to_string);
        self.sample.seed = crc32c(name.as_bytes());
        element.deserialize(&mut *self.sample).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.places.len())
    }
}

impl MapAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'static>>(&mut self, key: K) -> Result<Option<K::Value>> {
        self.next_element_seed(key)
    }

    fn next_value_seed<V: DeserializeSeed<'static>>(&mut self, value: V) -> Result<V::Value> {
        Ok(self.next_element_seed(value)?.expect("each key has a value"))
    }
}

struct Variant<'a>(usize, &'a mut Sample);

impl<'a> EnumAccess<'static> for Variant<'a> {
    type Error = Error;
    type Variant = &'a mut Sample;

    fn variant_seed<V: DeserializeSeed<'static>>(self, name: V) -> Result<(V::Value, Self::Variant)> {
        Ok((name.deserialize(UsizeDeserializer::new(self.0))?, self.1))
    }
}

impl VariantAccess<'static> for &mut Sample {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, content: T) -> Result<T::Value> {
        content.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'static>>(self, count: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(self, names: Names, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self.fields(names.len(), names))
    }
}
