//! A folder and a real S3 server behave alike.

mod s3;

use std::io::ErrorKind;

use s3::{S3, Weather};
use shoal_bucket::Bucket;

fn exercise(bucket: &Bucket) {
    let keys = Vec::from_iter((0..1100).map(|number| format!("a/b/{number:04}-x")));
    keys.iter().rev().for_each(|key| bucket.put(key, key.clone().into()).unwrap());
    let large = Vec::from_iter((0..3_000_000).map(|at| (at % 251) as u8));
    bucket.put("ab/other", large.clone().into()).unwrap();
    assert!(bucket.get("ab/other").unwrap() == large);
    let list =
        |after, most| Vec::from_iter(bucket.list("a", after, most).unwrap().into_iter().map(|it| it.key));

    assert_eq!(list("", 2000), keys);
    assert_eq!(list("a/b/0007.", 3), keys[8..11]);
    assert_eq!(list(&keys[1098], 3), keys[1099..]);
    assert_eq!(bucket.list("none", "", 3).unwrap(), []);
    assert_eq!(bucket.get(&keys[5]).unwrap(), keys[5]);
    assert_eq!(bucket.get_range(&keys[5], 4..8).unwrap(), "0005");

    bucket.delete(&keys[..1050]).unwrap();
    bucket.delete(&keys[1040..1099]).unwrap();
    assert_eq!(list("", 3), keys[1099..]);
    assert_eq!(bucket.get(&keys[5]).unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(bucket.get_range(&keys[5], 0..1).unwrap_err().kind(), ErrorKind::NotFound);
}

#[test]
fn a_folder_keeps_lists_and_deletes_objects() {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let bucket = Bucket::open_with(&format!(" {}/x/../old data/\n", dir.path().display()), []).unwrap();
    exercise(&bucket);
    assert!(dir.path().join("old data/ab/other").exists());
}

/// `journal/bugs/killed-upload-outlasts-its-topic.md`
#[test]
fn a_folder_discards_what_killed_puts_have_left() {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let bucket = Bucket::open_with(&dir.path().display().to_string(), []).unwrap();
    bucket.put("a/0/1", "whole".into()).unwrap();
    let files = ["a/0/1", "a/0/2#1", "a/0/4#1"].map(|name| dir.path().join(name));
    files.iter().for_each(|file| std::fs::write(file, "records").unwrap());
    for (folder, before, left) in [
        ("b", None, [true; 3]),
        ("a/0", Some("a/0/3"), [true, false, true]),
        ("a", None, [true, false, false]),
    ] {
        bucket.discard_unfinished(folder, before).unwrap();
        assert_eq!(files.each_ref().map(|file| file.exists()), left);
    }
}

#[test]
fn an_s3_server_keeps_lists_and_deletes_objects() {
    let s3 = S3::start();
    exercise(&Bucket::open_with(S3::URL, s3.variables()).unwrap());
    assert!(s3.folder().join("ab/other").exists());
}

#[test]
fn a_server_that_refuses_is_not_taken_for_an_empty_one() {
    let s3 = S3::start();
    let wrong_key = [("AWS_SECRET_ACCESS_KEY".to_owned(), "wrong".to_owned())];
    let stranger = Bucket::open_with(S3::URL, s3.variables().into_iter().chain(wrong_key)).unwrap();
    let error = stranger.list("a", "", 1).unwrap_err().to_string();
    assert!(error.contains("SignatureDoesNotMatch"), "{error}");

    s3.set_weather(Weather::Refusing);
    let bucket = Bucket::open_with(S3::URL, s3.variables()).unwrap();
    assert_eq!(bucket.get("a").unwrap_err().kind(), ErrorKind::Other);
}

#[test]
fn a_mistaken_url_is_refused_in_words() {
    let error = |url| Bucket::open_with(url, []).unwrap_err().to_string();
    for url in ["", "s3://", "s3:/bucket", "ftp://host/x", "https://example.com/bucket", "file://host/x"] {
        assert!(error(url).contains("s3://BUCKET/PREFIX"), "{url}");
    }
    for url in ["s3://key:hunter2@bucket", "s3://bucket?region=x", "s3://host:9000/bucket"] {
        assert!(error(url).contains("AWS_ENDPOINT_URL") && !error(url).contains("hunter2"), "{url}");
    }
}
