//! Voters whose folders are all copies elect nobody until an operator has said where those come from.
//!
//! A backup and a folder that was moved have the same bytes, and only the first has lost anything. One voter on its original
//! folder ends the wait, since a copy then counts as any other disk that may have forgotten.

use shoal_base::{Moment, mark};

use super::{Member, TakeOver};
use crate::{Copies, Situation, listed};

impl Member {
    pub fn situation(&self, now: Moment) -> Situation {
        let cluster = self.state.image.cluster;
        if self.awaits_adoption(now) {
            Situation::Copied(cluster)
        } else if self.controller(now).is_some() || self.consensus.is_voter() && !self.consensus.is_blank() {
            Situation::Member(cluster)
        } else {
            Situation::Bystander(cluster)
        }
    }

    fn awaits_adoption(&self, now: Moment) -> bool {
        self.consensus.awaits_adoption() && self.controller(now).is_none()
    }

    pub fn adopt(&mut self, now: Moment, copies: Copies) {
        if !self.awaits_adoption(now) || self.take_over.is_some() {
            return;
        }
        match copies {
            Copies::Backups => self.take_over = Some(TakeOver::of_backups(now)),
            Copies::Moved => {
                mark!("quorum: moved folders are adopted");
                tracing::warn!("going on from a copied folder, on an operator's word that it was only moved");
                self.consensus.take_for_original();
                self.were_folders_moved = true;
            }
        }
    }

    pub(super) fn awaited_for_adoption(&self, now: Moment) -> Option<String> {
        self.awaits_adoption(now).then(|| {
            let mut brokers = self.calling.whole_list();
            brokers.insert(self.me.address);
            format!(
                "`shoal adopt --join {}`, or for a voter on its original folder, because this one's is a copy. That \
                 command takes the folders for backups; add --moved if the originals have not run since, and never will",
                listed(brokers).replace(' ', "")
            )
        })
    }
}
