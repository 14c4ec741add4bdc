"""What a user may do, and how a principal is spelt."""

import os
import resource
import struct
import time
from contextlib import suppress

from shoal_rig.client import call
from shoal_rig.codec import CONTROL, TRANSACTIONAL, about, array, batch, batch_of, blob, pack, string
from shoal_rig.shell import sh, until
from support.commands import PASSWORD, do
from support.floods import burst, longest_silence
from support.groups import find_coordinator
from support.logins import NEW_KEY, certificate_writes, dial, enter, issue, locked, log_in, trusting
from support.requests import insist, send, write
from support.rig import FAULT, case, connect, frame
from support.transactions import ByHand, unless_read


@case
def nobody_fences(cluster):
    """A user without rights leaves 30 kB half-sent on each of 14,500 connections, and then leaps past the limit on memory."""
    leader = locked(cluster, 3)
    assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 20_000, "it needs 20,000 open files"
    good, links = (
        log_in(enter(leader, timeout=60), "good"),
        [log_in(enter(leader, timeout=30), "nobody") for _ in range(14_500)],
    )
    for link in links if FAULT else []:
        with suppress(OSError):
            link.sendall(struct.pack(">i", 1 << 20) + bytes(30_000))
    time.sleep(20)
    links += burst(leader, 30, 2)
    silence = longest_silence(good, 8)
    fenced = "fenced" in cluster.events()
    return (fenced or silence > 2) and f"the broker answered nobody for {silence:.1f} s{', and was fenced' * fenced}"


@case
def forged_producers(cluster):
    """A writer makes up 250,000 producer ids, dated 50 minutes ahead. Then a new honest producer writes to the partition."""
    locked(cluster)
    link, ids = log_in(enter(1, timeout=60), "good"), [giver << 32 | 0xFFFFFFFF for giver in range(1, 250_001)]
    for at in range(0, len(ids), 5000):
        batches = [batch(b"k", b"v", 1, -3000 * FAULT, (forged, 0, 0)) for forged in ids[at : at + 5000]]
        entries = struct.pack(">i", len(batches)) + b"".join(bytes(4) + blob(each) for each in batches)
        call(link, frame(0, 3, struct.pack(">hhii", -1, -1, 30_000, 1) + string("t") + entries))
    time.sleep(3)
    given = [call(link, frame(22, 0, struct.pack(">hi", -1, 0))).take("ihqh")[2] for _ in range(10)]
    refused = sum(write(link, batch(b"k", b"v", producer=(honest, 0, 0))) != 0 for honest in given)
    return refused and f"{refused} of 10 new producers had their first write refused"


def init(link, name):
    """The producer's id and epoch."""
    find_coordinator(link, name, 1)
    error, *producer = insist(lambda: call(link, frame(22, 0, string(name) + pack("i", 60_000))).take("4xhqh"))
    assert error == 0, error
    return producer


def begin(link, name, producer):
    def ask():
        reply = call(link, frame(24, 0, string(name) + pack("qh", *producer) + about("t", b"")))
        return (reply.take("i") or reply.partition("h"),)

    assert insist(ask) == (0,)


def lock_after_use(cluster):
    """`billing` owns the transactional id `invoices`. `other` may write to the same topic, and has an id of its own."""
    cluster.grow(1)
    cluster.create("t")
    if FAULT:
        init(connect(1), "invoices")
    cluster.stop(1)
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD)
    cluster.start(1)
    assert cluster.healthy()
    for user, name in (("billing", "invoices"), ("other", "own")):
        for words in (
            f"user set {user}",
            f"acl allow {user} write --topic t",
            f"acl allow {user} write --transactional-id {name}",
        ):
            do(cluster, words)
    return log_in(connect(1), "billing"), log_in(connect(1), "other")


@case(ci=True)
def other_user_writes_into_a_transaction(cluster):
    """A transactional id was used once before the cluster got logins. Its application starts anew under its own user. Another user, who has no right on that id, writes under its producer id."""
    billing, other = lock_after_use(cluster)
    producer = init(billing, "invoices")
    begin(billing, "invoices", producer)

    def write(link, name, value, first):
        return send(link, batch_of([(None, value)], 0, (*producer, first), TRANSACTIONAL), name)

    assert write(billing, "invoices", b"own", 0) == 0
    error = write(other, "own", b"foreign", 1)
    assert call(billing, frame(26, 0, string("invoices") + pack("qh?", *producer, True))).take("4xh") == 0
    assert until(10, lambda: "own" in cluster.read("t"))
    return (
        "foreign" in cluster.read("t")
        and f"another user's write got error {error}, and was committed with the transaction"
    )


