//! A store that is a folder. `object_store` reads and writes it, but its listing passes over any file that it cannot look at,
//! so that an error of a network file system would pass for absence.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::Entry;

#[derive(Clone)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// Adds the keys under `folder` that sort after `after`, in order, until `entries` has `most`. It looks at no other file.
    pub fn list(&self, folder: &str, after: &str, most: usize, entries: &mut Vec<Entry>) -> io::Result<()> {
        for key in self.children(folder)? {
            if entries.len() >= most {
                break;
            } else if let Some(inner) = key.strip_suffix('/') {
                if key.as_str() > after || after.starts_with(&key) {
                    self.list(inner, after, most, entries)?;
                }
            } else if key.as_str() > after && !is_unfinished(&key) {
                let found = unless_gone(fs::metadata(self.0.join(&key)))?;
                entries.extend(found.map(|it| Entry { key, bytes: it.len() }));
            }
        }
        Ok(())
    }

    pub fn discard_unfinished(&self, folder: &str, is_meant: &dyn Fn(&str) -> bool) -> io::Result<()> {
        for key in self.children(folder)? {
            if let Some(inner) = key.strip_suffix('/') {
                self.discard_unfinished(inner, is_meant)?;
            } else if is_unfinished(&key) && is_meant(&key) {
                unless_gone(fs::remove_file(self.0.join(key)))?;
            }
        }
        Ok(())
    }

    /// Their keys, in order. A folder's ends in `/`, and so sorts where the keys in it do.
    fn children(&self, folder: &str) -> io::Result<Vec<String>> {
        let mut keys = Vec::new();
        for child in unless_gone(fs::read_dir(self.0.join(folder)))?.into_iter().flatten() {
            let child = child?;
            let Some(mut kind) = unless_gone(child.file_type())? else { continue };
            if kind.is_symlink() {
                kind = fs::metadata(child.path()).map_err(io::Error::other)?.file_type();
            }
            let slash = if kind.is_dir() { "/" } else { "" };
            keys.push(format!("{}{slash}", Path::new(folder).join(child.file_name()).display()));
        }
        keys.sort_unstable();
        Ok(keys)
    }
}

/// A put writes `KEY#NUMBER`, and then renames it.
fn is_unfinished(key: &str) -> bool {
    key.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
