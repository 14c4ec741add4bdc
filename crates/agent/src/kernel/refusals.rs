//! Has nftables answer each SYN for a blocked broker with a reset, whether it comes from this machine or from one of its containers.
//!
//! ```text
//! table inet shoal-agent-PORT {
//!     flags owner
//!     set ipv4 { type ipv4_addr . inet_service; flags timeout }
//!     chain output { tcp flags & (syn | ack) == syn  ip daddr . tcp dport @ipv4  reject with tcp reset }
//! }
//! ```
//!
//! IPv6 has a set and a rule of its own, and the chain `forward` has the same rules. The kernel deletes the table when the agent's
//! process ends, and each entry when its lease does. So an agent that is dead or frozen blocks nothing.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use netlink_packet_core::{DefaultNla, NLM_F_APPEND, NLM_F_CREATE, NLM_F_EXCL};
use netlink_packet_netfilter::nftables::{
    Bitwise, ChainAttribute, ChainMessage, Cmp, DataAttribute, ExpressionAttribute, Expressions, Hook,
    HookNumber, InetHookNumber, ListAttribute, Lookup, Meta, MetaKey, NfTablesMessage, Operator, Payload,
    Register, RuleAttribute, RuleMessage, SetAttribute, SetElementAttribute, SetElementList,
    SetElementMessage, SetFlags, SetMessage, TableAttribute, TableFlags, TableMessage,
};
use netlink_packet_netfilter::none::ControlMessage;
use netlink_packet_netfilter::{NetfilterHeader, NetfilterMessage, NetfilterProtoFamily, NetfilterSubsystem};
use netlink_sys::protocols::NETLINK_NETFILTER;
use shoal_netlink::Netlink;

/// From `linux/netfilter/nf_tables.h`.
const NFT_PAYLOAD_NETWORK_HEADER: u32 = 1;
const NFT_PAYLOAD_TRANSPORT_HEADER: u32 = 2;
const NFTA_REJECT_TYPE: u16 = 1;
const NFT_REJECT_TCP_RST: u32 = 1;

const TCP: u8 = 6;
const TCP_PORT_AT: u32 = 2;
const TCP_FLAGS_AT: u32 = 13;
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;
/// A netlink attribute holds 64 KiB at most.
const ENTRIES_IN_A_MESSAGE: usize = 512;

struct Family {
    set: &'static str,
    protocol: NetfilterProtoFamily,
    /// Of the destination, in the IP header.
    address_at: u32,
    address_bytes: u32,
    /// The one that follows the address's, so that the two make one key.
    port_register: Register,
    /// The numbers by which `nft list` knows an address and a port.
    key_type: u32,
}

const FAMILIES: [Family; 2] = [
    Family {
        set: "ipv4",
        protocol: NetfilterProtoFamily::IPv4,
        address_at: 16,
        address_bytes: 4,
        port_register: Register::Reg32_01,
        key_type: 7 << 6 | 13,
    },
    Family {
        set: "ipv6",
        protocol: NetfilterProtoFamily::IPv6,
        address_at: 24,
        address_bytes: 16,
        port_register: Register::Reg32_04,
        key_type: 8 << 6 | 13,
    },
];

pub struct Refusals {
    /// It owns the table.
    netlink: Netlink,
    table: String,
}

impl Refusals {
    pub fn install() -> io::Result<Self> {
        let netlink = Netlink::open(NETLINK_NETFILTER)?;
        // A machine may run an agent for each of several clusters.
        let table = format!("shoal-agent-{}", netlink.port);
        let attributes = vec![TableAttribute::Name(table.clone()), TableAttribute::Flags(TableFlags::Owner)];
        let mut changes =
            vec![(NfTablesMessage::NewTable(TableMessage { attributes }), NLM_F_CREATE | NLM_F_EXCL)];
        for (id, family) in (1..).zip(&FAMILIES) {
            let attributes = vec![
                SetAttribute::Table(table.clone()),
                SetAttribute::Name(family.set.into()),
                SetAttribute::Flags(SetFlags::Timeout),
                SetAttribute::KeyType(family.key_type),
                SetAttribute::KeyLen(family.address_bytes + 4),
                SetAttribute::Id(id),
            ];
            changes.push((NfTablesMessage::NewSet(SetMessage { attributes }), NLM_F_CREATE));
        }
        // Priority 0 comes after DNAT, so the rules also see through a Service's address.
        for (chain, hook) in [("output", InetHookNumber::LocalOut), ("forward", InetHookNumber::Forward)] {
            let attributes = vec![
                ChainAttribute::Table(table.clone()),
                ChainAttribute::Name(chain.into()),
                ChainAttribute::Type("filter".into()),
                ChainAttribute::Hook(vec![Hook::Number(HookNumber::Inet(hook)), Hook::Priority(0)]),
            ];
            changes.push((NfTablesMessage::NewChain(ChainMessage { attributes }), NLM_F_CREATE));
            for family in &FAMILIES {
                let attributes = vec![
                    RuleAttribute::Table(table.clone()),
                    RuleAttribute::Chain(chain.into()),
                    RuleAttribute::Expressions(family.rule()),
                ];
                changes.push((
                    NfTablesMessage::NewRule(RuleMessage { attributes }),
                    NLM_F_CREATE | NLM_F_APPEND,
                ));
            }
        }
        let refusals = Self { netlink, table };
        refusals.commit(changes).map(|()| refusals)
    }

