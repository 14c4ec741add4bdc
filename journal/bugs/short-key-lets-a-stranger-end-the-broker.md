# short-key-lets-a-stranger-end-the-broker

**Status:** open, no time. **Kind:** C.

**What is left:** If the OAuth provider lists an Ed25519 key that is too short, a stranger can end a broker.

**Met:** under attack.

**Test:** `short-key-lets-a-stranger-end-the-broker`.

**Found by:** an independent check of 0.3.0.

- `short-key-lets-a-stranger-end-the-broker`: Beside its good key, the provider lists an Ed25519 key that is one byte short. A stranger names it in a token that nobody has signed. On 0.3.0 it says: "the broker ended: range end index 32 out of range for slice of length 31"

- **Cause.** `Key::read` in `auth/src/oauth.rs` trusts `DecodingKey::from_jwk`. jsonwebtoken 12 slices the key unchecked in `EdDSAVerifier::new`.
- **Fix.** Check the length when the key is read.

No fix has been tried.
