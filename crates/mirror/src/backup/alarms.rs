//! A cluster with an open loss alarm may lack what only its backups still have. No backup made then replaces an earlier one.
//!
//! [Records and topics](super::inheriting) show their loss by themselves. A lost commit or right looks like one that was deleted.

use anyhow::Result;
use shoal_metadata::Alarm;

use super::Store;
use super::manifest::Manifest;
use crate::mirror::News;

const KEEPS_ALL: &str = "the cluster has a loss alarm, so this backup does not count for --keep. Save what only earlier \
                         backups have, and then run `shoal losses acknowledge`";

impl Store {
    /// Unless it is `full`, a backup that lacks something is not whole either, so that a restore takes the earlier one.
    pub(super) async fn heed_alarm(
        &self,
        alarm: Alarm,
        manifest: &mut Manifest,
        full: bool,
        report: &mut impl FnMut(News),
    ) -> Result<()> {
        manifest.has_alarm = alarm != Alarm::None;
        if !manifest.has_alarm {
            return Ok(());
        }
        report(News::Warning(KEEPS_ALL.into()));
        let Some(earlier) = (if full { None } else { self.last_whole().await? }) else { return Ok(()) };
        let lost = manifest.lost_commit(&earlier);
        let lost = lost.or_else(|| manifest.changed_decision(&earlier).filter(|_| alarm == Alarm::Decisions));
        manifest.may_be_torn |= lost.is_some();
        manifest.flaws.extend(lost.map(|it| {
            format!("its cluster has a loss alarm, and may have lost {it}, which backup {} has", earlier.name)
        }));
        Ok(())
    }
}

impl Manifest {
    fn lost_commit(&self, earlier: &Self) -> Option<String> {
        let id_in = |manifest: &Self, topic| manifest.catalog.topics.get(topic).map(|it| it.id);
        earlier.groups.iter().find_map(|(name, group)| {
            let mut commits = group.all().filter(|(topic, ..)| id_in(self, *topic) == id_in(earlier, *topic));
            let now = |topic, index| Some(self.groups.get(name)?.get(topic, index)?.offset);
            let (topic, index, _) =
                commits.find(|&(topic, index, it)| now(topic, index) < Some(it.offset))?;
            Some(format!("a commit of group {name:?} in {topic}-{index}"))
        })
    }

    fn changed_decision(&self, earlier: &Self) -> Option<String> {
        let topics = self.catalog.topics.keys().map(String::as_str).collect();
        let others =
            [("a setting", self.settings != earlier.settings), ("a quota", self.quotas != earlier.quotas)];
        let other = others.into_iter().find_map(|(what, differs)| differs.then(|| what.to_owned()));
        self.catalog.change_since(&earlier.catalog, &topics).or(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commits::{Commit, Group};

    /// `journal/bugs/backup-prunes-the-commits-that-its-cluster-has-lost.md`
    #[tokio::test]
    async fn no_backup_under_an_alarm_replaces_an_earlier_one_and_one_that_lacks_something_is_not_whole() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().to_str().unwrap()).unwrap();
        let back_up = async |number: u32, alarm, offset, setting: &str| {
            let commit = Commit { offset, note: String::new(), is_copied: false };
            let group = Group { commits: [("t".into(), [(0, commit)].into())].into(), ..Group::default() };
            let mut manifest = Manifest {
                name: format!("{number}-a"),
                groups: [("g".into(), group)].into(),
                settings: [("s".into(), setting.into())].into(),
                ..Manifest::default()
            };
            store.heed_alarm(alarm, &mut manifest, false, &mut drop).await.unwrap();
            store.write(&manifest).await.unwrap();
            (!manifest.may_be_torn, store.prune(1).await.unwrap())
        };
        assert_eq!(back_up(1, Alarm::None, 60, "new").await, (true, 0));
        assert_eq!(back_up(2, Alarm::Records, 10, "new").await, (false, 0));
        assert_eq!(back_up(3, Alarm::Records, 20, "new").await, (false, 0));
        assert_eq!(back_up(4, Alarm::Decisions, 70, "old").await, (false, 0));
        assert_eq!(back_up(5, Alarm::Records, 70, "newer").await, (true, 0));
        assert_eq!(back_up(6, Alarm::None, 10, "old").await, (true, 5));
    }
}
