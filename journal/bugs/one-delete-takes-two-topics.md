# one-delete-takes-two-topics

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, at `4cce615`.

**How it showed.** The answer to one `shoal topic delete t` was lost. An application made `t` again and wrote to it. Ten seconds later the command deleted that topic too, printed "Deleted t." and ended with 0.
With nothing but restarts, 3 of 1,716 commands reported a plain failure for what they had just done, such as "already exists" for a fresh name.

**The cause.** The command line's client repeated any request after a time-out or a broken connection, named the topic by its name, and took the last answer for the whole story.

**The fix.** An attempt without a clear answer may have taken effect. `changes.rs` in the client draws what follows from that:

- A topic is deleted by its id, which the command found before it asked for confirmation. A repeat cannot reach a new topic.
- A group has no id, so its deletion is not repeated after such an attempt.
- A refusal that follows such an attempt says that it may have taken effect. It does not claim success, since the command cannot know who made the change. `shoal user delete` does say "Deleted", since the user is gone in either case.

**The tests.** The three of `lost_answers`, on processes, all fail without the fix. The cases are in `cases/lost_answers.py`. As first written, `create-says-it-exists` demanded that the command end with 0.
That would be a wrong answer where the topic had existed before, with other settings. So it now also accepts a failure that says the outcome is not known.

**The cost.** `shoal group delete` fails where it used to try again.

**What it does not cover.** [Stock admin clients](franz-go-deletes-two-topics.md) and [the other commands](repeated-command-shortens-a-later-retention.md) have entries of their own.
