# healthy-from-the-past

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`shoal status --wait` asked a broker that had just lost its metadata link. It said Healthy after each wipe, so a script that followed
the runbook replaced three disks in 1.4 s, and all records went. The broker answered from its own image.

One rule now covers every operator's request, in `api/src/admin/gate.rs`: it goes to its handler only once an echo, asked after the
request was read, has been reached by the broker's image. It waits in the scheduler, so its handler's time is still charged to its tenant.
A change fails after 8 s without an echo. A status is given after 2 s without one, but then names no controller, and so is Failing.
The command also knocks on every broker with copies, which shows one that was killed a moment ago.

The case failed before the fix, and holds with it. The script is `operators::a_broker_whose_metadata_is_late_does_not_say_healthy`, and the
planted bug `status-needs-no-echo`. Seeds ask deaf brokers for their status, and check that one which names a controller is current.

**Cost.** Each such request takes one more round trip to the controller, and one from there to the voters. For that the controller
sends its heartbeats early, but at least 5 ms apart. A broker that is behind answers late, and one without a controller takes 8 s to
refuse even a request that is malformed. The messages for admin requests and echoes have new fields, so while versions are mixed, admin
requests and `shoal status` work only at brokers of the controller's version. Nothing on disk changes.

The dashboard and the metrics still show a broker's own belief. For descriptions of configs and ACLs, see [stale-descriptions](stale-descriptions.md).

An independent check killed, wiped and started a broker six times, and `shoal status --wait` said Healthy only once it served again. On a busy
machine it measured 7.0 ms for CreateTopics, against 2.5 ms before, and 6.3 ms for DescribeConfigs, against 0.2 ms.
