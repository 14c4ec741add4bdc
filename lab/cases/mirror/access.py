"""Users and ACLs."""

import os
import time
from contextlib import suppress

from confluent_kafka import Producer
from confluent_kafka.admin import (
    AclBinding,
    AclBindingFilter,
    NewTopic,
    ScramCredentialInfo,
    ScramMechanism,
    UserScramCredentialUpsertion,
)
from shoal_rig.codec import NO_ANSWER
from shoal_rig.shell import until
from support.commands import PASSWORD, addresses, do, put_lines, said
from support.kafka import KAFKA, PROPERTIES, start_kafka
from support.logins import as_user, enter, lock, locked, log_in
from support.requests import write
from support.rig import FAULT, case
from support.standbys import access, access_follows, mirror, second_cluster
from support.stock_clients import servers
from support.stories import promote_beside


@case(ci=True)
def promotion_keeps_a_revoked_right(cluster):
    """M2. A user loses the right to write."""
    lock(cluster), cluster.grow(3), do(cluster, "user set fired"), do(cluster, "acl allow fired write --topic t")
    second, told = promote_beside(cluster, lambda: do(cluster, "acl remove fired write --topic t"))
    return second.cli("produce t --user fired", "x\n").returncode == 0 and f"the user still writes: {told}"


def may_write(settings):
    writer, errors = Producer({**settings, **as_user("billing")}), []
    writer.produce("t", "x", on_delivery=lambda error, _: errors.append(error))
    assert writer.flush(40) == 0
    return errors[0] is None


KAFKA_WITH_ACLS = """inter.broker.listener.name=SASL_PLAINTEXT
listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256
sasl.mechanism.inter.broker.protocol=PLAIN
listener.name.sasl_plaintext.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="root" password="root" user_root="root";
listener.name.sasl_plaintext.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
super.users=User:root;User:admin;User:ANONYMOUS
"""


def locked_kafka(cluster, *rules):
    """It has the topics t and u. Each rule is about writing to t, with a user, a host and a permission."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(
        SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD
    )
    cluster.grow(3), do(cluster, "user set billing"), KAFKA.update(as_user("root", "root", "PLAIN"))
    properties = PROPERTIES.replace("listeners=PLAINTEXT", "listeners=SASL_PLAINTEXT") + KAFKA_WITH_ACLS
    admin, scram = start_kafka(cluster, properties), ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096)
    users = [UserScramCredentialUpsertion(it, scram, PASSWORD.encode()) for it in ("admin", "billing")]
    acls = [AclBinding("TOPIC", "t", "LITERAL", f"User:{user}", where, "WRITE", kind) for user, where, kind in rules]
    topics = [NewTopic(it, 1, 1) for it in "tu"]
    for answers in admin.create_topics(topics), admin.alter_user_scram_credentials(users), admin.create_acls(acls):
        [it.result() for it in answers.values()]
    time.sleep(2)
    return admin, KAFKA["bootstrap.servers"]


@case
def last_step_of_a_move_locks_the_application_out(cluster):
    """N4, M2. Topic t has moved, and a mirror of u still runs. The producer's right on t is taken away at Kafka, as step 6 says. In the control no mirror runs."""
    admin, source = locked_kafka(cluster, ("billing", "*", "ALLOW"))
    first, _ = mirror(source, cluster, "--topics t"), FAULT and mirror(source, cluster, "--topics u")
    assert may_write(KAFKA) and until(30, lambda: cluster.read("t")), "nothing is copied"
    do(cluster, f"mirror promote --topics t --from {source}")
    assert first.wait(30) == 0 and may_write(servers(cluster))
    right = AclBindingFilter("TOPIC", "t", "LITERAL", "User:billing", "*", "WRITE", "ALLOW")
    [it.result() for it in admin.delete_acls([right]).values()]
    time.sleep(15)
    return not may_write(servers(cluster)) and "the application can no longer write to its promoted topic"