@case(ci=True)
def other_user_fences_a_transactional_id_for_good(cluster):
    """As above, but the other user sends one plain batch with that producer id and the highest epoch. The application then restarts three times."""
    billing, other = lock_after_use(cluster)
    send(other, batch_of([(None, b"foreign")], 0, (init(billing, "invoices")[0], 32767, 0)))
    errors = []
    for _ in range(3):
        begin(billing, "invoices", producer := init(billing, "invoices"))
        errors.append(send(billing, batch_of([(None, b"own")], 0, (*producer, 0), TRANSACTIONAL), "invoices"))
    return any(errors) and f"the owner's writes after each restart got the errors {errors}"


@case(ci=True)
def denial_by_kafkas_name_for_a_certificate_does_not_bind(cluster):
    """Everybody may write to t, but for one certificate whose subject has an e-mail address. The denial names it as RFC 2253 and Kafka do."""
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    locked(cluster, tls=True)
    mail = "ops@example.com"
    subject, name = ("/CN=app", "CN=app")
    if FAULT:
        subject, name = (
            f"{subject}/emailAddress={mail}",
            f"1.2.840.113549.1.9.1=#16{len(mail):02x}{mail.encode().hex()},{name}",
        )
    sh(
        f"cd {cluster.folder} && {NEW_KEY} -subj {subject} -CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -keyout app.key -out app.crt && cat app.crt app.key > app.pem"
    )
    rules = [
        pack("b", 2) + string("t") + pack("b", 3) + string(f"User:{user}") + string("*") + pack("bb", 4, kind)
        for user, kind in ((name, 2), ("*", 3))
    ]
    if call(log_in(enter(1), "admin"), frame(30, 1, array(rules))).take("8xh"):
        return None  # An ACL that could never match may be refused.
    error = send(trusting(chain=f"{cluster.folder}/app.pem").wrap_socket(dial(1)), batch_of([(None, b"v")]))
    return error == 0 and "the denied client's write was stored"


@case(ci=True)
def super_user_by_kafkas_name_is_bound(cluster):
    """`--super-users` gives an attribute of a certificate by its number, as Kafka does."""
    cluster.environment.update(
        SHOAL_SUPER_USERS="User:admin;User:2.5.4.3=#0c026239", SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt"
    )
    leader = locked(cluster, tls=True)
    issue(cluster, 9, 2)
    return not until(10, lambda: certificate_writes(cluster, leader)) and "the super user may not write"


@case(ci=True)
def denial_with_kafkas_escapes_does_not_bind(cluster):
    """Everybody may write to t, but for one certificate, which is named as Java and so Kafka name it.
    Its subject has a number sign, and in the control a comma."""
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    locked(cluster, tls=True)
    sign = "#" if FAULT else ","
    signed = "-CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -keyout app.key -out app.crt"
    sh(f"cd {cluster.folder} && {NEW_KEY} -subj '/OU=Team {sign}1/CN=app' {signed} && cat app.crt app.key > app.pem")
    rules = [
        pack("b", 2) + string("t") + pack("b", 3) + string(f"User:{user}") + string("*") + pack("bb", 4, kind)
        for user, kind in ((f"CN=app,OU=Team \\{sign}1", 2), ("*", 3))
    ]
    assert call(log_in(enter(1), "admin"), frame(30, 1, array(rules))).take("8xh") == 0
    error = send(trusting(chain=f"{cluster.folder}/app.pem").wrap_socket(dial(1)), batch_of([(None, b"v")]))
    return error == 0 and "the denied client's write was stored"


@case
def producer_forges_a_marker(cluster):
    """Or writes outside its open transaction, which must not end it."""
    cluster.grow(1), cluster.create("t")
    writer = ByHand("a")
    assert writer.add() == writer.write(b"aborted") == 0
    forged = FAULT and writer.write(pack("hi", 0, 0), TRANSACTIONAL | CONTROL, pack("hh", 0, 1)) == 0
    outside = FAULT and writer.write(b"outside", 0) == 0
    assert writer.end(False) == writer.add() == writer.write(b"kept") == writer.end(True) == 0
    return forged and "the marker was taken" or unless_read(cluster, "t", ["outside"] * outside + ["kept"])


@case(ci=True)
def user_writes_into_anothers_transaction(cluster):
    """Both may write to the topic, and each has the right to a transactional id of their own."""
    locked(cluster)
    for user in "ann", "bob":
        do(cluster, f"user set {user}"), do(cluster, f"acl allow {user} write --topic t")
        do(cluster, f"acl allow {user} write --transactional-id {user}")
    ann, bob = ByHand("ann", "ann"), ByHand("bob", "bob")
    assert ann.add() == ann.write(b"hers") == 0
    bob.producer, bob.sequence = ann.producer, ann.sequence
    if FAULT and bob.end(False) == 0:
        return "another user ended her transaction"
    if FAULT and bob.write(b"his") == 0:
        return "another user wrote into her transaction"
    assert ann.end(True) == 0
