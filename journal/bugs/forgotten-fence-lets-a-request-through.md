# forgotten-fence-lets-a-request-through

**Status:** fixed. **Kind:** A.

**Found by:** seed 140039270 at `e89a9c4e`, which had lowered the count of [fences](../late-requests.md) that are kept to 8. A broker keeps 10,000 to 20,000, and one request can decide that many subjects.

**How it showed.** A topic was deleted and made anew, and other settings were changed. A deletion then came over a connection that had been silent all the while, and took the new topic.

**The cause.** A fence that had been forgotten barred nothing. To make up for that, a broker probed any connection that was older than the oldest fence. That left two holes:

- A socket that is still open, as at a proxy, passes a probe. It is to be refused if a topic was deleted and made anew in its silence, but that deletion was no longer known. This was the seed.
- The broker judged when the request arrived, and the controller decides later. A fence that was raised and forgotten in between stopped nothing, **even if the client had closed its connection.** We found that by reading, and a script confirmed it.

**The fix.** The subjects that are forgotten share one fence, which holds wherever any of theirs did (`metadata/src/fences.rs`). So forgetting can only make the controller stricter, and the broker's own rule is deleted.

| Option | Why not |
|---|---|
| Take only a forgotten deletion of a topic for a recent one | It mends the seed, and leaves the second hole. |
| Let the shared fence be an index, with no author | A large request would push out its own fences, and be refused for them. |
| Keep every fence | The metadata would have no bound. |

**The tests.** `late_requests.rs` (scripts) has both holes, and each fails without the fix. Two more show what is still obeyed at the first try.

**The cost.** A connection that was silent while others decided over 10,000 subjects has its next change probed, as before, and that now takes 200 ms more. If that change deletes a topic or its records, and the name has been used before, it is refused once, with an error that asks to send it again.
