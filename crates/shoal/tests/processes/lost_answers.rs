//! A command whose change has taken effect, and whose answer is lost, harms nothing by trying again, and says so.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;

use kafka_protocol::messages::ApiKey;
use shoal_local_cluster::{Process, private_address};

use crate::harness::{Expect, Folder, PATIENCE, shoal};

const UNSURE: &str = "may have taken effect";

/// The API whose next answer is lost, and where its connection is handed over.
type Trap = Arc<Mutex<Option<(ApiKey, Sender<TcpStream>)>>>;

/// A lone broker behind a proxy.
struct Scene {
    _broker: Process,
    door: SocketAddr,
    trap: Trap,
    commands: Cell<u32>,
    folder: Folder,
}

impl Scene {
    fn new() -> Self {
        let (folder, trap, address) = (Folder::new(), Trap::default(), private_address(1));
        let listener = TcpListener::bind((address.ip(), 0)).unwrap();
        let (door, peers) =
            (listener.local_addr().unwrap(), SocketAddr::new(address.ip(), address.port() + 1));
        let mut broker = shoal(&format!(
            "broker --id 0 --listen {address} --peer-listen {peers} --advertise {door} --data-dir"
        ));
        let _broker = folder.start("broker", broker.arg(folder.join("data")));
        let shared = trap.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let trap = shared.clone();
                thread::spawn(move || relay(client, address, &trap));
            }
        });
        let scene = Self { _broker, door, trap, commands: Cell::new(0), folder };
        scene.start("status --wait 100").succeeds();
        scene
    }

    fn start(&self, words: &str) -> Process {
        let name = format!("command-{}", self.commands.replace(self.commands.get() + 1));
        self.folder.start(&name, &mut shoal(&format!("{words} --bootstrap {}", self.door)))
    }

    /// Runs a command until its change is made. It tries again once the connection that this gives is dropped.
    fn lose_answer(&self, api: ApiKey, words: &str) -> (Process, TcpStream) {
        let (sender, caught): (_, Receiver<TcpStream>) = channel();
        *self.trap.lock().unwrap() = Some((api, sender));
        (self.start(words), caught.recv_timeout(PATIENCE).unwrap())
    }
}

fn relay(mut client: TcpStream, broker: SocketAddr, trap: &Trap) -> io::Result<()> {
    let mut broker = TcpStream::connect(broker)?;
    loop {
        let request = read_frame(&mut client)?;
        broker.write_all(&request)?;
        let answer = read_frame(&mut broker)?;
        let is_asked = |(api, _): &mut (ApiKey, _)| request[4..6] == (*api as i16).to_be_bytes();
        if let Some((_, catcher)) = trap.lock().unwrap().take_if(is_asked) {
            return catcher.send(client).map_err(io::Error::other);
        }
        client.write_all(&answer)?;
    }
}

fn read_frame(from: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; 4];
    from.read_exact(&mut frame)?;
    frame.resize(4 + u32::from_be_bytes(frame[..].try_into().unwrap()) as usize, 0);
    from.read_exact(&mut frame[4..]).map(|()| frame)
}

#[test]
fn a_repeated_deletion_spares_a_new_topic_of_the_same_name() {
    let scene = Scene::new();
    scene.start("topic create t --partitions 1").succeeds();
    let (mut deletion, connection) = scene.lose_answer(ApiKey::DeleteTopics, "topic delete t --yes");
    scene.start("topic create t --partitions 2").succeeds();
    drop(connection);
    deletion.fails();
    scene.start("topic describe t").succeeds();
}

#[test]
fn a_repeated_deletion_spares_a_new_group_of_the_same_name() {
    let scene = Scene::new();
    scene.start("topic create t --partitions 1").succeeds();
    scene.start("group seek g t start").succeeds();
    let (mut deletion, connection) = scene.lose_answer(ApiKey::DeleteGroups, "group delete g");
    scene.start("group seek g t end").succeeds();
    drop(connection);
    assert!(deletion.fails().contains(UNSURE));
    scene.start("group describe g").succeeds();
}

#[test]
fn the_refusal_of_a_repeat_does_not_deny_what_the_first_attempt_did() {
    let scene = Scene::new();
    let commands = [
        (ApiKey::CreateTopics, "topic create t --partitions 1"),
        (ApiKey::CreatePartitions, "topic grow t --partitions 2"),
    ];
    for (api, words) in commands {
        let (mut command, _) = scene.lose_answer(api, words);
        assert!(command.fails().contains(UNSURE), "{words}");
        assert!(!scene.start(words).fails().contains(UNSURE), "{words}");
    }
}

#[test]
fn a_change_whose_answer_is_lost_undoes_no_later_one() {
    let scene = Scene::new();
    scene.start("topic create t --partitions 1").succeeds();
    for (api, first, later, look) in [
        (
            ApiKey::IncrementalAlterConfigs,
            "topic set t retention.ms=1234",
            "topic set t retention.ms=-1",
            "topic describe t",
        ),
        (
            ApiKey::AlterClientQuotas,
            "quota set --for-user ann --produce 1MB",
            "quota set --for-user ann --produce 2MB",
            "quota list",
        ),
    ] {
        let (mut command, connection) = scene.lose_answer(api, first);
        scene.start(later).succeeds();
        let confirmed = scene.start(look).succeeds();
        drop(connection);
        assert!(command.fails().contains(UNSURE), "{first}");
        assert_eq!(scene.start(look).succeeds(), confirmed);
    }
}
