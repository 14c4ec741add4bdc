//! `shoal user`: who can log in. A password is stretched here, and never reaches a broker.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result, ensure};
use console::Term;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::alter_user_scram_credentials_request::{
    ScramCredentialDeletion, ScramCredentialUpsertion,
};
use kafka_protocol::messages::{AlterUserScramCredentialsRequest, DescribeUserScramCredentialsRequest};
use serde::Serialize;
use shoal_auth::{Credential, Hash, Password};
use shoal_client::{Client, Mechanism, Target, check};

use super::unheard::Unheard;
use crate::print::{self, Table};

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show every user (the default)
    List,
    /// Make a user, or change its password, which is asked for or read from standard input
    Set {
        name: String,
        /// Its mechanisms; any other is taken away. By default those that it has, or SCRAM-SHA-256 for a new user
        #[arg(long, value_name = "MECHANISM,...", value_delimiter = ',', value_parser = scram)]
        logs_in_by: Vec<Hash>,
    },
    /// Delete a user; its ACLs stay
    Delete { name: String },
}

#[derive(Serialize)]
struct User {
    name: String,
    mechanisms: Vec<&'static str>,
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    // A connection ends with the password by which it logged in. That comes last, in case the user changes itself.
    let mut hashes = Hash::ALL;
    if connect.mechanism != Mechanism::Scram(Hash::Sha512) {
        hashes.reverse();
    }
    let unheard = Unheard::default();
    connect.run(async |client| match action.unwrap_or(Action::List) {
        Action::List => format.show(&users(&client).await?, |users| {
            let mut table = Table::new(&["user", "logs in by"]);
            users.iter().for_each(|user| table.row(&[&user.name, &print::list(&user.mechanisms)]));
            table.or("There are no users. Make one with `shoal user set NAME`.")
        }),
        Action::Set { name, logs_in_by } => {
            let password = read_password(&name)?;
            let wanted = match logs_in_by.is_empty() {
                true => Some(held_by(&client, &name).await?).filter(|held| !held.is_empty()),
                false => Some(logs_in_by),
            };
            let wanted = wanted.unwrap_or(vec![Hash::Sha256]);
            // Kafka's protocol changes one mechanism of a user at a time.
            for hash in hashes {
                match wanted.contains(&hash) {
                    true => set(&client, &unheard, &name, hash, &password).await?,
                    false => _ = delete(&client, &unheard, &name, hash).await?,
                }
            }
            unheard.tell()?;
            let mechanisms = print::list(wanted.iter().map(|hash| hash.mechanism()));
            format.done(format!("{name} can log in by {mechanisms}, and do what `shoal acl` allows it."))
        }
        Action::Delete { name } => {
            let mut existed = false;
            for hash in hashes {
                existed |= delete(&client, &unheard, &name, hash).await?;
            }
            ensure!(existed, "there is no user {name}; see `shoal user list`");
            unheard.tell()?;
            format.done(format!("Deleted {name}."))
        }
    })
}

async fn held_by(client: &Client, name: &str) -> shoal_client::Result<Vec<Hash>> {
    let user = users(client).await?.into_iter().find(|user| user.name == name);
    let is_held = |hash: &Hash| user.as_ref().is_some_and(|user| user.mechanisms.contains(&hash.mechanism()));
    Ok(Hash::ALL.into_iter().filter(is_held).collect())
}

async fn set(
    client: &Client,
    unheard: &Unheard,
    name: &str,
    hash: Hash,
    password: &Password,
) -> shoal_client::Result<()> {
    let (mut salt, iterations) = (vec![0; 32], Credential::USUAL_ITERATIONS);
    getrandom::fill(&mut salt).expect("the system supplies randomness");
    let new = ScramCredentialUpsertion::default()
        .with_name(name.to_owned().into())
        .with_mechanism(hash.number())
        .with_iterations(iterations.get() as i32)
        .with_salted_password(hash.stretch(password, &salt, iterations).into())
        .with_salt(salt.into());
    alter(client, unheard, AlterUserScramCredentialsRequest::default().with_upsertions(vec![new])).await
}

/// Whether the user had such a password. Only the controller knows, so it is always asked.
async fn delete(client: &Client, unheard: &Unheard, name: &str, hash: Hash) -> shoal_client::Result<bool> {
    let old =
        ScramCredentialDeletion::default().with_name(name.to_owned().into()).with_mechanism(hash.number());
    match alter(client, unheard, AlterUserScramCredentialsRequest::default().with_deletions(vec![old])).await
    {
        Err(error) if error.code() == Some(ResponseError::ResourceNotFound) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

fn scram(name: &str) -> Result<Hash> {
    let named = |hash: &Hash| hash.mechanism().eq_ignore_ascii_case(name);
    Hash::ALL.into_iter().find(named).context("use SCRAM-SHA-256 or SCRAM-SHA-512; PLAIN takes either")
}

async fn users(client: &Client) -> shoal_client::Result<Vec<User>> {
    let request = DescribeUserScramCredentialsRequest::default().with_users(None);
    let listing = client.call(Target::Any, &request, |response| {
        check(response.error_code, response.error_message.as_deref())?;
        let users = response.results.iter().map(|user| {
            let held = Hash::ALL
                .into_iter()
                .filter(|it| user.credential_infos.iter().any(|info| info.mechanism == it.number()));
            User { name: user.user.to_string(), mechanisms: held.map(Hash::mechanism).collect() }
        });
        Ok(users.collect())
    });
    listing.await
}

async fn alter(
    client: &Client,
    unheard: &Unheard,
    request: AlterUserScramCredentialsRequest,
) -> shoal_client::Result<()> {
    let altering = client.change_at_most_once(Target::Any, &request, |response| {
        response.results.iter().try_for_each(|it| unheard.check(it.error_code, it.error_message.as_deref()))
    });
    altering.await
}

fn read_password(user: &str) -> Result<Password> {
    let password = if io::stdin().is_terminal() {
        let ask = |prompt: &str| {
            eprint!("{prompt}: ");
            Term::stderr().read_secure_line()
        };
        let first = ask(&format!("Password for {user}"))?;
        ensure!(first == ask("Again")?, "the two passwords differ");
        first
    } else {
        let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
        line.trim_start_matches(crate::BYTE_ORDER_MARK).to_owned()
    };
    ensure!(!password.is_empty(), "the password is empty; type it, or send it on standard input");
    Ok(Password::new(password))
}
