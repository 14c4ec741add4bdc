//! The sizes of a request, and the names and lists that follow from them.

use bytes::Bytes;
use kafka_protocol::messages::ApiKey;
use kafka_protocol::protocol::StrBytes;

use crate::requests::TOPICS;

/// As a version, the newest in which topics go by name. Larger bytes count back from the very newest.
pub const BY_NAME: u8 = 0;

/// Flags. Without the first two, the entries of a list are all alike.
const DISTINCT_NAMES: u8 = 1;
const DISTINCT_DETAILS: u8 = 2;
pub const DISTINCT: u8 = DISTINCT_NAMES | DISTINCT_DETAILS;
/// The first name is that of a topic which exists.
pub const REAL: u8 = 4;
/// Sets whatever switch the request has.
const SWITCH: u8 = 8;

/// Of all names together, and again of all details.
const MOST_TEXT_BYTES: usize = 2 << 20;
const MOST_ENTRIES: usize = 1 << 16;
/// A few sizes, far apart and at the broker's limits, leave the fuzzer few combinations to try.
const LENGTHS: [usize; 6] = [1, 8, 249, 1024, i16::MAX as usize, MOST_TEXT_BYTES];
const COUNTS: [usize; 5] = [1, 32, 1024, 8192, MOST_ENTRIES];
const NUMBERS: [i32; 8] = [0, 1, -1, -2, 3, 1000, 200_000, i32::MAX];

/// A request is a list of *names*, such as topics. Under each is a list of *details*, such as partitions.
pub struct Shape {
    pub key: ApiKey,
    pub version: i16,
    pub switch: bool,
    /// For the request's most interesting number.
    pub number: i32,
    names: usize,
    name_bytes: usize,
    details: usize,
    detail_bytes: usize,
    flags: u8,
}

impl Shape {
    pub fn read(&[api, version, name_bytes, names, details, detail_bytes, flags, number]: &[u8; 8]) -> Self {
        let apis = Vec::from_iter(shoal_api::supported_versions());
        let (key, versions) = apis[usize::from(api) % apis.len()].clone();
        let key = ApiKey::try_from(key).expect("the library knows every API");
        let version = match (version, key) {
            (BY_NAME, ApiKey::Produce | ApiKey::Fetch) => crate::requests::BY_NAME,
            (BY_NAME, _) => *versions.end(),
            (back, _) => versions.end() - i16::from(back - 1) % versions.len() as i16,
        };
        let length = |choice: u8| LENGTHS[usize::from(choice) % LENGTHS.len()];
        let count = |choice: u8| COUNTS[usize::from(choice) % COUNTS.len()];
        let name_bytes = length(name_bytes);
        let names = count(names).min(MOST_TEXT_BYTES / name_bytes);
        let details = count(details).min(MOST_ENTRIES / names);
        let detail_bytes = length(detail_bytes).min(MOST_TEXT_BYTES / (names * details));
        let (switch, number) = (flags & SWITCH != 0, NUMBERS[usize::from(number) % NUMBERS.len()]);
        Self { key, version, switch, number, names, name_bytes, details, detail_bytes, flags }
    }

    /// The first name, for a request that has only one.
    pub fn name<T: From<StrBytes>>(&self) -> T {
        self.nth_name(0).into()
    }

    pub fn names<N: From<StrBytes>, T>(&self, entry: impl Fn(N) -> T) -> Vec<T> {
        let step = usize::from(self.flags & DISTINCT_NAMES != 0);
        (0..self.names).map(|position| entry(self.nth_name(position * step).into())).collect()
    }

    /// Details that are numbers.
    pub fn indexes<T>(&self, entry: impl Fn(i32) -> T) -> Vec<T> {
        let step = i32::from(self.flags & DISTINCT_DETAILS != 0);
        (0..self.details as i32).map(|position| entry(position * step)).collect()
    }

    /// Details that are text.
    pub fn texts<T>(&self, entry: impl Fn(StrBytes) -> T) -> Vec<T> {
        self.indexes(|index| entry(text(index as usize, self.detail_bytes)))
    }

    pub fn text(&self) -> StrBytes {
        text(0, self.detail_bytes)
    }

    pub fn bytes(&self) -> Bytes {
        self.text().into_bytes()
    }

    fn nth_name(&self, number: usize) -> StrBytes {
        if number == 0 && self.flags & REAL != 0 { TOPICS[0].into() } else { text(number, self.name_bytes) }
    }
}

/// Texts differ only at their ends, where a comparison takes longest.
fn text(number: usize, length: usize) -> StrBytes {
    let digits = number.to_string();
    ("x".repeat(length.saturating_sub(digits.len())) + &digits).into()
}
