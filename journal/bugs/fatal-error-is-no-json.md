# fatal-error-is-no-json

**Status:** open, no time. **Kind:** E.

**What is left:** With `--log-format json`, the line that says why a broker exits is plain text.

**Met:** in one fault.

**Test:** `fatal-error-is-no-json`.

**Found by:** an independent check of 0.3.0.

- `fatal-error-is-no-json`: With --log-format json, each line is an object. A broker is given the folder of another. On 0.3.0 it says: "it logged `error: the data folder belongs to broker 3, not 4; pass --id 3 or another --data-dir`"

**Cause, and a fix to try:** `report` prints it. Log it in `commands/broker.rs`.

No fix has been tried.
