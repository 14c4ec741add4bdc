//! A certificate's subject has two spellings. Ours names every attribute that it knows, as in `EMAIL=ops@example.com`.
//! Kafka's has names for nine, and gives the others as a number and bytes. It also escapes more. An ACL, a quota or a super user may have either.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use x509_cert::name::Name;

/// By our spelling, the principals or users that are in Kafka's. It is worked out at the first use.
#[derive(Clone, Default)]
pub struct Spellings(Arc<OnceLock<BTreeMap<String, Vec<String>>>>);

impl Spellings {
    pub fn of<'a>(&self, principal: &str, all: impl Iterator<Item = &'a String>) -> &[String] {
        let spellings = self.0.get_or_init(|| {
            let mut spellings = BTreeMap::<_, Vec<_>>::new();
            for (ours, theirs) in all.filter_map(|it| Some((in_our_spelling(it)?, it))) {
                spellings.entry(ours).or_default().push(theirs.clone());
            }
            spellings
        });
        spellings.get(principal).map_or(&[], Vec::as_slice)
    }
}

fn in_our_spelling(name: &str) -> Option<String> {
    let (kind, user) = name.strip_prefix("User:").map_or(("", name), |user| ("User:", user));
    let subject: Name = Some(user).filter(|it| it.contains(['#', '\\']))?.parse().ok()?;
    Some(format!("{kind}{subject}"))
}

/// The principal as it is given, and in our spelling if that is Kafka's.
pub fn both_spellings(principal: &str) -> impl Iterator<Item = String> {
    in_our_spelling(principal).into_iter().chain([principal.to_owned()])
}

/// It holds nothing that its owner does not.
impl PartialEq for Spellings {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Spellings {}

impl std::fmt::Debug for Spellings {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}
