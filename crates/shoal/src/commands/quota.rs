//! `shoal quota`: how many bytes a second a user or a client id may write and read.

use std::fmt::{self, Display};
use std::num::NonZero;

use anyhow::Result;
use kafka_protocol::messages::alter_client_quotas_request::{EntityData, EntryData, OpData};
use kafka_protocol::messages::{
    AlterClientQuotasRequest, DescribeClientQuotasRequest, describe_client_quotas_response,
};
use serde::{Deserialize, Serialize};
use shoal_client::{Client, Target, check};
use shoal_metadata::{EntityName, QuotaEntity};

use crate::print::Table;

pub const EXAMPLES: &str = "\
Examples:
  shoal quota set --for-user ann --produce 1000000
  shoal quota set --for-client '*' --produce 5000000 --consume 20000000
  shoal quota delete --for-user ann";

/// On the command line, this stands for Kafka's default entity.
const EACH: &str = "*";
/// Before a name that is [`EACH`] itself, or that would be read as such a one.
const ESCAPE: char = '\\';
const USER: &str = "user";
const CLIENT_ID: &str = "client-id";
const PRODUCE: &str = "producer_byte_rate";
const CONSUME: &str = "consumer_byte_rate";

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show every quota (the default)
    List,
    /// Set a quota, which each broker enforces for itself
    Set {
        #[command(flatten)]
        entity: Entity,
        #[command(flatten)]
        rates: Rates,
    },
    /// Remove the quotas of a user or a client id
    Delete {
        #[command(flatten)]
        entity: Entity,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Entity {
    /// A user, or * for each user without a quota of its own; the name * itself is \*
    #[arg(long, value_name = "NAME")]
    for_user: Option<String>,
    /// A client id, or * for each client id without a quota of its own
    #[arg(long, value_name = "ID")]
    for_client: Option<String>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Rates {
    // A quota gains a fixed limit on a writer: under 400 kB a second, Java wrote 405 and librdkafka 375.
    // There is none by default, since nobody knows the right number, and without logins all clients may look
    // alike. Set one where a tenant must keep to a known rate. See journal/fairness.md.
    /// Bytes a second that it may write to one broker
    #[arg(long, value_name = "BYTES", value_parser = rate)]
    produce: Option<NonZero<u64>>,
    // The same for a reader, and off for the same reasons: under 200 kB a second, Java read 200 and
    // librdkafka 208. Set one where a tenant's reads must keep to a known rate. See journal/fairness.md.
    /// Bytes a second that it may read from one broker
    #[arg(long, value_name = "BYTES", value_parser = rate)]
    consume: Option<NonZero<u64>>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    pub user: Option<String>,
    pub client_id: Option<String>,
    pub producer_byte_rate: Option<u64>,
    pub consumer_byte_rate: Option<u64>,
}

impl Quota {
    pub fn entity(&self) -> (&Option<String>, &Option<String>) {
        (&self.user, &self.client_id)
    }
}

impl From<(QuotaEntity, shoal_metadata::Rates)> for Quota {
    fn from((QuotaEntity { user, client_id }, rates): (QuotaEntity, shoal_metadata::Rates)) -> Self {
        let name = |name| match name {
            EntityName::Named(name) => Some(written(Some(&name))),
            EntityName::Default => Some(written(None)),
            EntityName::Absent => None,
        };
        let [producer_byte_rate, consumer_byte_rate] = rates.map(|it| it.map(NonZero::get));
        Self { user: name(user), client_id: name(client_id), producer_byte_rate, consumer_byte_rate }
    }
}

impl Display for Quota {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (user, client_id) = (cell(&self.user), cell(&self.client_id));
        let (produce, consume) = (cell(&self.producer_byte_rate), cell(&self.consumer_byte_rate));
        write!(f, "user {user}, client id {client_id}, produce {produce}, consume {consume}")
    }
}

/// A rate that it lacks is removed.
pub async fn replace(client: &Client, quota: &Quota) -> shoal_client::Result<()> {
    let ops = [(PRODUCE, quota.producer_byte_rate), (CONSUME, quota.consumer_byte_rate)]
        .map(|(key, rate)| op(key).with_value(rate.unwrap_or(0) as f64).with_remove(rate.is_none()));
    alter(client, Entity { for_user: quota.user.clone(), for_client: quota.client_id.clone() }, ops.into())
        .await
}

/// How commands and files write a name, or the default entity.
fn written(name: Option<&str>) -> String {
    match name {
        Some(name) if name.trim_start_matches(ESCAPE) == EACH => format!("{ESCAPE}{name}"),
        name => name.unwrap_or(EACH).to_owned(),
    }
}

/// The inverse of [`written`].
fn meant(written: &str) -> Option<&str> {
    match written.trim_start_matches(ESCAPE) {
        EACH => written.strip_prefix(ESCAPE),
        _ => Some(written),
    }
}

fn op(key: &'static str) -> OpData {
    OpData::default().with_key(key.into())
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    connect.run(async |client| match action.unwrap_or(Action::List) {
        Action::List => format.show(&quotas(&client).await?, |quotas| {
            let mut table = Table::new(&["user", "client id", "produce bytes/s", "consume bytes/s"]);
            for Quota { user, client_id, producer_byte_rate, consumer_byte_rate } in quotas {
                table.row(&[
                    &cell(user),
                    &cell(client_id),
                    &cell(producer_byte_rate),
                    &cell(consumer_byte_rate),
                ]);
            }
            table.or("There are no quotas. Set one with `shoal quota set`.")
        }),
        Action::Set { entity, rates } => {
            let ops = [(PRODUCE, rates.produce), (CONSUME, rates.consume)]
                .into_iter()
                .filter_map(|(key, rate)| Some(op(key).with_value(rate?.get() as f64)));
            alter(&client, entity, ops.collect()).await?;
            format.done("The quota is set.".to_owned())
        }
        Action::Delete { entity } => {
            alter(&client, entity, [PRODUCE, CONSUME].map(|key| op(key).with_remove(true)).into()).await?;
            format.done("It has no quota of its own now.".to_owned())
        }
    })
}

fn cell(value: &Option<impl ToString>) -> String {
    value.as_ref().map_or("-".to_owned(), ToString::to_string)
}

async fn quotas(client: &Client) -> shoal_client::Result<Vec<Quota>> {
    let request = DescribeClientQuotasRequest::default();
    let listing = client.call(Target::Any, &request, |response| {
        check(response.error_code, response.error_message.as_deref())?;
        Ok(response.entries.iter().flatten().map(quota).collect())
    });
    listing.await
}

fn quota(entry: &describe_client_quotas_response::EntryData) -> Quota {
    let name = |kind| {
        let part = entry.entity.iter().find(|part| part.entity_type.as_str() == kind)?;
        Some(written(part.entity_name.as_deref()))
    };
    let rate = |key| entry.values.iter().find(|it| it.key.as_str() == key).map(|it| it.value as u64);
    Quota {
        user: name(USER),
        client_id: name(CLIENT_ID),
        producer_byte_rate: rate(PRODUCE),
        consumer_byte_rate: rate(CONSUME),
    }
}

async fn alter(client: &Client, entity: Entity, ops: Vec<OpData>) -> shoal_client::Result<()> {
    let parts =
        [(USER, entity.for_user), (CLIENT_ID, entity.for_client)].into_iter().filter_map(|(kind, name)| {
            let name = meant(&name?).map(str::to_owned);
            Some(EntityData::default().with_entity_type(kind.into()).with_entity_name(name.map(Into::into)))
        });
    let entry = EntryData::default().with_entity(parts.collect()).with_ops(ops);
    let request = AlterClientQuotasRequest::default().with_entries(vec![entry]);
    let altering = client.change_at_most_once(Target::Any, &request, |response| {
        response.entries.iter().try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
    });
    altering.await
}

fn rate(typed: &str) -> Result<NonZero<u64>, String> {
    NonZero::new(crate::units::bytes(typed)?).ok_or("a quota must be above zero".into())
}
