//! What `shoal mirror`, `shoal backup` and `shoal restore` have in common: their flags, and how they tell of their work.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use serde::Serialize;
use shoal_metadata::words::{count, number};
use shoal_mirror::{News, Options, Preview, Progress, Selection, first_and_count};

use crate::print::Format;

/// Where the output is no terminal.
const BETWEEN_LINES: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Scope {
    /// Only these: names, or prefixes followed by *
    #[arg(long, global = true, alias = "topic", value_name = "NAME,...", value_delimiter = ',')]
    topics: Vec<String>,
    /// All but these
    #[arg(long, global = true, value_name = "NAME,...", value_delimiter = ',')]
    exclude: Vec<String>,
    // Gains a copy where the ACLs cannot be read, or cannot be enforced; no gain was measured. It is off because the records
    // would be open to others than they were. Give it if this cluster has its own rules. See journal/mirror.md.
    /// Leave out ACLs and users
    #[arg(long, global = true)]
    without_access: bool,
}

impl Scope {
    pub fn options(self, copies: Option<u16>) -> Options {
        let selection = Selection { included: self.topics, excluded: self.exclude };
        Options { selection, copies, with_access: !self.without_access }
    }
}

#[derive(clap::Args)]
pub struct Copies {
    /// The copies of each new topic [default: as many as it had]
    #[arg(long, global = true, alias = "replication-factor", value_parser = clap::value_parser!(u16).range(1..))]
    pub copies: Option<u16>,
}

#[derive(clap::Args)]
pub struct Restarted {
    /// Don't ask: every consumer of these topics is stopped, or has been started anew since the old cluster was lost
    #[arg(long)]
    consumers_restarted: bool,
}

impl Restarted {
    /// Fails unless the flag is given, or a person agrees.
    pub fn confirm(&self, demand: &str) -> Result<()> {
        if self.consumers_restarted {
            return Ok(());
        }
        let advice = "Then run this again with --consumers-restarted";
        ensure!(std::io::stdin().is_terminal(), "{demand} {advice}");
        eprintln!("{demand}");
        crate::print::confirm("restarted").map_err(|_| anyhow!("see to the consumers. {advice}"))
    }
}

pub fn preview(preview: &Preview) -> String {
    let Preview {
        topics,
        partitions,
        new_topics,
        promoted_topics,
        new_acls,
        new_users,
        differences,
        obstacles,
    } = preview;
    let mut lines = vec![format!(
        "{} with {}: {} new here, {} promoted. To add: {} and {}.",
        count(*topics, "topic"),
        count(*partitions, "partition"),
        number(*new_topics),
        number(*promoted_topics),
        count(*new_acls, "ACL"),
        count(*new_users, "user"),
    )];
    lines.extend(differences.iter().map(|difference| format!("Will differ: {difference}")));
    lines.extend(obstacles.iter().map(|obstacle| format!("CANNOT COPY: {obstacle}")));
    lines.extend((lines.len() == 1).then(|| "Nothing will differ.".to_owned()));
    lines.join("\n")
}

/// One line that is written over on a terminal. Elsewhere a new one follows now and then, if there is news.
pub struct Meter {
    format: Format,
    bar: ProgressBar,
    began: Instant,
    /// When the rate was last taken, the bytes by then, and the rate.
    sample: (Instant, u64, f64),
    pub latest: Progress,
    last_line: Option<(Instant, String)>,
}

impl Meter {
    pub fn new(format: Format) -> Self {
        let (bar, began) = (ProgressBar::new_spinner(), Instant::now());
        Self { format, bar, began, sample: (began, 0, 0.0), latest: Progress::default(), last_line: None }
    }

    pub fn tell(&mut self, news: &News) {
        let words = match news {
            News::Preview(told) => preview(told),
            News::Warning(warning) => format!("warning: {warning}"),
            News::Progress(progress) => {
                if progress.missed > self.latest.missed {
                    let missed = count((progress.missed - self.latest.missed) as usize, "offset");
                    self.tell(&News::Warning(format!("the source deleted {missed} before they were copied")));
                }
                for (trouble, partitions) in &progress.troubles {
                    if !self.latest.troubles.contains_key(trouble) {
                        self.tell(&News::Warning(format!(
                            "{}: {trouble}",
                            first_and_count(&partitions[0], partitions.len())
                        )));
                    }
                }
                let words = self.in_words(progress);
                self.latest = progress.clone();
                if !self.bar.is_hidden() && !self.format.json {
                    return self.bar.set_message(words);
                }
                if self
                    .last_line
                    .as_ref()
                    .is_some_and(|(at, last)| at.elapsed() < BETWEEN_LINES || *last == words)
                {
                    return;
                }
                self.last_line.insert((Instant::now(), words)).1.clone()
            }
        };
        // A copy goes on though nobody reads of it.
        self.bar.suspend(|| _ = self.format.show(news, |_| words));
    }

    fn in_words(&mut self, &Progress { partitions, unattached, lag, bytes, .. }: &Progress) -> String {
        let (at, before, _) = self.sample;
        if at.elapsed() >= Duration::from_secs(1) {
            // A mirror counts anew in each term.
            let copied = bytes.checked_sub(before).unwrap_or(bytes);
            self.sample = (Instant::now(), bytes, copied as f64 / at.elapsed().as_secs_f64());
        }
        let state = match (unattached, lag) {
            (0, 0) => "caught up".to_owned(),
            (0, lag) => format!("{} behind", count(lag as usize, "offset")),
            (waiting, _) => format!("waiting for {} of {}", number(waiting), count(partitions, "partition")),
        };
        format!("{} copied, {}/s, {state}", size(bytes), size(self.sample.2 as u64))
    }

    pub fn end<T: Serialize>(self, outcome: &T, for_people: impl FnOnce(&T) -> String) -> Result<()> {
        self.bar.finish_and_clear();
        let copied = format!("Copied {} in {:.1?}.", size(self.latest.bytes), self.began.elapsed());
        self.format.show(outcome, |outcome| format!("{copied} {}", for_people(outcome)))
    }
}

pub fn size(bytes: u64) -> impl std::fmt::Display {
    ByteSize(bytes).display().si()
}
