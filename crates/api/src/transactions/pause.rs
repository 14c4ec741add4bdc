//! A ListTransactions with [`Standstill::TAG`], by which a backup stops this broker's commits and lets them go on.

use std::time::Duration;

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::ListTransactionsResponse;
use shoal_metadata::Operation;
use shoal_status::{Standstill, Standstills};
use shoal_transactions::{Answer, TOPIC};

use super::Transactions;
use crate::Api;
use crate::handler::Call;

pub(super) fn pause(tag: &[u8], api: &mut Api, Call { now, replicas, to }: Call<'_>) {
    let Transactions { coordinator, inquiries, .. } = &mut api.transactions;
    let shards = replicas.image().topic_named(TOPIC).map_or(0, |topic| topic.partitions.len());
    let allowed = if shards == 0 { Ok(()) } else { to.rights.on_cluster(replicas.image(), Operation::Alter) };
    let ms = allowed.and(tag.try_into().map(u32::from_be_bytes).map_err(|_| ErrorCode::InvalidRequest));
    inquiries.begin(
        to,
        |parts| match ms {
            Ok(ms) => coordinator.pause(now, replicas, Duration::from_millis(ms.into()), || parts.ticket()),
            Err(error) => parts.refuse(error.into()),
        },
        move |_, answers, to, connections| {
            let here = answers.into_iter().filter_map(|answer| match answer {
                Ok(Answer::Paused(standstill)) => standstill,
                _ => None,
            });
            let told = shoal_base::encode(&Standstills { shards, here: here.collect() });
            let response =
                ListTransactionsResponse::default().with_error_code(ms.err().map_or(0, |error| error.code()));
            connections.respond(to, &response.with_unknown_tagged_field(Standstill::TAG, told.into()));
        },
    );
}
