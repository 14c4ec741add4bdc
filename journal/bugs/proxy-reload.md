# proxy-reload

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

After a reload, HAProxy's old worker kept its connections but ran no checks, so it never freed the clients of a dead broker. The generated configuration now has `hard-stop-after 1s`.
[telling-clients](../telling-clients.md#a-reload) has the other option. The test is `a_reloaded_proxy_frees_every_client_of_a_dead_rack_and_none_of_a_stalled_broker`, in which clients waited up to 60 s without that line.

**Cost.** A reload closes every client's connections once.
