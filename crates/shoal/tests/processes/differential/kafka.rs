//! One broker of Apache Kafka, with SCRAM and ACLs.

use std::fs;

use shoal_local_cluster::{Process, private_address};

use super::probe::PASSWORD;
use crate::foreign::java;
use crate::harness::{Expect, Folder};

pub struct Kafka {
    pub address: String,
    process: Option<Process>,
}

impl Kafka {
    pub const PASSWORD: &str = PASSWORD;

    pub fn start(folder: &Folder) -> Self {
        Self::start_with(folder, "")
    }

    pub fn start_with(folder: &Folder, more_settings: &str) -> Self {
        let [address, inner, controller] = [(); 3].map(|()| private_address(1).to_string());
        let (file, logs) = (folder.join("kafka.properties"), folder.join("kafka"));
        let settings = format!(
            "process.roles=broker,controller
            node.id=0
            broker.rack=rack0
            log.dirs={}
            listeners=SASL_PLAINTEXT://{address},PLAINTEXT://{inner},CONTROLLER://{controller}
            listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT
            controller.quorum.voters=0@{controller}
            controller.listener.names=CONTROLLER
            sasl.enabled.mechanisms=SCRAM-SHA-256,SCRAM-SHA-512
            listener.name.sasl_plaintext.scram-sha-256.sasl.jaas.config={LOGIN}
            listener.name.sasl_plaintext.scram-sha-512.sasl.jaas.config={LOGIN}
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            super.users=User:admin;User:ANONYMOUS
            auto.create.topics.enable=false
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            group.initial.rebalance.delay.ms=0
            group.consumer.assignment.interval.ms=0
            group.consumer.assignor.offload.enable=false
            log.cleaner.dedupe.buffer.size=2097152
            {more_settings}",
            logs.display()
        );
        fs::write(&file, settings).unwrap();
        let mut format = java("java-tools");
        format.args(["kafka.tools.StorageTool", "format", "-t", "differentialdifferentA", "-c"]).arg(&file);
        format.args(["--add-scram", &format!("SCRAM-SHA-256=[name=admin,password={PASSWORD}]")]);
        folder.start("kafka", &mut format).succeeds();
        let mut kafka = Self { address, process: None };
        kafka.restart(folder);
        kafka
    }

    /// It is killed first.
    pub fn restart(&mut self, folder: &Folder) {
        self.process = None;
        let mut broker = java("java-tools");
        broker
            .args(["-Dorg.slf4j.simpleLogger.log.kafka.server=info", "kafka.Kafka"])
            .arg(folder.join("kafka.properties"));
        _ = fs::remove_file(folder.join("kafka.log"));
        self.process.insert(folder.start("kafka", &mut broker)).prints("Kafka Server started");
    }
}

const LOGIN: &str = "org.apache.kafka.common.security.scram.ScramLoginModule required;";
