# init-returns-before-brokers-serve

**Status:** fixed. **Kind:** E.

**Found by:** a script whose next command failed.

`shoal init` ended once any broker knew of the cluster. The others had yet to register and to open their ports.

**The fix.** A broker's report now says whether it has begun to serve, and the command that has founded a cluster waits for each broker of its `--join`. After 10 s it warns and ends with 0, since the cluster is founded all the same.
A broker of 0.4.0 does not say, and is not waited for. We did not probe the clients' ports instead: the command does not know them, and a broker that starts slowly opens them early, to say what it waits for.

The case `init-returns-before-brokers-serve` shows it, and failed without the fix.
