# late-request-compacts-a-promoted-copy

**Status:** fixed. **Kind:** A.

**Found by:** reasoning, while [its sibling](second-mirror-compacts-a-copy.md) was fixed.

**How it showed.** The promoted topic kept 2 of 101 records, and the promotion ended with 0.

**Cause:** A promoted topic goes by its own configs.

**The fix.** With [terms and cuts](../mirror-terms.md), the controller refuses a change of an ended term, or with an old serial. See the case `late-request-compacts-a-promoted-copy`.
