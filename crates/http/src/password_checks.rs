//! Whose password is checked next. The rules are those of PLAIN at the client port: networks take turns, [`Guessers`] go
//! last, and a password that has fitted is recognised at once unless its network has lately tried another for the same user.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use shoal_auth::Fingerprint;
use shoal_base::{Guessers, Moment, Network};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// Before each check, whoever asks for it. It bounds both guessing and its cost.
const PAUSE: Duration = Duration::from_millis(100);
const MAX_RECOGNISED: usize = 1 << 12;

pub struct PasswordChecks {
    began: Instant,
    recognised: RefCell<BTreeSet<Fingerprint>>,
    guessers: RefCell<Guessers>,
    /// The networks that have lately offered an unrecognised password, each with the account that it was for.
    doubted: RefCell<Guessers<(Network, Fingerprint)>>,
    /// A caller passes its network's line, then that of guessers if it is one, and then the queue.
    lines: RefCell<BTreeMap<Network, Weak<Mutex<()>>>>,
    line_of_guessers: Mutex<()>,
    queue: Mutex<()>,
}

/// Makes a guesser of its network if it is dropped unproved, as it also is when the caller hangs up.
struct Guess<'a> {
    checks: &'a PasswordChecks,
    network: Network,
    is_proved: bool,
}

impl Drop for Guess<'_> {
    fn drop(&mut self) {
        if !self.is_proved {
            self.checks.guessers.borrow_mut().add(self.checks.now(), self.network);
        }
    }
}

impl PasswordChecks {
    pub fn new() -> Self {
        let (recognised, guessers, doubted, lines, line_of_guessers, queue) = Default::default();
        Self { began: Instant::now(), recognised, guessers, doubted, lines, line_of_guessers, queue }
    }

    /// `account` is the same for all of one user's passwords, and `fits` is the slow part.
    pub async fn check(
        &self,
        network: Network,
        account: Fingerprint,
        fingerprint: Fingerprint,
        fits: impl FnOnce() -> bool,
    ) -> bool {
        let is_recognised = || self.recognised.borrow().contains(&fingerprint);
        if !is_recognised() {
            self.doubted.borrow_mut().add(self.now(), (network, account));
        } else if !self.doubted.borrow().contains(self.now(), (network, account)) {
            return true;
        }
        let line = self.line_of(network);
        let _first_of_its_network = line.lock().await;
        let is_guesser = self.guessers.borrow().contains(self.now(), network);
        if !is_guesser && is_recognised() {
            return true;
        }
        let mut guess = Guess { checks: self, network, is_proved: false };
        let _first_guesser = if is_guesser { Some(self.line_of_guessers.lock().await) } else { None };
        let _turn = self.queue.lock().await;
        sleep(PAUSE).await;
        guess.is_proved = is_recognised() || fits();
        if guess.is_proved {
            let mut recognised = self.recognised.borrow_mut();
            if recognised.len() == MAX_RECOGNISED {
                recognised.clear();
            }
            recognised.insert(fingerprint);
        }
        guess.is_proved
    }

    fn line_of(&self, network: Network) -> Rc<Mutex<()>> {
        let mut lines = self.lines.borrow_mut();
        lines.retain(|_, line| line.strong_count() > 0);
        let line = lines.get(&network).and_then(Weak::upgrade).unwrap_or_default();
        lines.insert(network, Rc::downgrade(&line));
        line
    }

    fn now(&self) -> Moment {
        Moment::START + self.began.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use shoal_auth::{Credential, Entropy, Hash, Password};
    use tokio::task::{LocalSet, spawn_local};
    use tokio::time::timeout;

    use super::*;

    fn fingerprint(password: &str) -> Fingerprint {
        Entropy([7; 32]).fingerprint(&Credential::decoy(Hash::Sha256, b""), &Password::new(password))
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_waits_for_one_guess_however_many_guessers_wait() {
        let (checks, tasks) = (Rc::new(PasswordChecks::new()), LocalSet::new());
        let story = async {
            for guesser in 0..110 {
                let checks = checks.clone();
                spawn_local(async move {
                    while !checks
                        .check(Network(guesser % 10), fingerprint(""), fingerprint("wrong"), || false)
                        .await
                    {}
                });
            }
            sleep(20 * PAUSE).await;
            assert_eq!(
                timeout(3 * PAUSE, checks.check(Network(99), fingerprint(""), fingerprint("right"), || true))
                    .await,
                Ok(true)
            );
        };
        tasks.run_until(story).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_password_is_hashed_once_but_one_who_has_hung_up_on_a_guess_waits_for_the_answer() {
        let checks = PasswordChecks::new();
        assert!(checks.check(Network(1), fingerprint(""), fingerprint("right"), || true).await);
        let at_once = async |password| {
            timeout(
                PAUSE / 2,
                checks.check(Network(2), fingerprint(""), fingerprint(password), || unreachable!()),
            )
            .await
            .ok()
        };
        assert_eq!(
            [at_once("right").await, at_once("wrong").await, at_once("right").await],
            [Some(true), None, None]
        );
    }
}
