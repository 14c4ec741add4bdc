//! The way out of clusters whose folders no later build opens. `cargo xtask old-clusters` builds their binaries.

use std::net::SocketAddr;
use std::process::Command;

use shoal_local_cluster::private_address;

use super::Terminal;
use crate::harness::{Cluster, Expect, Folder};

#[test]
#[ignore = "it needs binaries of old commits"]
fn records_commits_and_configs_are_moved_out_of_each() {
    let programs = std::env::var_os("OLD_SHOALS").expect("run `cargo xtask old-clusters`");
    for program in std::env::split_paths(&programs) {
        let (folder, cluster) = (Folder::new(), Cluster::of(3));
        let addresses = [(); 3].map(|()| private_address(1));
        let peers = addresses.map(|it| SocketAddr::new(it.ip(), it.port() + 1).to_string());
        let _brokers = [0, 1, 2].map(|id| {
            let mut broker = Command::new(&program);
            let flags = format!(
                "broker --id {id} --listen {} --peer-listen {} --join {}",
                addresses[id],
                peers[id],
                peers.join(",")
            );
            broker.args(flags.split(' ')).arg("--data-dir").arg(folder.join(&format!("data-{id}")));
            folder.start(
                &format!("broker-{id}"),
                broker.env("SHOAL_CLUSTER_SECRET", "an-old-cluster-of-three-brokers"),
            )
        });
        let old = Terminal::new(format!(
            "export SHOAL_BOOTSTRAP={}\nold() {{ {} \"$@\"; }}",
            addresses[0],
            program.display()
        ));
        let new = Terminal::new(format!(
            "export SHOAL_BOOTSTRAP={} SHOAL_FROM={}",
            cluster.bootstrap(),
            addresses[0]
        ));
        old.await_words(
            "old topic create trips -p 3 -c 3 --set retention.ms=86400000; old topic list",
            "trips",
        );
        old.run("old topic create stock --set cleanup.policy=compact --set segment.ms=100");
        let write = "seq 3000 | sed -E 's/.*(.)/\\1:&/' | tee keyed | old produce trips -s :\nold produce stock -s : < keyed";
        old.run(write);
        old.run(
            "kcat -q -b $SHOAL_BOOTSTRAP -G dispatch -X auto.offset.reset=earliest -c 1000 trips > /dev/null",
        );

        let mut mirror = new.start("shoal mirror");
        mirror.prints("caught up");
        old.run(write);
        new.says("shoal mirror verify", "Both sides are equal.");
        new.says("shoal mirror promote", "Promoted 2 topics");
        mirror.succeeds();
        let look = "kcat -q -b $SHOAL_BOOTSTRAP -C -e -t trips -f '%p %o %T %k %s\\n' | sort";
        assert_eq!((new.run(look).lines().count(), new.run(look)), (6000, old.run(look)));
        let commits =
            "group describe dispatch --json | grep -o '\"partition\":[0-9]*,\"committed\":[1-9][0-9]*'";
        assert_eq!(new.run(&format!("shoal {commits}")), old.run(&format!("old {commits}")));
        new.says("shoal topic settings trips | grep ^retention.ms", "86400000");
    }
}
