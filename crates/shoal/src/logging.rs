//! A broker's log. It is written on a thread of its own, since a hung disk or a full pipe must not stop gossip.
//!
//! Ordinary lines are dropped if too many wait. Those of the audit log are kept, at any level, and the broker bounds them by
//! making no more changes. Each event is one line, so nothing that a client has named can pass for another.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{mem, thread};

use shoal_server::AuditProgress;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

const MOST_WAITING: usize = 1024;
const TRY_AGAIN: Duration = Duration::from_millis(100);
const TIME_TO_FLUSH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Clone)]
pub struct Log {
    pub audit: Arc<AuditProgress>,
    /// Each with whether it is of the audit log.
    lines: mpsc::Sender<(String, bool)>,
    waiting: Arc<AtomicUsize>,
}

impl Log {
    pub fn start(level: LevelFilter, format: LogFormat) -> io::Result<Self> {
        let log = Self::writing_to(io::stderr())?;
        let filter = Targets::new().with_default(level).with_target(AuditProgress::TARGET, LevelFilter::INFO);
        let lines = tracing_subscriber::fmt::layer().with_target(false).with_writer(log.clone());
        let filtered = tracing_subscriber::registry().with(filter);
        match format {
            LogFormat::Text => filtered.with(lines.with_ansi(io::stderr().is_terminal())).init(),
            LogFormat::Json => filtered.with(lines.json().flatten_event(true)).init(),
        }
        Ok(log)
    }

    fn writing_to(mut sink: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, queue) = mpsc::channel();
        let log = Self { lines, audit: Arc::default(), waiting: Arc::default() };
        let (audit, waiting) = (log.audit.clone(), log.waiting.clone());
        thread::Builder::new().name("log".into()).spawn(move || {
            for (line, is_audit) in queue {
                match is_audit {
                    true => insist(&mut sink, line.as_bytes(), &audit),
                    false => _ = sink.write_all(line.as_bytes()),
                }
                waiting.fetch_sub(1, Ordering::Relaxed);
            }
        })?;
        Ok(log)
    }

    pub fn flush(&self) {
        let began = Instant::now();
        while self.waiting.load(Ordering::Relaxed) > 0 && began.elapsed() < TIME_TO_FLUSH {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn line(&self, is_audit: bool) -> Line<'_> {
        Line { log: self, is_audit, bytes: Vec::new() }
    }
}

fn insist(sink: &mut impl Write, mut rest: &[u8], audit: &AuditProgress) {
    while !rest.is_empty() {
        let written = sink.write(rest).unwrap_or(0);
        audit.note_written(written);
        rest = &rest[written..];
        if written == 0 {
            thread::sleep(TRY_AGAIN);
        }
    }
}

/// It is queued when it is dropped.
pub struct Line<'a> {
    log: &'a Log,
    is_audit: bool,
    bytes: Vec<u8>,
}

impl<'a> MakeWriter<'a> for Log {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        self.line(false)
    }

    fn make_writer_for(&'a self, event: &tracing::Metadata<'_>) -> Line<'a> {
        self.line(event.target() == AuditProgress::TARGET)
    }
}

impl Write for Line<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Line<'_> {
    fn drop(&mut self) {
        let (Log { audit, lines, waiting }, bytes) = (self.log, mem::take(&mut self.bytes));
        if !self.is_audit && waiting.load(Ordering::Relaxed) >= MOST_WAITING {
            return;
        }
        let line =
            String::from_utf8_lossy(&bytes).trim_end().replace('\n', "\\n").replace('\r', "\\r") + "\n";
        if self.is_audit {
            audit.note_queued(line.len());
        }
        waiting.fetch_add(1, Ordering::Relaxed);
        _ = lines.send((line, self.is_audit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_stalls_gets_every_audit_line_and_no_forged_one() {
        let (reader, writer) = io::pipe().unwrap();
        let log = Log::writing_to(writer).unwrap();
        for number in 0..20_000 {
            writeln!(log.line(false), "a group named x\naudit: forged").unwrap();
            writeln!(log.line(true), "audit: {number}").unwrap();
        }
        drop(log);
        let text = io::read_to_string(reader).unwrap();
        let (audit, others): (Vec<_>, Vec<_>) = text.lines().partition(|it| it.starts_with("audit"));
        assert!(audit.into_iter().eq((0..20_000).map(|number| format!("audit: {number}"))));
        assert!(others.len() < 10_000);
    }
}
