# dead-letters-reach-a-user-who-may-not-read-their-topic

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0.

**How it showed.** Such a user read a rejected record's value. It breaks P86.

**The cause.** Nothing asks who may read the source.

**The fix.** The metadata records who has last set each of the two configs (`Record::GroupConfiguredBy`). A letter copies its record only while both of those users may read its topic. That is asked for each batch, after a read index.
One author for both configs would not do: a user could name its own topic, and wait for an operator to turn copying on.

**The tests.** On real processes, `dead-letters-reach-a-user-who-may-not-read-their-topic`. The case failed without the fix.

**The cost.** A letter that may not copy has only its headers, and the leader's log says why. Configs that were set before cluster version 13 have no author, and copy as before until they are set again.
