# Moving replicas, a cluster in a file, and Kafka's properties

An independent check of 0.4.0 found that a new user needed Kafka's tools and hand-written JSON to move a partition, could not keep topics or ACLs in git, and could not try a `group seek` first.
All of this is in the command. No broker changed, and nothing new is stored or sent.

| Question | Options | Chosen, and why |
|---|---|---|
| Who picks new replicas for a higher replication factor? | The controller, by a new request; or the command, by Kafka's reassignment | The command, which needs no cluster version. **The cost:** a reassignment pins a partition, so the balancer leaves the topic alone from then on, and the choice ignores disk room, which the controller then refuses. A request to the controller would mend both, and is the better end. |
| Two replicas in one rack | Refuse, warn or ask | Ask, and only if the move makes it worse. Kafka's tool says nothing. |
| The file's format | JSON, YAML or TOML | TOML. JSON has no comments, and Rust's usual YAML library is no longer kept. A config's name without quotes is a table to TOML, so tables are flattened. |
| What does `apply` remove? | Nothing; all that is not in the file; or by part | By part, and never a topic. A file that only adds cannot take a right back, and one slip in a name would delete a topic's records. |
| The order of changes of ACLs | | New denies, new allows, old allows, old denies. No step grants what neither the old nor the new file does. |
| `client.properties` against the variables | As `--config`, which they beat; or the other way | The file wins. A pod of the chart has `SHOAL_USER=admin`, and a command that names another user's file must not run as admin. |
| JKS and PKCS12 | Read them; or refuse | Refused, with the commands that convert them. |

**Wrong guesses.** The first `export` failed on every cluster without logins, since such a broker refuses to list ACLs. And "not the default" is not "set on this topic": a config may come from the cluster's default for topics, which an export must not pin.
`produce` splits a batch that is too large by building it anew, which would have dropped the headers. A test has that.

**What is left.** `diff` does not ask the cluster whether it would take a config, so a mistyped name shows only in `apply`, which stops there. `export` asks twice for each topic, and has not been timed with thousands. It lists only the topics that its user may describe.
