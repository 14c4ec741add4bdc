//! Questions that only a Shoal broker answers. They travel as JSON in Kafka's Envelope request.

use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::{ApiKey, EnvelopeRequest, EnvelopeResponse};
use kafka_protocol::protocol::VersionRange;
use serde::de::DeserializeOwned;
use shoal_status::{Question, Status, UNKNOWN_QUESTION};
use tokio::time::timeout;

use crate::client::metadata_request;
use crate::{Client, Connection, Error, Result, Target, check};

impl Client {
    /// `T` is what the question says that it gives.
    pub async fn ask<T: DeserializeOwned>(&self, question: &Question) -> Result<T> {
        self.call(Target::Any, &seal(question), |response| match open(response) {
            // The topic's name came from a person, and no retry mends it.
            Err(error) if error.code() == Some(kafka_protocol::ResponseError::UnknownTopicOrPartition) => {
                Ok(Err(error))
            }
            outcome => outcome.map(Ok),
        })
        .await?
    }

    /// As [`Self::ask`]. Amid an upgrade it goes on to a broker whose release has the question.
    pub async fn ask_whoever_knows<T: DeserializeOwned>(&self, question: &Question) -> Result<T> {
        let is_unknown = |outcome: &Result<T>| matches!(outcome, Err(Error::Refused { message: Some(it), .. }) if it == UNKNOWN_QUESTION);
        let first = self.ask(question).await;
        if is_unknown(&first) {
            for broker in self.metadata(Some(&[])).await?.brokers {
                let outcome = self.call(Target::Broker(broker.node_id), &seal(question), open).await;
                if !is_unknown(&outcome) {
                    return outcome;
                }
            }
        }
        first
    }

    /// See [`Self::change_at_most_once`].
    pub async fn order_at_most_once(&self, order: &Question) -> Result<()> {
        self.change_at_most_once(Target::Any, &seal(order), open).await
    }

    pub async fn ask_once<T: DeserializeOwned>(&self, target: Target<'_>, question: &Question) -> Result<T> {
        open(self.call_once(target, &seal(question)).await?)
    }

    /// One attempt, at the next broker in turn. `None` unless its metadata has every decision from before the call.
    pub async fn current_topic(&self, name: &str) -> Result<Option<MetadataResponseTopic>> {
        let mut connection = self.connect(Target::Any).await?;
        if !open::<bool>(self.call_on(&mut connection, &seal(&Question::IsCurrent)).await?)? {
            return Ok(None);
        }
        let response = self.call_on(&mut connection, &metadata_request(Some(&[name.to_owned()]))).await?;
        Ok(self.absorb(response).topics.pop())
    }

    pub async fn status_at(&self, address: &str) -> Result<Status> {
        self.ask_at(address, &Question::Status).await
    }

    /// One attempt. It works even on a broker that turns other clients away, being cut off or unregistered.
    pub async fn ask_at<T: DeserializeOwned>(&self, address: &str, question: &Question) -> Result<T> {
        let speaks = |key: ApiKey, version| (key as i16, VersionRange { min: version, max: version });
        let versions = [
            speaks(ApiKey::SaslHandshake, 1),
            speaks(ApiKey::SaslAuthenticate, 2),
            speaks(ApiKey::Envelope, 0),
        ];
        let mut connection = Connection::open_knowing(address, self.config(), versions.into()).await?;
        let asking = async { open(connection.call(&seal(question)).await?) };
        timeout(self.config().request_timeout, asking).await.map_err(|_| Error::TimedOut)?
    }
}

fn seal(question: &Question) -> EnvelopeRequest {
    let json = serde_json::to_vec(question).expect("our own types always encode");
    EnvelopeRequest::default().with_request_data(json.into())
}

fn open<T: DeserializeOwned>(response: EnvelopeResponse) -> Result<T> {
    // Early releases of KRaft list the request, and take it only at their controllers.
    if response.error_code == kafka_protocol::ResponseError::UnsupportedVersion.code() {
        return Err(Error::Unsupported(ApiKey::Envelope as i16));
    }
    let body = response.response_data.unwrap_or_default();
    check(response.error_code, str::from_utf8(&body).ok())?;
    serde_json::from_slice(&body).map_err(Error::OtherRelease)
}
