//! The ways into a broker's data threads, one for each shard.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use shoal_node::{DataInput, ToData};

use crate::events::Mailbox;
use crate::mail::DataMail;
use crate::net::Stream;

#[derive(Clone)]
pub struct Shards {
    mailboxes: Arc<[Mailbox<DataMail>]>,
    clients_dealt: Arc<AtomicUsize>,
}

impl Shards {
    pub fn new(mailboxes: impl IntoIterator<Item = Mailbox<DataMail>>) -> Self {
        Self { mailboxes: mailboxes.into_iter().collect(), clients_dealt: Arc::default() }
    }

    pub fn count(&self) -> u8 {
        self.mailboxes.len() as u8
    }

    pub fn send(&self, shard: u8, mail: DataMail) {
        self.mailboxes[usize::from(shard)].send(mail);
    }

    /// The first shard hears last. It opens the port and answers for metadata, so by the time that it tells
    /// a client of something, the news is in every other shard's mail.
    pub fn tell(&self, word: ToData) {
        let (first, others) = self.mailboxes.split_first().expect("a broker has a shard");
        if word.is_for_every_shard() {
            others.iter().for_each(|other| other.send(DataMail::Input(DataInput::Control(word.clone()))));
        }
        first.send(DataMail::Input(DataInput::Control(word)));
    }

    /// New clients go to each shard in turn.
    pub fn deal(&self, stream: Stream, from: SocketAddr) {
        let turn = self.clients_dealt.fetch_add(1, Ordering::Relaxed);
        self.mailboxes[turn % self.mailboxes.len()].send(DataMail::Client(stream, from));
    }
}
