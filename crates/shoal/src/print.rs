//! Tables for people, and JSON for scripts. Colour is used only on a terminal.

use std::fmt::{self, Display};
use std::io::{self, IsTerminal, Write};

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use console::{Alignment, measure_text_width, pad_str, style};
use serde::Serialize;
use serde_json::{Value, json};
use shoal_records::Record;

#[derive(clap::Args, Clone, Copy)]
pub struct Format {
    /// Print JSON, for scripts
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    pub fn show<T: Serialize, D: Display>(self, value: &T, for_people: impl FnOnce(&T) -> D) -> Result<()> {
        line(self.render(value, for_people)?)
    }

    pub fn render<T: Serialize, D: Display>(
        self,
        value: &T,
        for_people: impl FnOnce(&T) -> D,
    ) -> Result<String> {
        Ok(if self.json { serde_json::to_string(value)? } else { for_people(value).to_string() })
    }

    /// Scripts have the exit code.
    pub fn done(self, deed: impl Display) -> Result<()> {
        if self.json { Ok(()) } else { line(deed) }
    }
}

#[derive(clap::Args, Clone, Copy)]
pub struct RecordFormat {
    /// Print each record's key, and this character, before its value
    #[arg(short = 's', long, value_name = "CHAR", conflicts_with = "json")]
    pub key_separator: Option<char>,
    #[command(flatten)]
    pub format: Format,
}

impl RecordFormat {
    pub fn write(self, out: &mut impl Write, partition: Option<i32>, record: Record<'_>) -> io::Result<()> {
        let Record { key, value, .. } = record;
        if self.format.json {
            return writeln!(out, "{}", record_as_json(partition, record));
        }
        if let Some(separator) = self.key_separator {
            out.write_all(key.unwrap_or_default())?;
            write!(out, "{separator}")?;
        }
        out.write_all(value.unwrap_or_default())?;
        writeln!(out)
    }
}

pub fn record_as_json(partition: Option<i32>, record: Record<'_>) -> Value {
    let place = json!({"partition": partition, "offset": record.offset, "unix_ms": record.timestamp});
    let mut object = with_key_and_value(place, record.key, record.value);
    let headers =
        Vec::from_iter(record.headers().map(|(key, value)| with_key_and_value(json!({}), Some(key), value)));
    if !headers.is_empty() {
        object["headers"] = headers.into();
    }
    object
}

fn with_key_and_value(mut object: Value, key: Option<&[u8]>, value: Option<&[u8]>) -> Value {
    for (name, bytes) in [("key", key), ("value", value)] {
        // Under another name, so that no script takes the one for the other.
        match bytes.map(str::from_utf8).transpose() {
            Ok(text) => object[name] = json!(text),
            Err(_) => object[format!("{name}_base64")] = json!(bytes.map(|it| BASE64_STANDARD.encode(it))),
        }
    }
    object
}

/// If the reader has gone, the command still does its work, and its exit code tells the outcome.
pub fn line(text: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// Fails unless a person types `word`.
pub fn confirm(word: &str) -> Result<()> {
    ensure!(io::stdin().is_terminal(), "nothing was changed; add --yes to go ahead without being asked");
    eprint!("Type {} to go ahead: ", style(word).bold().for_stderr());
    let mut typed = String::new();
    io::stdin().read_line(&mut typed)?;
    ensure!(typed.trim() == word, "nothing was changed");
    Ok(())
}

/// A dash for none.
pub fn list<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".to_owned() } else { items.join(", ") }
}

/// Spells out control characters, by which a name that a client chose could steer the terminal.
pub fn visible(text: impl Display) -> String {
    let spell = |it: char| if it.is_control() { it.escape_debug().to_string() } else { it.to_string() };
    text.to_string().chars().map(spell).collect()
}

pub struct Table {
    rows: Vec<Vec<String>>,
    alignments: Vec<Alignment>,
}

impl Table {
    /// A heading that starts with `>` makes a column of numbers.
    pub fn new(headings: &[&str]) -> Self {
        let heading = |text: &&str| style(text.trim_start_matches('>').to_uppercase()).dim().to_string();
        let alignment = |text: &&str| if text.starts_with('>') { Alignment::Right } else { Alignment::Left };
        Self {
            rows: vec![headings.iter().map(heading).collect()],
            alignments: headings.iter().map(alignment).collect(),
        }
    }

    pub fn row(&mut self, cells: &[&dyn Display]) {
        self.push(cells.iter().map(visible).collect());
    }

    /// For cells in colour, of which no client has chosen any.
    pub fn styled_row(&mut self, cells: &[&dyn Display]) {
        self.push(cells.iter().map(ToString::to_string).collect());
    }

    fn push(&mut self, row: Vec<String>) {
        assert_eq!(row.len(), self.alignments.len());
        self.rows.push(row);
    }

    /// `instead`, if it has no rows.
    pub fn or(self, instead: &str) -> String {
        if self.rows.len() == 1 { instead.to_owned() } else { self.to_string() }
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let widest = |column: usize| self.rows.iter().map(|row| measure_text_width(&row[column])).max();
        let widths: Vec<_> = (0..self.alignments.len()).filter_map(widest).collect();
        let lines = self.rows.iter().map(|row| {
            let cells = (0..row.len()).map(|at| pad_str(&row[at], widths[at], self.alignments[at], None));
            cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
        });
        f.write_str(&lines.collect::<Vec<_>>().join("\n"))
    }
}
