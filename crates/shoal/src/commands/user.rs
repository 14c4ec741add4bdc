//! `shoal user`: who can log in. A password is stretched here, and never reaches a broker.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use console::Term;
use kafka_protocol::messages::alter_user_scram_credentials_request::{
    ScramCredentialDeletion, ScramCredentialUpsertion,
};
use kafka_protocol::messages::{AlterUserScramCredentialsRequest, DescribeUserScramCredentialsRequest};
use serde::Serialize;
use shoal_auth::{Credential, Hash, Password};
use shoal_client::{Client, Target, check};

use crate::print::{self, Table};

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show every user (the default)
    List,
    /// Make a user, or change its password, which is asked for or read from standard input
    Set { name: String },
    /// Delete a user; its ACLs stay
    Delete { name: String },
}

#[derive(Serialize)]
struct User {
    name: String,
    mechanisms: Vec<&'static str>,
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    connect.run(async |client| match action.unwrap_or(Action::List) {
        Action::List => format.show(&users(&client).await?, |users| {
            let mut table = Table::new(&["user", "logs in by"]);
            users.iter().for_each(|user| table.row(&[&user.name, &print::list(&user.mechanisms)]));
            table.or("There are no users. Make one with `shoal user set NAME`.")
        }),
        Action::Set { name } => {
            let password = read_password(&name)?;
            // Kafka's protocol changes one mechanism of a user at a time.
            for hash in Hash::ALL {
                let (mut salt, iterations) = (vec![0; 32], Credential::USUAL_ITERATIONS);
                getrandom::fill(&mut salt).expect("the system supplies randomness");
                let new = ScramCredentialUpsertion::default()
                    .with_name(name.clone().into())
                    .with_mechanism(hash.number())
                    .with_iterations(iterations.get() as i32)
                    .with_salted_password(hash.stretch(&password, &salt, iterations).into())
                    .with_salt(salt.into());
                alter(&client, AlterUserScramCredentialsRequest::default().with_upsertions(vec![new]))
                    .await?;
            }
            format.done(format!("{name} can log in, and do what `shoal acl` allows it."))
        }
        Action::Delete { name } => {
            let held = users(&client)
                .await?
                .into_iter()
                .filter(|user| user.name == name)
                .flat_map(|it| it.mechanisms);
            let held: Vec<_> = held.collect();
            ensure!(!held.is_empty(), "there is no user {name}; see `shoal user list`");
            for hash in Hash::ALL.into_iter().filter(|hash| held.contains(&hash.mechanism())) {
                let old = ScramCredentialDeletion::default()
                    .with_name(name.clone().into())
                    .with_mechanism(hash.number());
                alter(&client, AlterUserScramCredentialsRequest::default().with_deletions(vec![old])).await?;
            }
            format.done(format!("Deleted {name}."))
        }
    })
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

async fn alter(client: &Client, request: AlterUserScramCredentialsRequest) -> shoal_client::Result<()> {
    let altering = client.call(Target::Any, &request, |response| {
        response.results.iter().try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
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
        io::stdin().lines().next().transpose()?.unwrap_or_default()
    };
    ensure!(!password.is_empty(), "the password is empty; type it, or send it on standard input");
    Ok(Password::new(password))
}
