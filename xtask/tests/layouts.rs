//! The bytes of a stored or sent type follow from the order and the types of its fields and variants, so an innocent edit
//! can change them. `layouts.txt` lists every such type. "Changing what is stored or sent" in CONTRIBUTING.md says which
//! changes are safe, and `UPDATE_EXPECT=1 cargo test -p xtask --test layouts` writes them down.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use quote::ToTokens;
use syn::{Attribute, Fields, Item, ItemStruct};

/// The others encode only JSON, in which fields have names.
const CRATES: [&str; 12] = [
    "auth",
    "base",
    "groups",
    "membership",
    "metadata",
    "node",
    "quorum",
    "replication",
    "shares",
    "storage",
    "tier",
    "transactions",
];

#[test]
fn stored_and_sent_types_keep_their_layouts() {
    let mut layouts = BTreeSet::new();
    for name in CRATES {
        let items = items_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../crates/{name}/src")));
        layouts.extend(items.iter().filter_map(layout).map(|layout| format!("{name}::{layout}\n")));
    }
    expect_test::expect_file!["layouts.txt"].assert_eq(&String::from_iter(layouts));
}

fn items_in(path: &Path) -> Vec<Item> {
    if path.is_dir() {
        fs::read_dir(path).unwrap().flat_map(|entry| items_in(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|it| it == "rs") {
        syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap().items
    } else {
        Vec::new()
    }
}

fn layout(item: &Item) -> Option<String> {
    let is_encoded = |attributes: &[Attribute]| listed(attributes, "derive").contains("erialize");
    match item {
        Item::Struct(it) if is_encoded(&it.attrs) => Some(struct_layout(it)),
        Item::Macro(it) if text(&it.mac.path).ends_with("stored_form") => {
            let declaration = it.mac.tokens.clone().into_iter().take_while(|token| text(token) != "without");
            Some(struct_layout(&syn::parse2(declaration.collect()).unwrap()))
        }
        Item::Enum(it) if is_encoded(&it.attrs) => {
            let variants = it.variants.iter().enumerate().map(|(number, variant)| {
                let fields = Vec::from_iter(fields(&variant.fields)).join(", ");
                format!("\n    {number} {}({fields}){}", variant.ident, listed(&variant.attrs, "serde"))
            });
            Some(format!("{}{}{}", it.ident, listed(&it.attrs, "serde"), String::from_iter(variants)))
        }
        Item::Impl(it) if it.trait_.as_ref().is_some_and(|(_, name, _)| name.is_ident("Serialize")) => {
            Some(format!("{} is encoded by hand", text(&it.self_ty)))
        }
        _ => None,
    }
}

fn struct_layout(it: &ItemStruct) -> String {
    let fields = fields(&it.fields).map(|field| format!("\n    {field}"));
    format!("{}{}{}", it.ident, listed(&it.attrs, "serde"), String::from_iter(fields))
}

fn fields(fields: &Fields) -> impl Iterator<Item = String> {
    fields.iter().map(|field| {
        let name = field.ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
        let how = listed(&field.attrs, "serde");
        assert!(!how.contains("(skip)"), "{name}a type that has live state needs a `stored_form!`");
        format!("{name}{}{how}", text(&field.ty))
    })
}

fn listed(attributes: &[Attribute], name: &str) -> String {
    attributes.iter().filter(|it| it.path().is_ident(name)).map(|it| format!(" {}", text(&it.meta))).collect()
}

fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

/// Types and names that have replaced others since the last release. Each has a test that shows its bytes to be the same.
const SAME_BYTES: [(&str, &str); 10] = [
    ("is_heir: bool", r#"is_verified_restart: bool serde(rename="is_heir")"#),
    ("reign: Reign", r#"epoch_entry: Reign serde(rename="reign")"#),
    ("Reign", "EpochEntry"),
    ("metadata::Fence\n", "metadata::LastChange\n"),
    ("<SubjectId,Fence>", "<SubjectId,LastChange>"),
    ("forgotten: Fence", "forgotten: LastChange"),
    ("quorum::Memo", "quorum::SyncWatermark"),
    ("tier::Card", "tier::OwnershipRecord"),
    ("Arc<BTreeMap<i64,Producer>>", "CopyOnWrite<ProducerTable<Producer>>"),
    ("namesake_deleted_at: u64", r#"grave_index: u64 serde(rename="namesake_deleted_at")"#),
];

/// Types that the last release stores, and that nothing reads or writes any more.
const NEVER_READ_AGAIN: [&str; 1] = ["tier::Beat"];

/// The test above only makes a change visible. This one forbids it, for what a release stores or sends.
#[test]
fn what_the_last_release_stores_and_sends_only_grows_at_its_end() {
    let mut git = Command::new("git");
    git.args(["show", &format!("{}:xtask/tests/layouts.txt", include_str!("../last-release.txt").trim())]);
    let released = String::from_utf8(git.output().unwrap().stdout).unwrap();
    let released = SAME_BYTES.iter().fold(released, |text, (was, is)| text.replace(was, is));
    let (released, present) = (encoded_parts(&released), encoded_parts(include_str!("layouts.txt")));
    assert!(!released.is_empty(), "the last release is not in this repository's history");
    for (name, parts) in released.into_iter().filter(|it| !NEVER_READ_AGAIN.contains(&it.0)) {
        let is_kept = present.iter().any(|(same, now)| *same == name && now.starts_with(&parts));
        assert!(is_kept, "{name} had {parts:#?}");
    }
}

/// Each type, with the fields or variants that have bytes.
fn encoded_parts(layouts: &str) -> Vec<(&str, Vec<&str>)> {
    let mut types = Vec::<(&str, Vec<&str>)>::new();
    for line in layouts.lines().filter(|line| !line.contains("serde(skip)")) {
        match (line.strip_prefix("    "), types.last_mut()) {
            (Some(part), Some((_, parts))) => parts.push(part),
            _ => types.push((line, Vec::new())),
        }
    }
    types
}

/// The first is read as `Owned`, and a `Subject` is only hashed. The others are only ever JSON.
const WITHOUT_BYTES: [&str; 8] = [
    "metadata::Alarm",
    "metadata::Borrowed",
    "metadata::CopiesView",
    "metadata::CopyView",
    "metadata::QuorumStatus",
    "metadata::Subject",
    "metadata::VoterStatus",
    "storage::Certainty",
];

#[test]
fn each_stored_or_sent_type_has_golden_bytes() {
    let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../testing/golden/bytes")).unwrap();
    let golden = String::from_iter(files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()));
    let is_pinned = |name: &str| [" ", "::"].iter().any(|next| golden.contains(&format!("{name}{next}")));
    // A name with a remark after it is encoded as some other type.
    let names = encoded_parts(include_str!("layouts.txt")).into_iter().map(|(name, _)| name);
    let missing = Vec::from_iter(names.filter(|name| !name.contains(' ') && !is_pinned(name)));
    assert_eq!(missing, WITHOUT_BYTES, "a type that no other contains needs a `shoal_golden::pin!`");
}
