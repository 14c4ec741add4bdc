//! The client's side of a fetch session (KIP-227): tell the broker only what has changed. No I/O.

use shoal_base::Offset;

#[derive(Default)]
pub struct Session {
    pub id: i32,
    /// 0 asks for a new session, in a request that names every partition.
    pub epoch: i32,
    /// Where the broker believes that we are in each partition, in order of partition.
    told: Vec<(usize, Offset)>,
}

#[derive(Debug, PartialEq)]
pub struct Changes {
    pub moved: Vec<(usize, Offset)>,
    pub forgotten: Vec<i32>,
}

impl Session {
    /// What the next request must say, for the broker to believe `wanted`, which is in order of partition.
    pub fn changes(&mut self, wanted: Vec<(usize, Offset)>) -> Changes {
        let moved = wanted.iter().filter(|position| self.told.binary_search(position).is_err());
        let told = self.told.iter().map(|&(partition, _)| partition);
        let forgotten =
            told.filter(|partition| wanted.binary_search_by_key(partition, |&(it, _)| it).is_err());
        let changes =
            Changes { moved: moved.copied().collect(), forgotten: forgotten.map(|it| it as i32).collect() };
        self.told = wanted;
        changes
    }

    /// A broker that keeps no session for us answers with id 0.
    pub fn answered(&mut self, id: i32) {
        self.id = id;
        if id == 0 { self.restart() } else { self.epoch = self.epoch.checked_add(1).unwrap_or(1) }
    }

    /// Keeps the id, so that the next request closes the old session if the broker still has it.
    pub fn restart(&mut self) {
        self.epoch = 0;
        self.told.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn says_only_what_changed_while_the_broker_keeps_the_session() {
        let mut session = Session::default();
        assert_eq!(session.changes(vec![(0, 5), (1, 5), (2, 5)]).moved.len(), 3);
        session.answered(77);
        let wanted = vec![(0, 5), (2, 6), (3, 0)];
        assert_eq!(
            session.changes(wanted.clone()),
            Changes { moved: vec![(2, 6), (3, 0)], forgotten: vec![1] }
        );
        assert_eq!((session.id, session.epoch), (77, 1));
        session.answered(0);
        assert_eq!(session.changes(wanted.clone()), Changes { moved: wanted, forgotten: vec![] });
    }
}
