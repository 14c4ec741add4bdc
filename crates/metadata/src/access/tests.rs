use super::Operation::*;
use super::ResourceKind::Topic;
use super::*;

const HERE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));

/// A name that ends in `%` is a prefix.
fn acl(allow: bool, principal: &str, host: &str, operation: Operation, name: &str) -> Acl {
    let (name, prefixed) = name.strip_suffix('%').map_or((name, false), |prefix| (prefix, true));
    let rule = Rule { host: host.into(), operation, allow };
    Acl { kind: Topic, name: name.into(), prefixed, principal: principal.into(), rule }
}

fn access(acls: impl IntoIterator<Item = Acl>) -> Access {
    let mut access = Access::default();
    acls.into_iter().for_each(|acl| access.add(acl));
    access
}

#[test]
fn a_denial_beats_any_allowance_and_only_allowances_imply() {
    let access = access([
        acl(true, "User:*", "*", Read, "*"),
        acl(true, "User:ann", "::ffff:10.0.0.1", All, "pay%"),
        acl(true, "User:bob", "10.0.0.2", Write, "payroll"),
        acl(false, "User:ann", "*", Read, "payroll"),
    ]);
    for (principal, operation, name, expected) in [
        ("User:ann", Write, "payroll", true),
        ("User:ann", Read, "payroll", false),
        ("User:ann", Describe, "payroll", true),
        ("User:ann", Write, "pa", false),
        ("User:bob", Write, "payroll", false),
        ("User:bob", Describe, "trips", true),
        ("User:bob", DescribeConfigs, "trips", false),
    ] {
        assert_eq!(
            access.allows(principal, HERE, operation, Topic, name),
            expected,
            "{principal} {operation:?} {name}"
        );
    }
    assert!(!access.allows("User:ann", HERE, Read, ResourceKind::Group, "trips"));
}

#[test]
fn some_name_is_allowed_unless_denials_cover_them_all() {
    for (allowed, denied, expected) in
        [("a%", "a", true), ("a%", "ab%", true), ("ab%", "a%", false), ("a", "*", false), ("*", "a%", true)]
    {
        let access =
            access([acl(true, "User:ann", "*", Write, allowed), acl(false, "User:*", "*", Write, denied)]);
        assert_eq!(access.allows_some("User:ann", HERE, Write, Topic), expected, "{allowed} {denied}");
    }
}

#[test]
fn the_search_for_prefixes_finds_what_a_scan_would() {
    let names = ["é", "è", "éé", "éè", "a", "aé", "ab", "aba", "abb", "b", "bab"];
    for chosen in 0..1 << names.len() {
        let prefixes = (0..).zip(names).filter(|(bit, _)| chosen >> bit & 1 == 1).map(|(_, name)| name);
        let acls =
            Vec::from_iter(prefixes.map(|prefix| acl(true, "User:ann", "*", Read, &format!("{prefix}%"))));
        let mut access = access(acls.clone());
        for name in names {
            let found = access.grants_of("User:ann").flat_map(|grants| grants.rules_on(Topic, name)).count();
            assert_eq!(found, acls.iter().filter(|acl| name.starts_with(&acl.name)).count());
        }
        acls.iter().for_each(|acl| access.remove(acl));
        assert_eq!(access, Access::default());
    }
}

#[test]
fn the_search_for_an_allowed_host_finds_what_asking_for_each_would() {
    let hosts = BTreeSet::from([1, 2, 3].map(|last| IpAddr::from([10, 0, 0, last])));
    let named = ["*", "10.0.0.1", "::ffff:10.0.0.2", "10.0.0.4"];
    let rules = [(true, "User:ann", Read), (false, "User:ann", Read), (false, "User:*", Describe)];
    let acls =
        named.map(|host| rules.map(|(allow, user, operation)| acl(allow, user, host, operation, "t%")));
    for chosen in 0..1 << acls.as_flattened().len() {
        let acls = (0..).zip(acls.as_flattened()).filter(|(bit, _)| chosen >> bit & 1 == 1);
        let access = access(acls.map(|(_, acl)| acl.clone()));
        let by_asking =
            hosts.iter().copied().find(|&host| access.allows("User:ann", host, Describe, Topic, "t"));
        assert_eq!(access.allowed_host("User:ann", &hosts, Describe, Topic, "t"), by_asking, "{chosen:b}");
    }
}
