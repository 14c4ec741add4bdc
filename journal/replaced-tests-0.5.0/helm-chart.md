# Tests that the Helm chart and the operator's commands changed

None is a fault test. A second reader compared the two cases, and found `helm-chart` stricter but for the roll to TLS, which the chart no longer offers.

| Test | What became of it |
|---|---|
| The case `stateful-set` | Its manifests are gone. `helm-chart` demands the same of the rendered chart: the pods become ready, each is made anew at another address with the outside listener, and a client that can reach only the published ports writes and reads with TLS and a login. It no longer rolls from plain text to TLS, since the chart has TLS from its start. |
| `compose-file` | Its helpers lost what only `stateful-set` used. Its steps are the same. |
| The transcripts `everyday.txt` and `daily-work.txt` | They gained the new commands' help, and the offsets that `group seek` now prints. |
| `a_second_file_is_refused_however_it_is_named` | The function that it calls now takes the flag's name. |
