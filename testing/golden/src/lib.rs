//! Golden bytes for every type that is stored or sent, and for each of its variants. They lie in `bytes/`.
//!
//! Nobody writes a sample. A type's own decoder is asked what it wants next, and is given a value that follows from the
//! field's name. So the bytes change if fields change places, and they show what aliases and codecs written by hand hide from
//! `xtask/tests/layouts.txt`. `UPDATE_EXPECT=1 cargo xtask test golden_bytes` writes them down.

mod sample;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use serde::{Deserialize, Serialize};
use shoal_base::{crc32c, decode, encode};

use crate::sample::{Choices, Sample, short_name};

/// Adds a test that pins the bytes of these types, and of all that they contain, in the file of this name.
#[macro_export]
macro_rules! pin {
    ($file:literal: $($root:ty),+) => {
        #[test]
        fn golden_bytes() {
            $crate::Golden::default()$(.with::<$root>())+.compare_with($file);
        }
    };
}

/// The bytes of each type and variant, by its name.
#[derive(Default)]
pub struct Golden(BTreeMap<(String, &'static str), String>);

impl Golden {
    /// Takes samples until each variant of each enum within `T` has been in one.
    #[must_use]
    pub fn with<T: Serialize + Deserialize<'static>>(mut self) -> Self {
        let root = std::any::type_name::<T>();
        let (mut explored, mut rewritten) = (BTreeSet::new(), Vec::new());
        let mut wanted = VecDeque::from([(short_name(root), Choices::new())]);
        while let Some((title, choices)) = wanted.pop_front() {
            let mut sample = Sample::new(choices.clone());
            let written = encode(&T::deserialize(&mut sample).expect(&title));
            for (name, bytes) in sample.parts {
                self.0.entry(name).or_insert_with(|| hex::encode(bytes));
            }
            for (name, variants) in sample.enums.into_iter().filter(|(name, _)| explored.insert(*name)) {
                for (number, variant) in variants.iter().enumerate().skip(1) {
                    let title = format!("{} with {}::{variant}", short_name(root), short_name(name));
                    wanted.push_back((title, choices.clone().into_iter().chain([(name, number)]).collect()));
                }
            }
            let bytes = &*sample.bytes.leak();
            assert_eq!(encode(&decode::<T>(bytes).expect(&title)), written, "{title}");
            // An older form is written back as the present one.
            if written != bytes {
                rewritten.extend(written);
            }
        }
        if !rewritten.is_empty() {
            let remark =
                format!("is written back in another form, with the checksum {:08x}", crc32c(&rewritten));
            self.0.insert((short_name(root), ""), remark);
        }
        self
    }

    pub fn compare_with(self, file: &str) {
        let lines = BTreeSet::from_iter(self.0.iter().map(|((name, _), bytes)| format!("{name} {bytes}\n")));
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("bytes/{file}.txt"));
        expect_test::expect_file![path].assert_eq(&String::from_iter(lines));
    }
}
