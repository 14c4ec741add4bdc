# tiering-begins-while-the-store-is-away

**Status:** open, no time. **Kind:** C.

**What is left:** If tiering is turned on while the store fails, new consumers of that topic read nothing, and nothing expires.

**Met:** in one fault.

**Test:** `tiering-begins-while-the-store-is-away`.

**Found by:** an independent check of 0.3.0.

- `tiering-begins-while-the-store-is-away`: A topic that has deleted records is tiered during an outage. All that it keeps is local, so it must stay readable. On 0.3.0 it says: "a new consumer reads nothing for 30 s, since the earliest offset is error 78; records are served 30 s after retention.ms became 1000, though none was uploaded"

- **Cause.** The tier is `0..0`, so `Led::has_gap` holds until a listing succeeds. `SettledStart::is_settled` is false meanwhile, and `Leading::review` skips `review_expiry`.
- **Fix.** Refuse the change unless the store has just answered. Or let the start settle as in a local topic while the gap is open, and let local records expire.
- **Elsewhere.** By the code, the same happens if the partition's leader has no `--object-store` at that time.

No fix has been tried.