@case
def mirror_copies_an_allow_without_its_deny(cluster):
    """M2, M9, N80. Kafka 4.4 refuses a user's writes from one subnet. The control names one address."""
    denied = "127.0.0.0/8" if FAULT else "127.0.0.1"
    _, source = locked_kafka(
        cluster, ("audit", "10.0.0.0/8", "ALLOW"), ("billing", "*", "ALLOW"), ("billing", denied, "DENY")
    )
    assert not may_write(KAFKA), "Kafka lets the user write"
    done = [
        cluster.cli(f"mirror {it} --from {source}") for it in ("check", "check --json", "--once", "verify", "promote")
    ]
    if not any(it.returncode for it in done) and may_write(servers(cluster)):
        named = any("may not" in it.stdout + it.stderr for it in done)
        return f"a user whom Kafka refuses can write here, every command has ended with 0, and {'one' if named else 'none'} has named the DENY"


@case
def standby_keeps_a_password_that_was_changed(cluster):
    """M1, M2, M9. A password is changed while the mirror restarts."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(
        SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD
    )
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(10)), do(cluster, "user set billing")
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 10 and access(second)[0]), "nothing is copied"
    FAULT and (running.kill(), running.wait())
    assert cluster.cli("user set billing", "another-long-password").returncode == 0
    FAULT and mirror(addresses(cluster), second)
    time.sleep(15)
    done = second.cli(f"mirror verify --from {addresses(cluster)}")
    try:
        log_in(enter(7), "billing")
    except PermissionError:
        return None
    return f"the standby takes the old password, and verify ends with {done.returncode}: {said(done)}"


def writes(cluster, user, topic):
    return cluster.cli(f"produce {topic} --user {user}", "x\n").returncode == 0


@case(ci=True)
def mirror_removes_a_deny_and_keeps_its_allow(cluster):
    """P86, M2. billing may write to app-* but not app-secret. app-a has moved. All billing's ACLs are removed at the source. The control promotes app-a last."""
    lock(cluster), cluster.grow(3), cluster.create("app-a"), cluster.create("app-secret")
    (
        do(cluster, "user set billing"),
        do(cluster, "acl deny billing write --topic app-secret"),
        do(cluster, "acl allow billing write --topic app-*"),
    )
    mirror(source := addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: "app-secret" in do(second, "topic list")) and not writes(cluster, "billing", "app-secret")
    FAULT and do(second, f"mirror promote --topics app-a --from {source}")
    do(cluster, "acl remove billing write --topic app-*"), do(cluster, "acl remove billing write --topic app-secret")
    time.sleep(8)
    verified = second.cli(f"mirror verify --from {source}")
    do(second, f"mirror promote --from {source}")
    assert not writes(cluster, "billing", "app-secret")
    return (
        writes(second, "billing", "app-secret")
        and f"billing writes to app-secret, which it never could at the source; verify ended with {verified.returncode}"
    )


@case
def copied_allow_outlasts_a_deny_that_cannot_be_copied(cluster):
    """M2. Kafka gains a denial for a subnet between two runs of the mirror. The control names one address."""
    admin, source = locked_kafka(cluster, ("billing", "*", "ALLOW"))
    do(cluster, f"mirror --once --from {source}")
    denial = AclBinding(
        "TOPIC", "t", "LITERAL", "User:billing", "127.0.0.0/8" if FAULT else "127.0.0.1", "WRITE", "DENY"
    )
    admin.create_acls([denial])[denial].result()
    assert until(20, lambda: not may_write(KAFKA)), "Kafka lets the user write"
    do(cluster, f"mirror promote --from {source}")
    return may_write(servers(cluster)) and "a user whom Kafka refuses can write here"


@case(ci=True)
def standby_keeps_a_deleted_user(cluster):
    """A user is deleted at the source while the mirror is being restarted."""
    os.environ.update(SHOAL_FROM="127.0.1.1:9092", SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD)
    locked(cluster, 3)
    second = second_cluster(cluster)
    FAULT and do(second, "mirror --once")
    do(cluster, "user delete good")
    do(second, "mirror --once")
    if second.cli("mirror promote").returncode == 0:
        with suppress(*NO_ANSWER):
            told = [write(log_in(enter(broker), "good")) for broker in second.running]
            return 0 in told and "after the promotion the deleted user logs in and writes"


@case
def mirror_brings_users_and_rights(cluster):
    """M2. From one locked Shoal to another."""
    os.environ.update(SHOAL_FROM="127.0.1.1:9092", SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD)
    copy = lambda second: (do(second, "mirror --once"), do(second, "mirror promote"))  # noqa: E731
    return access_follows(cluster, copy, ["user list", "acl list"])
