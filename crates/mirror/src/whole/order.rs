//! The order in which held batches are written, so that no commit marker precedes a record of its transaction in any partition.
//!
//! There always is one, since the source wrote them so.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use shoal_base::Offset;

use super::queue::{Commit, Queue};
use super::ties::{Part, Tie};
use crate::ends::Key;

/// Each takes a write's round trip. A backlog that needs more would not be caught up with.
const MOST_STEPS: usize = 1000;
/// Each is noted in the target's metadata.
const MOST_PARTS: usize = 50_000;

#[derive(Default)]
pub struct Order {
    /// Each gives the offsets up to which some partitions are written, and begins when the last has ended.
    pub steps: Vec<Vec<(Key, Offset)>>,
    /// The transactions with several partitions of which those write any marker.
    pub ties: Vec<Tie>,
    /// The producers whose commits go on waiting, since a marker of them may be yet to come.
    pub doubted: BTreeSet<i64>,
    /// The producers of which they write a marker whose transaction only the source's clocks tell from another.
    pub guessed: BTreeSet<i64>,
}

/// A marker, with the number of its partition among those that hold any batch.
type Placed = (usize, Commit);

struct Transaction {
    markers: Vec<Placed>,
    /// All its records and markers have been read.
    is_known: bool,
    /// By other clocks it might have more markers. Fewer would do no harm.
    is_guess: bool,
}

/// All partitions have been read up to ends that were asked for in this `round`. Before that, but in the same round, the
/// `settled` producers had no commit marker under way. `None` if the backlog is too long.
pub fn order(queues: &BTreeMap<Key, Queue>, round: u64, settled: &BTreeSet<i64>) -> Option<Order> {
    let (holding, mut order) =
        (Vec::from_iter(queues.iter().filter(|(_, it)| !it.is_empty())), Order::default());
    let mut open = HashMap::<_, Vec<_>>::new();
    for (key, queue) in queues {
        queue
            .open
            .iter()
            .for_each(|(&producer, run)| open.entry(producer).or_default().push((key, run.round)));
    }
    let markers =
        holding.iter().enumerate().flat_map(|(at, (_, queue))| queue.commits().map(move |it| (at, it)));
    let mut transactions = Vec::from_iter(group(markers).into_iter().map(|(markers, is_parted)| {
        let (marker, rounds) = (markers[0].1.marker, markers.iter().map(|(_, it)| it.round));
        let decided = if marker.number > 0 { rounds.min() } else { rounds.max() }.expect("it has a marker");
        let runs = || open.get(&marker.producer.id).into_iter().flatten();
        let follows = |key: &Key, &(at, _): &Placed| holding[at].0 == key;
        let is_followed = |(at, _): &Placed| holding[*at].1.open.contains_key(&marker.producer.id);
        // Its records had all been read by the end of the next round.
        let mut early = runs().filter(|(_, began)| *began <= decided + 1);
        let is_sure = settled.contains(&marker.producer.id)
            || match marker.number {
                // Kafka begins no transaction before the last has all its markers.
                0 => early.next().is_none() || markers.iter().all(is_followed),
                _ => early.all(|(key, _)| markers.iter().any(|it| follows(key, it))),
            };
        let lacks_none = is_sure || marker.number == 0 && is_followed(&markers[markers.len() - 1]);
        let is_guess = is_parted || !is_sure && !markers.iter().all(|(_, it)| it.is_unique);
        order.doubted.extend((!lacks_none && decided + 1 < round).then_some(marker.producer.id));
        Transaction { is_known: decided < round && lacks_none, is_guess, markers }
    }));

    // Of each partition, the transaction of each marker by its offset.
    let mut ahead = vec![BTreeMap::new(); holding.len()];
    for (number, transaction) in transactions.iter().enumerate() {
        transaction.markers.iter().for_each(|(at, it)| _ = ahead[*at].insert(it.offset, number));
    }
    let (mut reached, mut begun) =
        (Vec::from_iter(holding.iter().map(|(_, it)| it.written)), BTreeSet::new());
    while order.steps.len() <= MOST_STEPS {
        let mut step = Vec::new();
        for (at, ahead) in ahead.iter_mut().enumerate() {
            while let Some(next) = ahead.first_entry()
                && let Transaction { markers, is_known: true, .. } = &transactions[*next.get()]
                && (markers.len() == 1 || begun.contains(next.get()) || lacking(markers, &reached).is_none())
            {
                begun.insert(next.remove());
            }
            let end = ahead.keys().next().copied().unwrap_or(holding[at].1.tail.bounds.end);
            step.extend((reached[at] < end).then_some((at, end)));
        }
        if !step.is_empty() {
            step.iter().for_each(|&(at, end)| reached[at] = end);
            order.steps.push(step.into_iter().map(|(at, end)| (holding[at].0.clone(), end)).collect());
        } else if let Some(number) = merged_in_a_cycle(&transactions, &ahead, &reached) {
            let merged = &mut transactions[number].markers;
            let markers = merged.split_off(longest_pause(merged).1);
            markers.iter().for_each(|(at, it)| _ = ahead[*at].insert(it.offset, transactions.len()));
            transactions[number].is_guess = true;
            transactions.push(Transaction { markers, is_known: true, is_guess: true });
        } else {
            let tie = |markers: &Vec<Placed>| Tie {
                producer: markers[0].1.marker.producer.id,
                parts: markers
                    .iter()
                    .map(|(at, it)| Part::of(holding[*at].0, it.records_end, it.offset))
                    .collect(),
            };
            let guesses = begun.iter().map(|&number| &transactions[number]).filter(|it| it.is_guess);
            order.guessed = guesses.map(|it| it.markers[0].1.marker.producer.id).collect();
            let begun = begun.into_iter().map(|number| &transactions[number].markers);
            order.ties = begun.filter(|markers| markers.len() > 1).map(tie).collect();
            return (order.ties.iter().map(|it| it.parts.len()).sum::<usize>() <= MOST_PARTS)
                .then_some(order);
        }
    }
    None
}