    /// Refuses `peers`, and no others, for `lasting`.
    pub fn replace(&self, peers: &BTreeSet<SocketAddr>, lasting: Duration) -> io::Result<()> {
        // To the kernel a time-out of 0 means none.
        let timeout_ms = (lasting.as_millis() as u64).max(1);
        let mut changes = Vec::new();
        for family in &FAMILIES {
            let set = vec![SetElementList::Table(self.table.clone()), SetElementList::Set(family.set.into())];
            changes
                .push((NfTablesMessage::DeleteSetElement(SetElementMessage { attributes: set.clone() }), 0));
            let keys = peers.iter().map(key).filter(|key| key.len() as u32 == family.address_bytes + 4);
            let entries = keys.map(|key| {
                let key = SetElementAttribute::Key(DataAttribute::Value(key));
                ListAttribute::Element(vec![key, SetElementAttribute::Timeout(timeout_ms)])
            });
            for some in Vec::from_iter(entries).chunks(ENTRIES_IN_A_MESSAGE) {
                let attributes = [set.clone(), vec![SetElementList::Elements(some.to_vec())]].concat();
                changes
                    .push((NfTablesMessage::NewSetElement(SetElementMessage { attributes }), NLM_F_CREATE));
            }
        }
        self.commit(changes)
    }

    /// All or none of the changes are made.
    fn commit(&self, changes: Vec<(NfTablesMessage, u16)>) -> io::Result<()> {
        let bracket = |message| {
            let subsystem = u8::from(NetfilterSubsystem::NfTables).into();
            (
                NetfilterMessage::new(
                    NetfilterHeader::new(NetfilterProtoFamily::Unspec, 0, subsystem),
                    message,
                ),
                0,
            )
        };
        let changes = changes.into_iter().map(|(change, flags)| {
            (NetfilterMessage::new(NetfilterHeader::new(NetfilterProtoFamily::Inet, 0, 0), change), flags)
        });
        let (begin, end) = (bracket(ControlMessage::BatchBegin), bracket(ControlMessage::BatchEnd));
        self.netlink.apply([begin].into_iter().chain(changes).chain([end]))
    }
}

/// The address and the port, each in whole registers of four bytes.
fn key(peer: &SocketAddr) -> Vec<u8> {
    let address = match peer.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    [&address[..], &peer.port().to_be_bytes(), &[0, 0]].concat()
}

impl Family {
    fn rule(&self) -> Vec<ListAttribute<ExpressionAttribute>> {
        const FIRST: Register = Register::Reg32_00;
        let byte = |value| DataAttribute::Value(vec![value]);
        let meta = |key| ("meta", Expressions::Meta(vec![Meta::Key(key), Meta::DestinationRegister(FIRST)]));
        let equals = |value| {
            (
                "cmp",
                Expressions::Cmp(vec![
                    Cmp::SourceRegister(FIRST),
                    Cmp::Op(Operator::Equal),
                    Cmp::Data(byte(value)),
                ]),
            )
        };
        let load = |header, at, bytes, into| {
            let fields = [
                Payload::Base(header),
                Payload::Offset(at),
                Payload::Len(bytes),
                Payload::DestinationRegister(into),
            ];
            ("payload", Expressions::Payload(fields.into()))
        };
        let mask = vec![
            Bitwise::SourceRegister(FIRST),
            Bitwise::DestinationRegister(FIRST),
            Bitwise::Length(1),
            Bitwise::Mask(byte(SYN | ACK)),
            Bitwise::Xor(byte(0)),
        ];
        let reset = vec![DefaultNla::new(NFTA_REJECT_TYPE, NFT_REJECT_TCP_RST.to_be_bytes().into())];
        let steps = [
            meta(MetaKey::Nfproto),
            equals(self.protocol.into()),
            meta(MetaKey::L4Proto),
            equals(TCP),
            load(NFT_PAYLOAD_TRANSPORT_HEADER, TCP_FLAGS_AT, 1, FIRST),
            ("bitwise", Expressions::Bitwise(mask)),
            equals(SYN),
            load(NFT_PAYLOAD_NETWORK_HEADER, self.address_at, self.address_bytes, FIRST),
            load(NFT_PAYLOAD_TRANSPORT_HEADER, TCP_PORT_AT, 2, self.port_register),
            (
                "lookup",
                Expressions::Lookup(vec![Lookup::Set(self.set.into()), Lookup::SourceRegister(FIRST)]),
            ),
            ("reject", Expressions::Other { expression_type: "reject".into(), attributes: reset }),
        ];
        let named = |(name, step): (&str, _)| {
            vec![ExpressionAttribute::Name(name.into()), ExpressionAttribute::Data(step)]
        };
        steps.into_iter().map(named).map(ListAttribute::Element).collect()
    }
}
