//! Servers that answer oddly or stall, as mocks on loopback. See `journal/bugs/real-stores-differ.md`.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};
use std::thread;

use shoal_bucket::Bucket;

/// A bucket whose every request gets this answer, or none, and the first lines of those requests.
fn served(url: &str, answer: Option<String>) -> (Bucket, Receiver<String>) {
    let (listener, (tell, told)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let mut unanswered = Vec::new();
        for mut client in listener.incoming().flatten().map(BufReader::new) {
            let head =
                Vec::from_iter(client.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
            client.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
            _ = tell.send(head[0].clone());
            let Some(body) = &answer else {
                unanswered.push(client);
                continue;
            };
            let head = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: multipart/mixed; boundary=b";
            write!(client.get_mut(), "{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        }
    });
    let variables = [
        ("AWS_ENDPOINT_URL", &*endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "not-a-secret"),
        ("AZURE_STORAGE_ENDPOINT", &*endpoint),
        ("AZURE_ALLOW_HTTP", "true"),
        ("AZURE_STORAGE_ACCOUNT_NAME", "test"),
        ("AZURE_STORAGE_ACCOUNT_KEY", "bm90LWEtc2VjcmV0"),
    ];
    (Bucket::open_with(url, variables.map(|(name, value)| (name.into(), value.into()))).unwrap(), told)
}

#[test]
fn azure_must_answer_each_deletion_of_a_batch_once() {
    let delete_two = |parts: &[(&str, &str)]| {
        let part = |(id, status): &(&str, &str)| {
            format!(
                "--b\r\nContent-Type: application/http\r\nContent-ID: {id}\r\n\r\nHTTP/1.1 {status}\r\nx: y\r\n\r\n\r\n"
            )
        };
        let (bucket, _) =
            served("az://bucket/p", Some(String::from_iter(parts.iter().map(part)) + "--b--\r\n"));
        bucket.delete(&["a".into(), "b".into()])
    };
    let (done, absent) = ("202 Accepted", "404 Not Found");
    delete_two(&[("1", absent), ("0", done)]).unwrap();
    for odd in [&[("0", done)][..], &[("0", done), ("0", done)], &[("0", done), ("2", absent)]] {
        let error = delete_two(odd).unwrap_err().to_string();
        assert!(error.contains("does not answer each once"), "{odd:?}: {error}");
    }
}

#[test]
fn a_listing_asks_for_no_more_than_it_needs() {
    let object = "<Contents><Key>p/a/2</Key><Size>7</Size><LastModified>2027-01-09T10:00:00Z</LastModified></Contents>";
    let (bucket, requests) =
        served("s3://bucket/p", Some(format!("<ListBucketResult>{object}</ListBucketResult>")));
    assert_eq!(bucket.list("a", "a/1", 1).unwrap()[0].key, "a/2");
    let request = requests.recv().unwrap();
    assert!(request.contains("max-keys=2") && request.contains("start-after=p%2Fa%2F1"), "{request}");
}

#[test]
fn a_large_put_that_stalls_fails_for_want_of_progress() {
    let (bucket, _requests) = served("s3://bucket/p", None);
    let error = bucket.put("a", vec![0; 32 << 20].into()).unwrap_err();
    assert!(error.to_string().contains("no progress"), "{error}");
}

#[test]
fn a_file_that_cannot_be_looked_at_does_not_pass_for_absent() {
    let dir = tempfile::tempdir().unwrap();
    let bucket = Bucket::open_with(&dir.path().display().to_string(), []).unwrap();
    ["t/0/1", "t/0.copied/1", "t/0/3"].iter().for_each(|key| bucket.put(key, "x".into()).unwrap());
    let keys = |after| Vec::from_iter(bucket.list("t", after, 9).unwrap().into_iter().map(|it| it.key));
    assert_eq!(keys(""), ["t/0.copied/1", "t/0/1", "t/0/3"]);
    assert_eq!(keys("t/0/1"), ["t/0/3"]);

    // Even root cannot look at a file whose path is too long, though it can read the folder.
    let (long, short) = ("x".repeat(200), dir.path().join("t/y"));
    let mut deep = short.clone();
    while deep.as_os_str().len() < 3850 {
        deep.push("0123456789");
    }
    std::fs::create_dir_all(&deep).and_then(|()| std::fs::write(deep.join(&long), "x")).unwrap();
    std::fs::rename(&short, short.with_file_name(long)).unwrap();
    assert_ne!(bucket.list("t", "", 9).unwrap_err().kind(), ErrorKind::NotFound);
}