/// A partition that lacks some of the transaction's records.
fn lacking(markers: &[Placed], reached: &[Offset]) -> Option<usize> {
    markers.iter().find(|(at, it)| reached[*at] < it.records_end).map(|&(at, _)| at)
}

/// Transactions wait for each other only if two were taken for one. This gives the likeliest such.
fn merged_in_a_cycle(
    transactions: &[Transaction],
    ahead: &[BTreeMap<Offset, usize>],
    reached: &[Offset],
) -> Option<usize> {
    let next_in = |at: usize| ahead[at].values().next().copied().filter(|&it| transactions[it].is_known);
    let time = |&number: &usize| transactions[number].markers[0].1.unix_ms;
    let (mut next, mut path) = ((0..ahead.len()).filter_map(next_in).min_by_key(time)?, Vec::new());
    while !path.contains(&next) {
        path.push(next);
        next = next_in(lacking(&transactions[next].markers, reached)?)?;
    }
    path.into_iter().skip_while(|&it| it != next).max_by_key(|&it| longest_pause(&transactions[it].markers))
}

/// Its length, and how many markers come before it.
fn longest_pause(markers: &[Placed]) -> (u64, usize) {
    let pauses = markers.windows(2).map(|pair| pair[0].1.unix_ms.abs_diff(pair[1].1.unix_ms));
    pauses.zip(1..).max().expect("there are several")
}

/// The markers of each transaction, the earliest first, and whether they were parted from others that are alike.
///
/// Shoal numbers them, and Kafka's newer producers have an epoch for each. With its older ones, only the brokers' clocks
/// tell: between two markers of one partition, a transaction has ended where the pause is longest.
fn group(markers: impl Iterator<Item = Placed>) -> Vec<(Vec<Placed>, bool)> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    markers.for_each(|it| alike.entry((it.1.marker.producer, it.1.marker.number)).or_default().push(it));
    let mut groups = Vec::new();
    for mut markers in alike.into_values() {
        markers.sort_by_key(|(_, it)| it.unix_ms);
        let all = markers.len();
        let (mut group, mut partitions) = (Vec::<Placed>::new(), BTreeSet::new());
        for marker in markers {
            group.push(marker);
            if partitions.contains(&marker.0) {
                let twin = group.iter().position(|it| it.0 == marker.0).expect("it has just been found");
                let next = twin + longest_pause(&group[twin..]).1;
                let earlier = group.drain(..next).inspect(|it| _ = partitions.remove(&it.0));
                groups.push((earlier.collect(), true));
            }
            partitions.insert(marker.0);
        }
        let is_parted = group.len() < all;
        groups.push((group, is_parted));
    }
    groups
}
