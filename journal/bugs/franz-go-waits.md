# franz-go-waits

**Status:** fixed. **Kind:** E.

**Found by:** a run of the tests.

`stock_clients::a_reloaded_proxy_frees_every_client…` failed once, at `26eda01`, on a busy machine. One quiet consumer of franz-go waited 11.3 s, and every other client at most 2.5 s.
No log of that run was kept, so we ran 66 of its consumers with their debug log on, on two cores, three times. The longest waits were 3.2, 3.8 and 5.2 s, and the logs showed what they were made of.

**The cause** was the reload of the proxy, some seconds before the rack's loss. It closed every connection in the plain way. franz-go keeps one connection to each broker for rare requests, and does not
read from it while it is idle, so it still held up to nine dead ones. Each request for metadata was written to the next of them, met the end of the stream, and cost a try and a pause of 0.25, 0.5 or 1 s. After four such
tries it asks for no metadata for 5 s. Checking a new leader's epoch on a dead connection costs another second. Two such rounds and that pause add up to the 11 s, but we did not see a wait that long again.

**The fix** is `option nolinger` in `deploy/haproxy-config`, so that the proxy ends a client's connection with a reset. franz-go's next write then fails at once, and it repeats that on a new connection without
a pause. Sarama asks its sockets for errors before it uses them, and so sees a reset too, but not a plain close. That may be the one EOF that it threw in this test, which we have not seen again either.

| Three runs each | Second or third tries for metadata | The longest wait in each run |
|---|--:|--:|
| A plain close | 640 | 3.2, 3.8 and 5.2 s |
| A reset | 0 | 1.4, 1.6 and 1.2 s |

**The test** is the same one. It now also keeps an idle connection through the reload, and demands that it ends in a reset, which does not depend on the machine's speed. We saw that fail without the option.

**An attempt that failed** had the option in the `listen` sections, where it also holds towards the brokers. Of 300 KB that a client sent before it hung up, as one with `acks=0` may, a slow reader then got 112 KB.
It is now in frontends only, and the same experiment delivers every byte in both directions.

**The cost:** a proxy that was set up earlier needs its configuration made anew, and its statistics name the frontends `to-any` and `to-brokerN`. HAProxy's manual warns that the option can cut off a last answer.
We did not see that with HAProxy 2.6 and answers of up to 3 MB, and an independent check got the refusal of 100 wrong logins of 100 with a tenth of the proxy's packets dropped.
