# withdrawn-last-key-goes-on-working

**Status:** open, no time. **Kind:** D.

**What is left:** If the OAuth provider withdraws its last usable key, tokens of that key are still taken.

**Met:** in rare faults.

**Test:** `withdrawn-last-key-goes-on-working`.

**Found by:** an independent check of 0.3.0.

- `withdrawn-last-key-goes-on-working`: The provider withdraws its only key, and lists no other yet. An unknown key makes the broker fetch the list again. On 0.3.0 it says: "a new token of the withdrawn key was taken after the list was fetched"

**Cause, and a fix to try:** `Provider::set_keys` treats that as an outage. Let a well-formed set replace the keys.

No fix has been tried.
