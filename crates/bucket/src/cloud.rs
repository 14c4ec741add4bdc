//! Lists a cloud's bucket, and asks for no more keys than are wanted.

use std::io;
use std::sync::Arc;

use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;

use crate::{Entry, wait};

/// The most that S3 gives in a page.
const LARGEST_PAGE: usize = 1000;

#[derive(Clone)]
pub struct Cloud {
    pub pages: Arc<dyn PaginatedListStore>,
    /// The part of the URL behind the bucket's name.
    pub prefix: Path,
}

impl Cloud {
    pub fn list(&self, folder: &Path, after: &Path, most: usize) -> io::Result<Vec<Entry>> {
        let in_bucket = |path: &Path| Path::from_iter(self.prefix.parts().chain(path.parts()));
        let prefix = Some(in_bucket(folder)).filter(|it| !it.is_root()).map(|it| format!("{it}/"));
        let offset = (!after.is_root()).then(|| in_bucket(after).to_string());
        let mut options = PaginatedListOptions { offset, ..Default::default() };
        // Azure counts the key at which it begins, and some compatible servers always list from the beginning.
        let (mut entries, mut page_keys) = (Vec::new(), most.saturating_add(1).min(LARGEST_PAGE));
        while entries.len() < most {
            options.max_keys = Some(std::mem::replace(&mut page_keys, LARGEST_PAGE));
            let page = wait(0, self.pages.list_paginated(prefix.as_deref(), options.clone()))?;
            for found in page.result.objects {
                let key = found.location.prefix_match(&self.prefix).map(Path::from_iter);
                let key =
                    key.ok_or_else(|| io::Error::other("the store lists keys that it was not asked for"))?;
                entries.extend((key > *after).then(|| Entry { key: key.into(), bytes: found.size }));
            }
            let Some(token) = page.page_token.filter(|it| !it.is_empty()) else { break };
            options.page_token = Some(token);
        }
        entries.truncate(most);
        match entries.is_sorted() {
            true => Ok(entries),
            false => Err(io::Error::other("the store does not list its keys in order")),
        }
    }
}
