# given-up-twin-is-served-for-a-lost-object

**Status:** open, no time. **Kind:** B.

**What is left:** A tiered partition that loses every disk and an object can serve records that were given up, or hide sound older ones.

**Met:** in rare faults.

**Test:** `given-up-twin-is-served-for-a-lost-object`, `one-lost-object-hides-all-before-it`.

**Found by:** an independent check of 0.3.0.

- `given-up-twin-is-served-for-a-lost-object`: T10, P11. Every disk goes back, and records of the same size and time take the offsets of a forgotten object. Then every copy is lost, and the new object too. In the control the new records are a byte longer. On 0.3.0 it says: "20 records that were given up are served at the offsets of acknowledged ones"
- `one-lost-object-hides-all-before-it`: T4, T5. Every disk of a tiered partition is lost, and the first object of its second leader. The control loses a later one. On 0.3.0 it says: "offsets 0 to 59 are sound in the store, and cannot be read"

**Cause, and a fix to try:** `counts_on_from` in `tier/src/name.rs`. Name the predecessor's reign and checksum.

No fix has been tried.
