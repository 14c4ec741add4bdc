//! Requests of megabytes, from inputs of a few bytes.
//!
//! Work that grows with the square of a request shows only in a large one, and a fuzzer that edits bytes never
//! gets there: it would have to keep every length right on the way. So here the input gives a request's shape,
//! eight bytes for each: the API and version, how long its names and lists are, and whether entries repeat.

mod requests;
mod shape;

use self::shape::Shape;
use crate::kafka;

/// Enough for one request to leave state, and for the next to ask about it.
const MOST_REQUESTS: usize = 3;

pub fn run(input: &[u8]) {
    let shapes = input.as_chunks().0.iter().take(MOST_REQUESTS).map(Shape::read);
    let mut frames = Vec::new();
    for shape in shapes {
        frames.extend(requests::prelude(&shape));
        frames.extend(requests::build(&shape));
    }
    kafka::send_all(frames);
}

/// For every API: a huge name over a long list, a long list of names, one real entry over and over, and two modest
/// shapes. The fuzzer is slow to reach the extremes by itself, so they are all here.
pub fn seeds() -> Vec<Vec<u8>> {
    let apis = (0..shoal_api::supported_versions().count() as u8).map(|api| {
        [
            [api, shape::BY_NAME, 5, 0, 3, 0, shape::DISTINCT, 0],
            [api, shape::BY_NAME, 1, 3, 0, 0, shape::DISTINCT, 0],
            [api, shape::BY_NAME, 0, 1, 2, 0, shape::REAL, 0],
            [api, shape::BY_NAME, 2, 1, 1, 1, shape::DISTINCT, 1],
            [api, shape::BY_NAME, 0, 1, 1, 1, shape::REAL, 0],
        ]
    });
    apis.flatten().map(Vec::from).collect()
}
