# late-offsets-undo-later-ones-of-their-transaction

**Status:** open, no time. **Kind:** B.

**What is left:** A delayed commit of offsets can undo those of a transaction whose records count, so an input is processed twice.

**Met:** in one fault.

**Test:** `late-offsets-undo-later-ones-of-their-transaction`, `late-plain-commit-drops-a-transactions-offsets`.

**Found by:** an independent check of 0.3.0.

- `late-offsets-undo-later-ones-of-their-transaction`: X3. Java sends offsets 1, 2 and 3 in one transaction, each after its invoice. The packets with 2 are lost for a while, so the client closes that connection and sends 2 again over another. The first try arrives after 3. The group must end at 3. On 0.3.0 it says: "three invoices are committed, but the group's offset is 2"
- `late-plain-commit-drops-a-transactions-offsets`: X3. A Java consumer commits its starting offset 0. The packets are lost for a while, so it closes that connection and commits over another. The first try arrives while a transaction holds offset 1. The group must end at 1. On 0.3.0 it says: "the invoice is committed, but the group's offset is 0"

**Cause.** `Hosted::put` (`groups/src/hosted.rs`) skips `ProducerConnections::admit` if `has_own_epoch`. The epoch tells transactions apart, but not the requests of one. `Pending::add` then replaces the later offset.

**Fix.** Use the rule about connections in both flows.

No fix has been tried.
