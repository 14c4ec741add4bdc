# franz-go-waits

**Status:** open, no time. **Kind:** E.

**What is left:** Behind the proxy, on a busy machine, a consumer of franz-go once waited 11 s through a rack's loss. Nothing is lost. No test is marked for this.

`stock_clients::a_reloaded_proxy_frees_every_client…` failed once, at `26eda01`, on a machine that was also running two storms and two audits. One quiet consumer of franz-go waited 11.3 s, and every other client at most 2.5 s.
No client's log was kept. franz-go asks for metadata at most every five seconds, so two answers that did not help would explain it ([telling-clients](telling-clients.md)), but we have not shown that. The test is unchanged.
