//! The few connections that are kept for requests which any broker can answer.
//!
//! One to every broker would be hundreds for each client, and a single one would leave it at the mercy of a broker
//! whose knowledge is stale. So they take turns, and each is replaced after a while.

use std::collections::VecDeque;

use crate::Connection;

const KEPT: usize = 3;
const ANSWERS_EACH: u32 = 8;

pub(crate) struct Informant<C = Connection> {
    pub connection: C,
    answers: u32,
}

impl<C> Informant<C> {
    pub fn new(connection: C) -> Self {
        Self { connection, answers: 0 }
    }
}

/// Those with no request outstanding, the longest idle first.
pub(crate) struct Informants<C = Connection>(VecDeque<Informant<C>>);

impl<C> Default for Informants<C> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<C> Informants<C> {
    /// None while there is room for another.
    pub fn take(&mut self) -> Option<Informant<C>> {
        if self.0.len() < KEPT { None } else { self.0.pop_front() }
    }

    /// After an answer.
    pub fn put_back(&mut self, mut informant: Informant<C>) {
        informant.answers += 1;
        if informant.answers < ANSWERS_EACH && self.0.len() < KEPT {
            self.0.push_back(informant);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_look_ups_keep_few_connections_and_still_move_on() {
        let (mut informants, mut opened, mut last) = (Informants::default(), 0, 0);
        for _ in 0..240 {
            let informant = informants.take().unwrap_or_else(|| {
                opened += 1;
                Informant::new(opened)
            });
            assert_ne!(std::mem::replace(&mut last, informant.connection), informant.connection);
            informants.put_back(informant);
            assert!(informants.0.len() <= KEPT);
        }
        assert!((30..=33).contains(&opened), "{opened}");
    }
}
