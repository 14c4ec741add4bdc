//! Before a forced promotion: commits each transaction everywhere that a mirror has committed anywhere.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use shoal_base::LeaderEpoch;
use shoal_metadata::{CopyNote, MirrorChange};
use shoal_status::MirroredTopic;

use super::ties::{Owed, Tie, place_of};
use crate::cluster::{Cluster, ENDS};
use crate::ends::{Batches, Key, Name, Outcome, Piece, Sink, Source};
use crate::flow::stand_in;

impl Cluster {
    /// From now on no mirror adds to these topics, whose partitions are the `keys`. Their ends are noted.
    pub(crate) async fn seal(&self, topics: &[&MirroredTopic], keys: &[Key]) -> Result<()> {
        let seal = |it: &&MirroredTopic| CopyNote::mark(it.id, CopyNote::SEALED, true);
        self.note(topics.iter().map(seal)).await?;
        // A leader that is in the new epoch has heard of the note, and has settled all writes from before it.
        let begin_epoch = async |copy: &&MirroredTopic| {
            let change =
                MirrorChange::Follow { topic: copy.id, source_epoch: copy.mirror.first_epoch, partitions: 0 };
            self.needed(&format!("promote {}", copy.name), self.change_mirror(change).await)
        };
        crate::at_once(topics, begin_epoch).await.into_iter().collect::<Result<()>>()?;
        self.await_first_epochs(keys).await?;
        let ends = self.ends(keys).await?;
        self.note_ends(ENDS, keys, &ends).await?;
        self.note_ends(CopyNote::REUSED, keys, &ends).await
    }

    /// In sealed partitions.
    pub(crate) async fn complete_transactions(&self, keys: &[Key]) -> Result<()> {
        let (notes, mirrors) = (self.notes().await?, self.mirrors().await?);
        let ties = Vec::from_iter(Tie::all_in(&notes).flat_map(|(_, ties)| ties));
        let names = HashMap::<_, _>::from_iter(mirrors.values().map(|it| (it.id, &it.name)));
        let tied = ties.iter().flat_map(|it| &it.parts).filter_map(|it| {
            let (id, index) = it.place;
            let name = Name { text: String::clone(names.get(&id)?), source_id: id, copy_id: id };
            Some((it.place, Key { topic: name.into(), index }))
        });
        let tied = Vec::from_iter(BTreeMap::from_iter(tied).into_values());
        let copied = tied.iter().zip(self.ends(&tied).await?);
        let copied: HashMap<_, _> =
            copied.map(|(key, end)| (place_of(key), notes.end_at_promotion(key).unwrap_or(end))).collect();

        let owed = Owed::of(&ties, |place| copied.get(&place).copied());
        let keys = Vec::from_iter(keys.iter().filter(|it| owed.has_any_in(place_of(it))).cloned());
        let commit = async |key: Key| self.commit_open(&key, &owed).await;
        self.insist(&keys, |keys| crate::at_once(keys, commit)).await.map(drop)
    }

    async fn commit_open(&self, key: &Key, owed: &Owed) -> Outcome<()> {
        let from = self.ends_now(std::slice::from_ref(key), false).await.remove(0)?;
        let mut open = self.open_transactions(key).await?;
        open.retain(|it| owed.commits(place_of(key), it));
        let markers = open.iter().zip(from..).map(|(it, at)| stand_in(it.producer, true, at, LeaderEpoch(0)));
        let piece = Piece { key: key.clone(), from, batches: Batches::from_iter(markers), is_thinned: false };
        if open.is_empty() { Ok(()) } else { self.write(&[piece]).await.remove(0) }
    }

    /// Removes the notes of those whose topics have all been promoted.
    pub(crate) async fn forget_ties(&self) -> Result<()> {
        let (notes, mirrors) = (self.notes().await?, self.mirrors().await?);
        let mirrored = Vec::from_iter(mirrors.values().filter(|it| !it.mirror.is_promoted).map(|it| it.id));
        let is_over =
            |ties: &[Tie]| ties.iter().flat_map(|it| &it.parts).all(|it| !mirrored.contains(&it.place.0));
        let over = Tie::all_in(&notes).filter(|(_, ties)| is_over(ties));
        self.note(over.map(|(name, _)| CopyNote { topic: None, name, text: None })).await
    }
}
