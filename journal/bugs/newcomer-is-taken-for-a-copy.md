# newcomer-is-taken-for-a-copy

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of `a4584148`.

A cluster [ignores a sender](../copied-folders.md#a-copy-beside-the-original) whose address and first three join addresses it does not know. So a new broker never registered if it reached a member by another address than the advertised one,
as through a load balancer, or only by the fourth on its list.

The rule compared addresses, where it meant to ask whether the sender's list leads to us. A call to a join address now says so, and is heard. From then on the broker also names the first member that it has heard in this run.
A drill's copy calls the real cluster only by the addresses in its folder, and never hears it, so it has neither mark. Sending the whole list would have mended only the second form.

It costs two bytes a message, or about nine from a broker whose first member is not among its first three, by arithmetic. In the case of this name none of three newcomers joined, and now all do.
