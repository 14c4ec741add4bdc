# invalid-certificate-is-loaded

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of `cfeff3c`.

A broker replaced a good certificate by an expired one, and logged "reloaded the certificates". No metric told when one expires.

`Identity::read` now refuses a chain with a certificate that has expired or is not valid yet. The client port, the peer port, the dashboard and the command line all read theirs there. A running broker keeps its old files, says why once,
and tries again every 2 s, since time alone can make a certificate valid. It also says so when the one in use expires. `shoal_certificate_expiry_timestamp_seconds` and `ShoalCertificateExpiring` warn a week before.

**The cost.** A broker does not start with such a chain, even if its own clock is what is wrong. The dates of trusted authorities are not looked at, as in rustls. The case of this name shows the fix.
