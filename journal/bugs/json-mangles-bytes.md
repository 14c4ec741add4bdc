# json-mangles-bytes

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`shoal consume --json` and `shoal losses read --json` replaced bytes that are not UTF-8, so different values looked the same.
Such a key or value is now printed as `key_base64` or `value_base64`, and the field `key` or `value` is then absent.

The case failed before the fix, and holds with it. The test is `commands::json_tells_binary_values_apart`.
