//! Who is calling, and whether they may. `docs/guides/security.md` tells it from the outside.
//!
//! A connection begins as a stranger, unless the broker has no authentication or it showed a certificate.
//! Once it has its [`Rights`], every request passes its guard in `guards.rs` before its handler sees it.

mod acls;
pub(crate) mod audit;
mod audit_progress;
mod guards;
mod lease;
mod login;
mod password_checks;
mod policy;
mod proof_verdicts;
mod rights;
mod token_sessions;
mod unheard;
mod users;

pub use audit_progress::AuditProgress;
pub(crate) use guards::Guarded;
pub(crate) use lease::Lease;
pub(crate) use login::{BARE_TOKEN, Logins, is_for_strangers};
pub use password_checks::{CheckedPassword, PasswordCheck};
pub use policy::{Passwords, Policy};
pub(crate) use rights::Rights;
pub(crate) use users::{all_credentials, copied_credential};
