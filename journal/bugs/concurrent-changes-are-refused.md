# concurrent-changes-are-refused

**Status:** open, no time. **Kind:** E.

**What is left:** If several clients set one config at once, some get NOT_CONTROLLER.

**Met:** in one fault.

**Test:** `concurrent-changes-are-refused`.

**Found by:** an independent check of 0.3.0.

- `concurrent-changes-are-refused`: Four clients set one harmless config of a topic at once, in a cluster that is well. On 0.3.0 it says: "44 of 400 are refused, with the codes [41]"

**Cause:** Four clients set one config at once, and 65 of 400 get NOT_CONTROLLER. None did at cfeff3c. P59.

**A fix to try:** Confirm it as overwritten. It "seems sound".

No fix has been tried.
