//! Names and values as people type them. They are tidied as they come in, so that only one spelling is ever stored.

/// Every word that a value can be.
const WORDS: [&str; 12] = [
    "true",
    "false",
    "delete",
    "compact",
    "CreateTime",
    "LogAppendTime",
    "producer",
    "uncompressed",
    "gzip",
    "snappy",
    "lz4",
    "zstd",
];

pub fn tidy_config_name(typed: &str) -> String {
    typed.trim().to_ascii_lowercase()
}

pub fn tidy_config_value(typed: &str) -> String {
    let tidy = |item| WORDS.into_iter().find(|word| word.eq_ignore_ascii_case(item)).unwrap_or(item);
    match typed.len() {
        ..=super::LONGEST_VALUE => Vec::from_iter(typed.split(',').map(str::trim).map(tidy)).join(","),
        _ => typed.to_owned(),
    }
}
